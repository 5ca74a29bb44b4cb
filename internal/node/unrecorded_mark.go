package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// unrecordedMark is an empty file in the data directory. It exists from a failed record of the log end until the next successful one,
// so that a snapshot of the volume shows that the record may lag (journal/bugs/paused-node-hides-rollback.md).
type unrecordedMark struct {
	file *recordFile
	// mutex is held during I/O, so the event loop never takes it.
	mutex  sync.Mutex
	exists bool
}

func (n *node) newUnrecordedMark() *unrecordedMark {
	file := n.newRecordFile(filepath.Join(n.options.DataDirectory, storage.UnrecordedName))
	_, err := os.Stat(file.path)
	return &unrecordedMark{file: file, exists: err == nil}
}

func (m *unrecordedMark) isPresent() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.exists
}

// scheduleCreation does not block. Only the event loop may call it.
func (m *unrecordedMark) scheduleCreation() {
	m.file.scheduleWrite(func() error { return m.setPresence(true) })
}

// setPresence waits for the disk. A removal needs no sync, because a mark that returns costs only a wait.
func (m *unrecordedMark) setPresence(isPresent bool) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isPresent == m.exists {
		return nil
	}
	if isPresent {
		err = vfs.ReplaceFile(m.file.path, nil, 0o600)
	} else if err = os.Remove(m.file.path); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		m.exists = isPresent
	}
	return err
}
