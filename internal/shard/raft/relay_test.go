package raft

import (
	"fmt"
	"math"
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

	holder.core.CompactLog(0, math.MaxInt64)
	network.runScript(fmt.Sprint("kill ", leaderID), "heal all all")
	lagging.config.RequestTimeout = time.Second
	lagging.RequestQuery(network.readClock(node))
	network.runScript("advance 10ms")
	require.False(t, lagging.CanQuery())
	require.False(t, lagging.query.isAbstaining())
}

func TestNodeWithoutSpaceForRelayedEntriesStopsQueryingUntilItsSync(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s")
	network.restartWithVersion("1,2,3", FeatureVersionConfirmedCommits)
	leaderID := network.findLeader().config.ID
	leader, node, holder := network.nodes[leaderID-1], network.nodes[leaderID%3], network.nodes[(leaderID+1)%3]
	network.runScript("advance 1s", fmt.Sprintf("split %d,%d %d", leaderID, holder.id, node.id))
	node.isDiskStalled = true
	for node.core.hasLogSpace() {
		_, err := leader.core.ProposeEntry(network.readClock(leader), make([]byte, largeEntrySize))
		require.NoError(t, err)
		network.runScript("advance 200ms")
		node.core.log.mergeEntries([]Entry{*leader.core.log.getEntry(node.core.log.getLastIndex() + 1)})
	}
	network.runScript(fmt.Sprint("propose ", leaderID), "advance 1s", fmt.Sprint("kill ", leaderID), "heal all all")
	require.True(t, node.core.CanQuery())

	node.core.config.RequestTimeout = time.Second
	node.core.RequestQuery(network.readClock(node))
	network.runScript("advance 10ms")
	require.False(t, node.core.CanQuery())
	require.False(t, node.core.query.isAbstaining())

	node.isDiskStalled = false
	network.runScript("advance 10ms")
	require.True(t, node.core.CanQuery())
}
