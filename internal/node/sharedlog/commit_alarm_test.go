package sharedlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

func TestEachExpiryOfTheAlarmWakesAllLoopsWithoutARead(t *testing.T) {
	const loopCount = 3
	var alarm commitAlarm
	require.NoError(t, alarm.openAlarm())
	defer alarm.file.Close()
	expiries := make(chan int, loopCount)
	for index := range loopCount {
		loop, err := eventloop.New()
		require.NoError(t, err)
		require.NoError(t, loop.WatchSignals(int(alarm.file.Fd()), func() { expiries <- index }))
		go func() { _ = loop.Run(func() time.Duration { return eventloop.Forever }) }()
		defer loop.Stop()
	}
	for now := range clock.Instant(2) {
		alarm.setDeadline(now.Add(time.Millisecond), now)
		require.ElementsMatch(t, []int{0, 1, 2}, []int{<-expiries, <-expiries, <-expiries})
	}
}
