package node

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// manualExecutor collects the completion callbacks of its jobs.
type manualExecutor struct {
	storage.Executor
	callbacks []func(error)
}

func (e *manualExecutor) Run(_ func() error, done func(error)) {
	e.callbacks = append(e.callbacks, done)
}

func newManualDiskMonitor(now time.Time) (*diskMonitor, *manualExecutor) {
	executor := &manualExecutor{}
	return &diskMonitor{executor: executor, meter: newMeter(), logger: slog.New(slog.DiscardHandler), onChange: func() {}, startTime: now}, executor
}

func TestDiskIsTestedOnlyWhileTheLogIsIdle(t *testing.T) {
	now := time.Now()
	monitor, executor := newManualDiskMonitor(now)
	now = now.Add(diskTestInterval)
	monitor.meter.syncEndTime = now.Add(-time.Second)
	now = now.Add(monitor.advanceTest(now))
	require.Empty(t, executor.callbacks)

	now = now.Add(monitor.advanceTest(now))
	require.False(t, monitor.isStalled(now.Add(-time.Millisecond)))
	require.True(t, monitor.isStalled(now))
	now = now.Add(time.Minute)
	monitor.advanceTest(now)
	require.Len(t, executor.callbacks, 1)

	executor.callbacks[0](nil)
	require.False(t, monitor.isStalled(now))
	monitor.meter.syncStartTime = now
	require.True(t, monitor.isStalled(now.Add(maxSyncDuration)))
}

func TestOnlyErrorsOfTheDiskFailItsTest(t *testing.T) {
	for errno, expected := range map[unix.Errno]bool{unix.EIO: true, unix.EROFS: true, unix.EMFILE: false, unix.ENOSPC: false, unix.EOPNOTSUPP: false} {
		now := time.Now()
		monitor, executor := newManualDiskMonitor(now.Add(-diskTestInterval))
		monitor.advanceTest(now)
		executor.callbacks[0](&os.PathError{Op: "write", Err: errno})
		require.Equal(t, expected, monitor.isStalled(now), errno)
		monitor.meter.syncEndTime = now
		require.False(t, monitor.isStalled(now), errno)
	}
}

func TestBlockWriterLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, newBlockWriter(directory)())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDiskTestStartsEarlyOnlyIfItIsAlmostDue(t *testing.T) {
	const maxAdvance = diskTestInterval / 10
	now := time.Now()
	monitor, executor := newManualDiskMonitor(now)
	now = now.Add(diskTestInterval - maxAdvance)
	monitor.startTestEarly(now.Add(-time.Millisecond), maxAdvance)
	require.Empty(t, executor.callbacks)

	monitor.startTestEarly(now, maxAdvance)
	monitor.startTestEarly(now.Add(time.Minute), maxAdvance)
	require.Len(t, executor.callbacks, 1)
	require.True(t, monitor.isStalled(now.Add(maxSyncDuration)))
}
