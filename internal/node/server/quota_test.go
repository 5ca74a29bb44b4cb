package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// The handler receives the pipeline at once, so no iteration of the loop intervenes.
func TestCostlyPipelineIsSuspendedAndThenCompleted(t *testing.T) {
	for _, testCase := range []struct {
		command, expected string
		cost              int
	}{
		{"GET b", largestValue, kv.MaxValueSize},
		{"MGET b", "*[v...", kv.MaxValueSize},
		{"SCAN 0", "*[0 *[b]]", scanCost},
		{"INFO keyspace", "# Keyspace...", formattingCost},
		{"UNKNOWN", "-ERR unknown command...", errorCost},
	} {
		h, client, handler := startWithLargestValue(t)
		// A busy machine can make the loop lag, which raises the quota.
		maxRequestCount := laggingQuotaFactor * quotaSize / testCase.cost
		pipeline := slices.Repeat([]string{testCase.command}, 4*maxRequestCount)
		var isSuspended bool
		var outputSize, consumed int
		h.callOnLoop(func() {
			consumed = handler.HandleInput(encodeCommands(pipeline...))
			isSuspended, outputSize = handler.isSuspended, handler.socket.CountUnsent()
		})
		require.True(t, isSuspended, testCase.command)
		require.LessOrEqual(t, outputSize, laggingQuotaFactor*quotaSize+kv.MaxValueSize, testCase.command)
		client.sendInBackground(pipeline[consumed/len(encodeCommands(testCase.command)):]...)
		client.expectReplies(slices.Repeat([]string{testCase.expected}, len(pipeline))...)
	}
}

func TestWriteIsNotPipelinedBehindCostlyReads(t *testing.T) {
	for _, read := range [][2]string{{"GET b", largestValue}, {"SCAN 0", "*[0 *[...]]"}} {
		h, client, handler := startWithLargestValue(t)
		h.callOnLoop(func() { h.replica.commitsAtOnce = false })
		client.sendCommands("DEL c", read[0], read[0], "DEL b", "GET b")
		h.waitUntil("five requests and one proposal", func() bool { return handler.session.CountRequests() == 5 && len(h.replica.proposals) == 1 })
		h.callOnLoop(func() { h.replica.commitsAtOnce = true })
		client.expectReplies(":0", read[1], read[1], ":1", "nil")
	}
}

func TestOversizedMGetCopiesNoValue(t *testing.T) {
	h, _, _ := startWithLargestValue(t)
	r := &session.Request{Arguments: slices.Repeat([][]byte{[]byte("b")}, 17)}
	var output []byte
	h.callOnLoop(func() { output = readMGet(nil, h.replica.state, r) })
	require.Contains(t, string(output), "maximum reply size")
	require.Less(t, cap(output), kv.MaxValueSize)
}
