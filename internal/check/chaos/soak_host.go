package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const controlInterval = 50 * time.Millisecond

// sampleHost returns a sample for each interval of a soak. It returns fewer only with an error or if ctx ends.
func (s *session) sampleHost(ctx context.Context, interval time.Duration) (samples []history.HostSample, err error) {
	file, err := os.OpenFile(filepath.Join(s.local.rootDirectory, "control"), os.O_CREATE|os.O_WRONLY|unix.O_DSYNC, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for end := interval; end <= s.options.Duration && ctx.Err() == nil; end += interval {
		sample, err := measureHost(ctx, file, end-s.readClock())
		if err != nil {
			return nil, fmt.Errorf("measure the host: %w", err)
		}
		samples = append(samples, sample)
	}
	return samples, nil
}

// measureHost takes at least one measurement of each kind. Writes to file must be synchronous.
func measureHost(ctx context.Context, file *os.File, duration time.Duration) (history.HostSample, error) {
	start, block := time.Now(), make([]byte, 4096)
	startSteal, err := readStolenSeconds()
	var wakeUps, syncs []time.Duration
	for len(syncs) == 0 || err == nil && ctx.Err() == nil && time.Since(start) < duration {
		delay, wakeUpErr := measureWakeUp()
		writeStart := time.Now()
		_, writeErr := file.WriteAt(block, 0)
		wakeUps, syncs, err = append(wakeUps, delay), append(syncs, time.Since(writeStart)), errors.Join(err, wakeUpErr, writeErr)
		clock.SleepUntilDone(ctx, controlInterval)
	}
	endSteal, stealErr := readStolenSeconds()
	return history.HostSample{
		StolenCPUs: (endSteal - startSteal) / time.Since(start).Seconds(), WakeUpP99: computeP99(wakeUps), SyncP99: computeP99(syncs),
	}, errors.Join(err, stealErr)
}

func computeP99(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)*99/100]
}

func readStolenSeconds() (float64, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := filesystem.Stat()
	return statistics.CPUTotal.Steal, err
}

// measureWakeUp returns how late a short sleep ends, without the thread's wait in a run queue.
func measureWakeUp() (time.Duration, error) {
	const sleepDuration = 200 * time.Microsecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startWait, startErr := readRunQueueWait()
	start, request := time.Now(), unix.NsecToTimespec(sleepDuration.Nanoseconds())
	// After a raw call the thread does not wait for Go's scheduler. A signal only shortens the sleep, which counts as no delay.
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&request)), 0, 0)
	elapsed := time.Since(start)
	endWait, endErr := readRunQueueWait()
	return max(0, elapsed-sleepDuration-(endWait-startWait)), errors.Join(startErr, endErr)
}

// readRunQueueWait returns the total time for which the calling thread has been runnable without a CPU.
func readRunQueueWait() (time.Duration, error) {
	var runTime, waitTime time.Duration
	text, err := os.ReadFile("/proc/thread-self/schedstat")
	if err == nil {
		_, err = fmt.Sscan(string(text), &runTime, &waitTime)
	}
	return waitTime, err
}
