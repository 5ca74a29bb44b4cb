package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// maxRecordWriteDuration is the time after which a write in progress counts as failed.
	maxRecordWriteDuration   = 10 * time.Second
	recordWriteRetryInterval = 10 * time.Second
)

// recordFile is a small file of evidence against outdated directories. It is replaced in the background.
type recordFile struct {
	path   string
	logger *slog.Logger
	// pending holds the newest write that has not begun yet.
	pending chan func() error
	// state is nil before the first write.
	state atomic.Pointer[recordState]
}

type recordState struct {
	// lastError is the result of the last completed write, and startTime is zero unless another is in progress.
	lastError error
	startTime time.Time
}

// checkWrites returns an error if the last write has failed, or the current one is overdue at now.
func (f *recordFile) checkWrites(now time.Time) error {
	state := f.state.Load()
	if state == nil {
		return nil
	}
	if !state.startTime.IsZero() && now.Sub(state.startTime) >= maxRecordWriteDuration {
		return fmt.Errorf("a write to %s has not completed within %v", f.path, maxRecordWriteDuration)
	}
	return state.lastError
}

// newRecordFile returns a file whose last content is written before the node exits.
func (n *node) newRecordFile(path string) *recordFile {
	f := &recordFile{path: path, logger: n.logger, pending: make(chan func() error, 1)}
	var writer sync.WaitGroup
	writer.Go(f.runPendingWrites)
	n.closeFunctions = append(n.closeFunctions, func() error {
		close(f.pending)
		writer.Wait()
		return nil
	})
	return f
}

func (f *recordFile) loadContent(decode func([]byte) error) bool {
	return loadRecord(f.logger, f.path, decode)
}

// loadRecord reports whether decode has accepted the content of path. An unreadable file counts as no evidence.
func loadRecord(logger *slog.Logger, path string, decode func([]byte) error) bool {
	data, err := os.ReadFile(path)
	if err == nil {
		err = decode(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring an unreadable record of the cluster's history", "file", path, "error", err)
	}
	return err == nil
}

// storeContent does not block. Only the event loop may call it.
func (f *recordFile) storeContent(data []byte) {
	f.scheduleWrite(func() error {
		if err := vfs.ReplaceFile(f.path, data, 0o600); err != nil && !f.overwriteContent(data) {
			return err
		}
		return nil
	})
}

// scheduleWrite repeats write until it succeeds or another is scheduled. Only the event loop may call it.
func (f *recordFile) scheduleWrite(write func() error) {
	select {
	case <-f.pending:
	default:
	}
	f.pending <- write
}

func (f *recordFile) runPendingWrites() {
	var write func() error
	var retry <-chan time.Time
	var warningTime time.Time
	var err error
	for {
		select {
		case write = <-f.pending:
		case <-retry:
		}
		if write == nil {
			return
		}
		retry = nil
		f.state.Store(&recordState{err, time.Now()})
		err = write()
		if f.state.Store(&recordState{lastError: err}); err != nil {
			if time.Since(warningTime) >= recordWriteRetryInterval {
				warningTime = time.Now()
				f.logger.Warn("cannot store a record of the cluster's history", "file", f.path, "error", err)
			}
			retry = time.After(recordWriteRetryInterval)
		}
	}
}

// overwriteContent reports whether it has stored data in place, which needs no free space. An outdated machine record
// would suspend the current directory after a reboot. Only a write within one sector is atomic.
func (f *recordFile) overwriteContent(data []byte) bool {
	if len(data) > vfs.SectorSize {
		return false
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	if _, err = file.Write(data); err == nil {
		err = errors.Join(file.Truncate(int64(len(data))), file.Sync())
	}
	return errors.Join(err, file.Close()) == nil
}
