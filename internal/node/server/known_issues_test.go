package server

import (
	"testing"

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
