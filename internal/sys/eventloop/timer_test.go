package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestTimerSharesAnIterationOnlyAfterItsMinDelay(t *testing.T) {
	loop := looptest.Start(t)
	var hasRun bool
	var later *eventloop.Timer
	loop.Execute(func() {
		loop.NewTimer(func() { hasRun = true }).ResetWithin(0, time.Hour)
		later = loop.NewTimer(func() {})
		later.ResetWithin(time.Hour, 2*time.Hour)
	})
	// Each test of the condition is an iteration.
	loop.WaitUntil("the first timer has run", func() bool { return hasRun })
	var isScheduled bool
	loop.Execute(func() { isScheduled = later.IsScheduled() })
	require.True(t, isScheduled)
}
