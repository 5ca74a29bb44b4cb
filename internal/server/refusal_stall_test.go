package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/replica"
)

func TestRefusalCoversAWriteThatArrivesDuringASlowIteration(t *testing.T) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	var err error
	h.callOnLoop(func() {
		h.replica.proposeErrors, h.replica.commitsAtOnce = []error{replica.ErrOverloaded}, true
		handler.HandleInput(encodeCommands("SET c 1"))
		_, err = client.socket.Write(encodeCommands("SET c 2"))
		time.Sleep(3 * refusalMargin)
	})
	require.NoError(t, err)
	client.expectReplies("-TRYAGAIN overloaded...", "-TRYAGAIN an earlier write...")
}
