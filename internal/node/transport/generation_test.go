package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSupersededProcessDoesNotEvictItsReplacement(t *testing.T) {
	recovered := raft.Generation{Index: 9, Term: 2}
	original, recovering := remoteProcess{incarnation: 1}, remoteProcess{2, raft.PendingGeneration}
	for name, test := range map[string]struct {
		recorded      raft.Generation
		processes     []remoteProcess
		isLastRefused bool
	}{
		"by the log":                 {recovered, []remoteProcess{recovering, original}, true},
		"by the replacement's hello": {raft.Generation{}, []remoteProcess{{2, recovered}, original}, true},
		"during the recovery":        {raft.Generation{}, []remoteProcess{original, recovering, original}, true},
		"restart after a recovery":   {recovered, []remoteProcess{original, recovering, {3, recovered}}, false},
		"restart on a new directory": {recovered, []remoteProcess{{1, recovered}, recovering}, false},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, newIdentity(1))
			node.loop.Execute(func() {
				node.transport.options.GetGeneration = func(raft.NodeID) raft.Generation { return test.recorded }
			})
			for index, process := range test.processes {
				dialRaw(t, node, hello{
					versions: supportedVersions, sender: newIdentity(2), receiver: 1, rank: rank{incarnation: process.incarnation}, generation: process.generation,
				})
				node.loop.WaitUntil("the handshake ends", func() bool { return node.connections+int(node.transport.counters.RefusedHandshakes) == index+1 })
			}
			expected := test.processes[len(test.processes)-1]
			if test.isLastRefused {
				expected = test.processes[len(test.processes)-2]
				node.waitForLog(raft.ErrSuperseded.Error())
			}
			var actual remoteProcess
			node.loop.Execute(func() { actual = node.transport.links[2].current.remote })
			require.Equal(t, expected, actual)
		})
	}
}
