package hints

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSubstitutionSpreadsAndEnds(t *testing.T) {
	const shard = 0
	n := newNetwork(t, 16, 5)
	expectOnAllNodes := func(expected Substitution) {
		t.Helper()
		for range time.Second / stepDuration {
			n.runStep()
		}
		for _, node := range n.nodes[1:] {
			require.Equal(t, expected, node.GetTable().GetSubstitution(shard))
		}
	}
	n.electLeader(shard)
	expectOnAllNodes(Substitution{})
	substitution := Substitution{Substitute: 3, Unreachable: []raft.NodeID{1, 5}}
	for _, endOutage := range []func(){func() { n.nodes[1].WithdrawSubstitution(shard, 1) }, func() { n.electLeader(shard) }} {
		n.nodes[2].PublishSubstitution(shard, Substitution{Substitute: 2})
		n.nodes[3].PublishSubstitution(shard, substitution)
		expectOnAllNodes(substitution)
		endOutage()
		expectOnAllNodes(Substitution{})
	}
}
