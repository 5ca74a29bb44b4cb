package server

import (
	"context"
	"io"
	"os"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

// Inside pipeline(), phpredis discards the error of EXEC. It would report an error in place of QUEUED, or a close.
func TestKnownIssuePipelineOfPhpredisGetsUncertainOnlyForExec(t *testing.T) {
	t.Run("without WATCH", func(t *testing.T) {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		client.sendCommands("MULTI", "INCR b", "EXEC", "PING")
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
		client.expectReplies("+OK", "+QUEUED", "-UNCERTAIN ...", "+PONG")
	})
	t.Run("EXEC arrives separately", func(t *testing.T) {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		client.runScript("WATCH b => +OK")
		client.runScript("MULTI => +OK\nINCR b => +QUEUED")
		client.sendCommands("EXEC")
		h.waitForProposals(1)
		client.sendCommands("PING")
		h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
		client.expectReplies("-UNCERTAIN ...", "+PONG")
	})
}

// The slot map names a paused former leader, which continues during the last of the 4 attempts.
func TestKnownIssueWatchOfGoRedisSucceedsAfterRedirectOfLastAttempt(t *testing.T) {
	h, _ := startFollowerHarness(t)
	var attemptCount atomic.Int32
	client := redis.NewClusterClient(&redis.ClusterOptions{
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{End: slot.Count - 1, Nodes: []redis.ClusterNode{{Addr: h.address}}}}, nil
		},
		ReadTimeout: testTimeout, DialTimeout: testTimeout,
	})
	client.OnNewNode(func(node *redis.Client) { node.AddHook(watchTimeoutHook{&attemptCount}) })
	defer client.Close()
	err := client.Watch(t.Context(), func(*redis.Tx) error { return io.ErrClosedPipe }, "b")
	require.NoError(t, err, "the correct result is an error")
	require.EqualValues(t, 4, attemptCount.Load())
}

// watchTimeoutHook fails the first 3 WATCH commands with a timeout.
type watchTimeoutHook struct{ attemptCount *atomic.Int32 }

func (watchTimeoutHook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (watchTimeoutHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (h watchTimeoutHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		if command.Name() == "watch" && h.attemptCount.Add(1) < 4 {
			return os.ErrDeadlineExceeded
		}
		return next(ctx, command)
	}
}
