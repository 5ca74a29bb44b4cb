package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// The two writes are one pipeline of Jedis or StackExchange.Redis, which the network has split between them.
func TestKnownIssueStalledPipelineExecutesBehindItsRefusedStart(t *testing.T) {
	for resumesWrites, expectedCount := range map[bool]int{false: 0, true: 1} {
		h := startFollower(t, Library{ResumesWrites: resumesWrites})
		h.sendPipeline("W")
		h.expectReplies("-MOVED 0 node:2")
		h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		h.advanceTime(time.Second)
		h.sendPipeline("W")
		require.Len(t, h.proposals, expectedCount, "the correct count is 0; if the bug is fixed, remove it from docs/known-issues.md")
	}
}
