package upgrade

import (
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// requireNoFeed accepts the errors of both builds. It asks the leaders on machine directly, because the Go client waits for the feed to begin.
func (p *paymentChecker) requireNoFeed(c *cluster, machine string) {
	ctx := testcluster.NewContext(p.t)
	file, err := topology.LoadCluster(c.getPath("cluster.toml"))
	require.NoError(p.t, err)
	for _, node := range file.GetMachineNodes(machine) {
		connection := respconn.Conn{Address: node.GetClientAddress()}
		reply, err := connection.Execute(ctx, "FEEDS")
		if reply.Kind == resp.KindArray {
			for range node.Shard {
				reply.PopElement()
			}
			reply, err = connection.Execute(ctx, "FEEDREAD", string(reply.PopElement().Bytes), client.FeedEnd, "1", "RAW")
		}
		connection.Close()
		require.NoError(p.t, err)
		require.Regexp(p.t, "^ERR (unknown command|unsupported feature version)", string(reply.Bytes))
	}
}

// requireFeedOfUpgrade expects the start, and one record for each new request ID of requireUpgraded, however often that has run.
func (p *paymentChecker) requireFeedOfUpgrade() {
	var commands []string
	for batch, err := range p.store.FollowFeed(testcluster.NewContext(p.t), nil) {
		if require.NoError(p.t, err); batch.Shard != 0 {
			continue
		}
		for _, entry := range batch.Entries {
			record, err := entry.DecodeRecord()
			require.NoError(p.t, err)
			if record.RequestID != "" || commands == nil {
				commands = append(commands, record.Command)
			}
		}
		if !batch.CompleteTime.IsZero() {
			break
		}
	}
	require.Equal(p.t, []string{"start", "authorize", "authorize", "capture", "void", "setlimit", "set", "debit", "debit", "void", "void"}, commands)
}
