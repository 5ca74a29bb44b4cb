package eventloop_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestCoalescingSpacesClientIterations(t *testing.T) {
	const period, requestCount = 2 * time.Millisecond, 100
	loop := looptest.Start(t)
	client := dialServer(t, startServer(loop, eventloop.PriorityClient, echoInput).address)
	loop.Execute(func() { loop.SetCoalescingPeriod(period) })
	start := time.Now()
	for range requestCount {
		writeText(t, client, "x")
		expectText(t, client, "x")
	}
	// A signal can end a sleep early, so the bound is half of the sum.
	require.Greater(t, time.Since(start), period*requestCount/2)
}

// Signals end any sleep within tens of milliseconds, so each case has enough iterations to time out if they all sleep.
func TestCoalescingDelaysNoPeerAndNoBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		priority           eventloop.Priority
		size, requestCount int
	}{
		"peer":    {eventloop.PriorityPeer, 1, 3000},
		"backlog": {eventloop.PriorityClient, 1 << 20, 100},
	} {
		t.Run(name, func(t *testing.T) {
			loop := looptest.Start(t)
			client := dialServer(t, startServer(loop, test.priority, echoInput).address)
			loop.Execute(func() { loop.SetCoalescingPeriod(50 * time.Millisecond) })
			for range test.requestCount {
				writeText(t, client, strings.Repeat("x", test.size))
				_, err := io.CopyN(io.Discard, client, int64(test.size))
				require.NoError(t, err)
			}
		})
	}
}
