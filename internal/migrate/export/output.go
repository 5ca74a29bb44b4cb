package export

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
)

// syncInterval, in bytes, lets the disk write while further rows are formatted.
const syncInterval = 128 << 20

type outputFiles struct{ keys, holds outputFile }

// outputFile is safe for concurrent use. Its blocks are in no particular order.
type outputFile struct {
	file            *os.File
	size, itemCount atomic.Int64
	// isVerified makes writeBlock read its rows back as an import does, which checks the checksum of each.
	isVerified bool
}

func (f *outputFile) createFile(path, header string) (err error) {
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		f.size.Store(int64(len(header)))
		_, err = f.file.WriteString(header)
	}
	return err
}

func (f *outputFile) writeBlock(block *rowBlock) error {
	if block.rows.Flush(); block.itemCount == 0 {
		return nil
	}
	text := block.text.Bytes()
	offset := f.size.Add(int64(len(text))) - int64(len(text))
	f.itemCount.Add(block.itemCount)
	_, err := f.file.WriteAt(text, offset)
	if err == nil && offset/syncInterval != (offset+int64(len(text)))/syncInterval {
		// The next blocks reuse the pages of the synced ones, instead of displacing the cached copies of the shards.
		err = errors.Join(f.file.Sync(), unix.Fadvise(int(f.file.Fd()), 0, offset, unix.FADV_DONTNEED))
	}
	if err != nil || !f.isVerified {
		return err
	}
	clear(text)
	if _, err := f.file.ReadAt(text, offset); err != nil {
		return err
	}
	rowCount, err := csvfile.CountExportedRows(text)
	if err == nil && rowCount != block.itemCount {
		err = fmt.Errorf("there are %d rows for %d keys", rowCount, block.itemCount)
	}
	if err != nil {
		return fmt.Errorf("verify the rows from byte %d of %s: %w", offset, f.file.Name(), err)
	}
	return nil
}

func (f *outputFiles) syncFiles() error { return errors.Join(f.keys.file.Sync(), f.holds.file.Sync()) }

func (f *outputFiles) closeFiles() {
	f.keys.file.Close()
	f.holds.file.Close()
}
