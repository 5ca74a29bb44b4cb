package session

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestOnlyLargeSendersThatAskGetThrottleMarkers(t *testing.T) {
	h := newHarness(t)
	h.admissionErr, h.maxProposalCount = replica.ErrThrottled, 1
	h.sendPipeline(strings.Repeat("W", 1000))
	h.expectReplies()

	h.session.ReportThrottling()
	h.completeWrites(1, nil)
	h.expectReplies(":1", "-THROTTLED")
	h.completeWrites(1, nil)
	h.expectReplies(":2")
	h.advanceTime(2 * throttleMarkerInterval)
	h.expectReplies()
	h.completeWrites(1, nil)
	h.expectReplies(":3", "-THROTTLED")

	var small Session
	var output []byte
	small.Init(&h.group, h, &output)
	small.ReportThrottling()
	require.NoError(t, small.QueueWrite(&incrementCommand, resp.Version2, 0, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{testKey}, Amount: 1}))
	small.RunQueue()
	require.Equal(t, 2, h.group.CountThrottled())
	require.Empty(t, output)
}
