package raft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeBehindCompactedLogsStopsQueryingButStillAnswers(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s")
	network.restartWithVersion("1,2,3", FeatureVersionConfirmedCommits)
	leaderID := network.findLeader().config.ID
	node, holder := network.nodes[leaderID%3], network.nodes[(leaderID+1)%3]
	network.runScript("advance 1s", fmt.Sprintf("split %d,%d %d", leaderID, holder.id, node.id), fmt.Sprint("propose ", leaderID), "advance 1s")
	lagging := node.core
	require.True(t, lagging.CanQuery())

	holder.core.CompactLog(0, 0)
	network.runScript(fmt.Sprint("kill ", leaderID), "heal all all")
	lagging.config.RequestTimeout = time.Second
	lagging.RequestQuery(network.readClock(node))
	network.runScript("advance 10ms")
	require.False(t, lagging.CanQuery())
	require.False(t, lagging.isAbstaining())
}
