package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestNodeThatStartsAfterReadinessGetsRecoveryID(t *testing.T) {
	s := &supervisor{Options: Options{RecoveryID: "first"}}
	s.cluster.Store(&topology.Cluster{})
	s.isReady.Store(true)
	require.Contains(t, s.newNodeCommand(topology.Node{ID: 4}).Args, "--recover=first")
}
