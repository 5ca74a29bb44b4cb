package node

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	recordVersion            = 1
	recordChecksumSize       = 8
	recordWriteRetryInterval = 10 * time.Second
)

// encodeRecord returns fields between a format version and a checksum.
func encodeRecord(fields []byte) []byte {
	data := append([]byte{recordVersion}, fields...)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// decodeRecord verifies a result of encodeRecord, and returns the zero value with an error.
func decodeRecord[Record any](data []byte, readFields func(*wire.Reader) Record) (zero Record, err error) {
	size := len(data) - recordChecksumSize
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxhash.Sum64(data[:size]) {
		return zero, errors.New("checksum mismatch")
	}
	reader := wire.NewReader(data[:size])
	if version := reader.ReadUint(); version != recordVersion {
		reader.Fail("format version is %d, expected %d", version, recordVersion)
	}
	record := readFields(&reader)
	if err := reader.Finish(); err != nil {
		return zero, err
	}
	return record, nil
}

// recordFile is a small file of evidence against outdated directories. It is replaced in the background.
type recordFile struct {
	path   string
	logger *slog.Logger
	// pending holds the newest write that has not begun yet.
	pending chan func() error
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
	for {
		select {
		case write = <-f.pending:
		case <-retry:
		}
		if write == nil {
			return
		}
		retry = nil
		if err := write(); err != nil {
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
