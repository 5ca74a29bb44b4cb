package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestRefusalCoversAWriteThatArrivesDuringASlowIteration(t *testing.T) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	var err error
	h.callOnLoop(func() {
		h.replica.proposeErrors, h.replica.commitsAtOnce = []error{replica.ErrOverloaded}, true
		handler.HandleInput(encodeCommands("SET c 1"))
		_, err = client.socket.Write(encodeCommands("SET c 2"))
		time.Sleep(3 * session.RefusalMargin)
	})
	require.NoError(t, err)
	client.expectReplies("-TRYAGAIN overloaded...", "-TRYAGAIN an earlier write...")
}

func TestConnectionReportsAPauseOnceToItsSession(t *testing.T) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	h.callOnLoop(func() {
		host := &fixedTimeHost{sessionHost: sessionHost{h.server}, now: clock.Instant(time.Hour)}
		h.server.sessions.Host = host
		h.replica.proposeErrors, h.replica.commitsAtOnce = []error{replica.ErrOverloaded}, true
		handler.HandleInput(encodeCommands("SET c 1"))
		for range 2 { // Each poll repeats the call.
			handler.pauseInput()
			host.now = host.now.Add(time.Minute)
		}
		handler.advanceQueue()
		handler.HandleInput(encodeCommands("SET c 2"))
	})
	client.expectReplies("-TRYAGAIN overloaded...", "-TRYAGAIN an earlier write...")
}

type fixedTimeHost struct {
	sessionHost
	now clock.Instant
}

func (h *fixedTimeHost) Now() clock.Instant { return h.now }
