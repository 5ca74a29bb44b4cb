package node

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// diskTestInterval is the time without a completed write after which a node tests its disk.
	diskTestInterval = 2 * time.Second
	// maxSyncDuration equals the time after which a leader reports a follower as lagging.
	maxSyncDuration = 1500 * time.Millisecond
)

// diskMonitor detects a stalled disk while the log is idle (journal/bugs/idle-shard-hides-stalled-disks.md).
type diskMonitor struct {
	executor storage.Executor
	meter    *meter
	logger   *slog.Logger
	// writeBlock runs off the event loop, one call at a time.
	writeBlock func() error
	// onChange must call advanceTest.
	onChange func()

	isTesting bool
	// startTime and testErr describe the last test.
	startTime time.Time
	testErr   error
}

func (n *node) startDiskMonitor() error {
	var timer *eventloop.Timer
	advance := func() {
		now := time.Now()
		timer.Reset(n.diskMonitor.advanceTest(now))
		n.replica.SetDiskStalled(n.diskMonitor.hasTestFailed(now))
	}
	n.diskMonitor = &diskMonitor{
		executor: n.executor, meter: n.meter, logger: n.logger,
		writeBlock: newBlockWriter(n.options.DataDirectory), onChange: advance, startTime: time.Now(),
	}
	timer = n.loop.NewTimer(advance)
	timer.Reset(diskTestInterval)
	n.executor.BeforeRun = (&sharedWakeUp{node: n}).runPeriodicChecks
	return nil
}

// advanceTest starts a test if one is due, and returns the delay until its next call.
func (m *diskMonitor) advanceTest(now time.Time) time.Duration {
	if m.isTesting {
		return maxSyncDuration
	}
	if delay := m.getTestDelay(now); delay > 0 {
		return delay
	}
	m.startTest(now)
	return maxSyncDuration
}

func (m *diskMonitor) getTestDelay(now time.Time) time.Duration {
	return diskTestInterval - min(now.Sub(m.startTime), now.Sub(m.meter.syncEndTime))
}

// startTestEarly starts a test that is due within maxAdvance.
func (m *diskMonitor) startTestEarly(now time.Time, maxAdvance time.Duration) {
	if !m.isTesting && m.getTestDelay(now) <= maxAdvance {
		m.startTest(now)
		m.onChange()
	}
}

func (m *diskMonitor) startTest(now time.Time) {
	m.isTesting, m.startTime = true, now
	m.executor.Run(m.writeBlock, func(err error) {
		if err != nil && m.testErr == nil {
			m.logger.Warn("cannot test the idle disk", "error", err)
		}
		m.isTesting, m.testErr = false, err
		m.meter.conditions.recordDiskLatency(time.Since(now))
		m.onChange()
	})
}

// hasTestFailed ignores errors such as EMFILE and ENOSPC, which do not affect the log's preallocated segments.
func (m *diskMonitor) hasTestFailed(now time.Time) bool {
	if now.Sub(m.meter.syncEndTime) < diskTestInterval {
		return false
	}
	return m.isTesting && now.Sub(m.startTime) >= maxSyncDuration || errors.Is(m.testErr, unix.EIO) || errors.Is(m.testErr, unix.EROFS)
}

// isStalled also covers the log write in flight.
func (m *diskMonitor) isStalled(now time.Time) bool {
	return m.hasTestFailed(now) || !m.meter.syncStartTime.IsZero() && now.Sub(m.meter.syncStartTime) >= maxSyncDuration
}

// newBlockWriter returns a function that durably overwrites one block of a file in directory. The file has no
// name, so copies of the directory and older builds never see it. The garbage collector closes it.
func newBlockWriter(directory string) func() error {
	var file *os.File
	block := vfs.AllocateBlocks(vfs.BlockSize)
	return func() (err error) {
		if file == nil {
			if file, err = os.OpenFile(directory, unix.O_TMPFILE|unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600); err != nil {
				return err
			}
		}
		// Thin volumes and compressing file systems may omit a write of zeros.
		block[0] = 1
		_, err = file.WriteAt(block, 0)
		return err
	}
}
