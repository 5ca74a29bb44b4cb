package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A new command that uses the replica and lacks needsNode fails here.
func TestEndpointAnswersEveryCommandWithoutAReplica(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{})
	require.NoError(t, err)
	s := NewEndpoint(Options{Cluster: cluster}, EndpointOptions{
		Machine: proxy.NewMachine(proxy.Options{ShardCount: cluster.ShardCount}), LoopCount: 1, GetHistory: func() (raft.History, bool) { return raft.History{}, false },
	})
	streams := newUnconnectedMultiplexer(t)
	for _, row := range commands {
		prefixes := [][]string{{row.name}}
		for _, subcommand := range row.subcommands {
			prefixes = append(prefixes, []string{row.name, subcommand.name})
		}
		for _, prefix := range prefixes {
			for _, suffix := range [][]string{{}, {"on"}, {"off"}, {"3"}, {"on", "1"}, {"1", "1", "1"}} {
				request, c := slices.Concat(prefix, suffix), s.newConnection(streams.OpenStream(refusedConnection{}))
				c.HandleInput(resp.AppendCommand(nil, request...))
				require.NotEmpty(t, c.socket.Output, request)
			}
		}
	}
}
