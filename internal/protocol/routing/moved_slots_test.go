package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// parseRuns gives each shard one node, whose port is its number plus 1.
func parseRuns(t *testing.T, runs ...slot.Run) *Table {
	data := resp.AppendArrayHeader(nil, len(runs))
	for _, run := range runs {
		data = fmt.Appendf(data, "*3\r\n:%d\r\n:%d\r\n*4\r\n+node\r\n:%d\r\n+id\r\n*4\r\n+version\r\n+%d\r\n+shard\r\n+%d\r\n", run.First, run.Last, run.Shard+1, run.Version, run.Shard)
	}
	reply, _, err := resp.ParseReply(data)
	require.NoError(t, err)
	table, err := ParseTable(reply, "")
	require.NoError(t, err)
	return table
}

func TestMapsOfConcurrentMovesUndoNeither(t *testing.T) {
	low, high := slot.Range{Last: 99}, slot.Range{First: 100, Last: slot.Count - 1}
	first := parseRuns(t, slot.Run{Range: low, Shard: 2, Version: 5}, slot.Run{Range: high, Shard: 1, Version: 1})
	second := parseRuns(t, slot.Run{Range: low, Shard: 0, Version: 1}, slot.Run{Range: high, Shard: 3, Version: 4})
	expected := parseRuns(t, slot.Run{Range: low, Shard: 2, Version: 5}, slot.Run{Range: high, Shard: 3, Version: 4})
	require.Equal(t, expected.Shards, second.KeepNewerOwners(first).Shards)
	require.Equal(t, expected.Shards, first.KeepNewerOwners(second).Shards)
}

func TestHedgedReadIsAnsweredByTheNextOwnerOfItsSlot(t *testing.T) {
	source, target := newFakeShard(t, DefaultRetryTimeout), newFakeShard(t, DefaultRetryTimeout)
	source.router.shard.Slots = slot.NewFullSet()
	source.runReads(time.Second)
	source.pauseNode(source.leader, time.Hour)
	for _, node := range source.nodes {
		node.requestDelay = time.Hour
	}
	read := source.submitRequest(Read)
	source.advanceClock(time.Second)
	require.Greater(t, read.attemptCount, 1)

	source.router.AdoptTable(parseRuns(t, slot.Run{Range: slot.Range{Last: slot.Count - 1}, Shard: 1, Version: 2}))
	source.killNode(source.leader)
	require.Len(t, source.movedRequests, 1)
	moved := source.movedRequests[0]
	moved.Payload, target.requests = 0, []*fakeRequest{{}}
	target.router.SubmitRequest(moved)
	target.advanceClock(time.Second)
	require.Equal(t, target.leader, target.requests[0].answeringNode)
}

func TestWriteLeavesTheSilentLeaderOfAShardWithoutSlots(t *testing.T) {
	source := newFakeShard(t, DefaultRetryTimeout)
	source.router.shard.Slots = slot.NewFullSet()
	source.submitRequest(DeduplicatedWrite)
	source.advanceClock(time.Second)
	source.pauseNode(source.leader, time.Hour)
	source.submitRequest(DeduplicatedWrite)
	source.router.AdoptTable(parseRuns(t, slot.Run{Range: slot.Range{Last: slot.Count - 1}, Shard: 1, Version: 2}))
	source.advanceClock(ReadTimeout + 2*MonitorInterval)
	require.Len(t, source.movedRequests, 1)
	require.True(t, source.movedRequests[0].IsUncertain)
}
