package clock

import (
	"io"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestVDSOReadingLiesBetweenThoseOfSystemCalls(t *testing.T) {
	require.NotZero(t, vdsoClockAddress)
	for _, clockID := range []int32{unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME} {
		for range 1000 {
			var before, actual, after unix.Timespec
			require.Zero(t, getClockTimeBySyscall(clockID, &before)|getClockTime(clockID, &actual)|getClockTimeBySyscall(clockID, &after))
			require.IsNonDecreasing(t, []int64{before.Nano(), actual.Nano(), after.Nano()})
		}
	}
	const invalidClockID = 1000
	require.Equal(t, unix.EINVAL, getClockTime(invalidClockID, new(unix.Timespec)))
}

func TestVDSOCallToleratesStackGrowthCollectionsAndProfiling(t *testing.T) {
	if pprof.StartCPUProfile(io.Discard) == nil { // It fails if the test binary is profiling already.
		defer pprof.StopCPUProfile()
	}
	for range 50 {
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				var previous Reading
				for range 20_000 {
					actual := System{}.Now()
					if actual.Raw < previous.Raw || actual.Boot < previous.Boot {
						t.Errorf("reading %+v precedes the previous reading %+v", actual, previous)
					}
					previous = actual
				}
			})
		}
		runtime.GC()
		group.Wait()
	}
}

func BenchmarkClockTime(b *testing.B) {
	for name, getTime := range map[string]func(int32, *unix.Timespec) unix.Errno{"vdso": getClockTime, "syscall": getClockTimeBySyscall} {
		b.Run(name, func(b *testing.B) {
			var timespec unix.Timespec
			for b.Loop() {
				_ = getTime(unix.CLOCK_MONOTONIC_RAW, &timespec)
			}
		})
	}
}
