package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

func TestConnectionWithAFullQueueLosesNoRequestInAMove(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		source, target := startHarness(t), startCommittingHarness(t)
		client, handler := source.connectWithHandler()
		commands, expected := []string{"SET b 1"}, []string{"+OK"}
		for index := range 2 * session.MaxQueuedRequests {
			commands, expected = append(commands, fmt.Sprint("ECHO ", index)), append(expected, fmt.Sprint(index))
		}
		client.sendInBackground(commands...)
		source.waitUntil("a full queue", func() bool { return handler.isPaused && handler.session.IsFull() })
		var move *Move
		var parsedCount int
		source.callOnLoop(func() {
			move, parsedCount = source.server.BeginMove(handler), int(handler.requestCount)-1
			source.replica.completeWrites(1, nil)
		})
		require.NotNil(t, move)
		source.waitUntil("an empty queue", func() bool { return handler.session.IsEmpty() })
		client.expectReplies(expected[:parsedCount]...)
		if isCancelled {
			source.callOnLoop(move.CancelMove)
		} else {
			source.waitUntil("the end of the move", func() bool { return move.FinishMove(target.server.Server, target.loop) })
			require.Equal(t, parsedCount+1, int(handler.requestCount), "the source has parsed requests during the move")
		}
		client.expectReplies(expected[parsedCount:]...)
	}
}
