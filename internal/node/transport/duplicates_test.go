package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestProcessesThatAlternateAreRefusedUntilOneRecovers(t *testing.T) {
	original, copied, restarted := remoteProcess{incarnation: 1}, remoteProcess{incarnation: 2}, remoteProcess{incarnation: 3}
	recovering, recovered := remoteProcess{4, raft.PendingGeneration}, remoteProcess{4, raft.Generation{Index: 9, Term: 2}}
	foreign := remoteProcess{incarnation: 5}
	type step struct {
		process                 remoteProcess
		sendsFrame, isDelivered bool
	}
	for name, steps := range map[string][]step{
		"two copies":                {{original, true, true}, {copied, true, true}, {original, true, false}, {copied, true, false}, {restarted, true, false}, {recovering, true, true}},
		"directory of another init": {{original, true, true}, {foreign, true, true}, {original, true, true}},
		"restarts":                  {{original, true, true}, {original, true, true}, {copied, true, true}, {restarted, true, true}, {restarted, true, true}},
		"hello of an ended node":    {{copied, true, true}, {original, false, false}, {copied, true, true}},
		"superseded directory":      {{recovered, true, true}, {original, true, true}, {recovered, true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, newIdentity(1))
			for index, step := range steps {
				conn := dialRaw(t, node, hello{
					versions: supportedVersions, sender: newIdentity(2), receiver: 1, rank: rank{incarnation: step.process.incarnation}, generation: step.process.generation,
					directoryID: map[bool]string{false: "own", true: "foreign"}[step.process == foreign],
				})
				_, err := conn.Read(make([]byte, maxHandshakeSize))
				require.NoError(t, err)
				if step.sendsFrame {
					_, _ = conn.Write(AppendFrame(nil, ChannelRaft, []byte("vote"), supportedVersions.highest)) // fails after a refusal
				}
				_ = conn.(*net.TCPConn).CloseWrite() // likewise
				node.loop.WaitUntil("the connection ends", func() bool { return node.disconnections+int(node.transport.counters.RefusedHandshakes) == index+1 })
				var frames []string
				node.loop.Execute(func() { frames, node.frames = node.frames, nil })
				require.Equal(t, step.isDelivered, len(frames) > 0, "step %d", index)
			}
		})
	}
}
