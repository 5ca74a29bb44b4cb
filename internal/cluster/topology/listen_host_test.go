package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestRestoreListenHost(t *testing.T) {
	for name, test := range map[string]struct {
		id                         raft.NodeID
		host, listenHost, expected string
	}{
		"listed node without a value": {3, "127.0.0.1", "", "127.0.0.2"},
		"listed node with a value":    {3, "127.0.0.1", "127.0.0.3", "127.0.0.2"},
		"new node without a value":    {4, "127.0.0.1", "", "127.0.0.2"},
		"new node with a value":       {4, "127.0.0.1", "127.0.0.3", "127.0.0.3"},
		"new node on another host":    {4, "127.0.0.4", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			base, err := GenerateCluster(Plan{ShardCount: 1, ReplicaCount: 3})
			require.NoError(t, err)
			next := base.GetLayout(0).GetNextRevision()
			base.Machines[1].ListenHost, base.Machines[2].ListenHost = "127.0.0.2", "127.0.0.2"
			next.Nodes[2].ID, next.Nodes[2].Host, next.Nodes[2].ListenHost = test.id, test.host, test.listenHost
			restored := base.MergeLayouts(next).RestoreListenHost(base, "m3")
			require.Equal(t, test.expected, restored.Nodes[2].ListenHost)
			require.Equal(t, test.expected, restored.Machines[2].ListenHost)
			require.Empty(t, restored.Nodes[1].ListenHost)
		})
	}
}
