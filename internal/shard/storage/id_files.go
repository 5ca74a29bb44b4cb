package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// idFiles is the idfile.Backend of a Store. A file is needed exactly while it is open: the replica keeps
// those of its state and of each snapshot that a start may load open.
type idFiles struct {
	store *Store
	// mutex is held during I/O, so the event loop never takes it.
	mutex      sync.Mutex
	openCounts map[string]int
	// hasUnused is true if a file may be unused.
	hasUnused atomic.Bool
}

// GetIDBackend returns the backend for files of request IDs.
func (s *Store) GetIDBackend() idfile.Backend { return &s.idFiles }

// HasUnusedIDFiles reports whether RemoveUnusedIDFiles may have work.
func (s *Store) HasUnusedIDFiles() bool { return s.idFiles.hasUnused.Load() }

// RemoveUnusedIDFiles deletes the files of request IDs that are not open. It blocks. Call it after the state has been loaded.
func (s *Store) RemoveUnusedIDFiles() error {
	f := &s.idFiles
	return s.runUnlessClosed(func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		names, err := s.directory.List()
		if err != nil {
			return err
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !idfile.IsFileName(name) || f.openCounts[name] > 0 }) {
			if err := s.directory.Remove(name); err != nil && !isDamage(err) {
				return err
			}
		}
		f.hasUnused.Store(false)
		return nil
	})
}

// OpenIDFile implements idfile.Backend.
func (f *idFiles) OpenIDFile(name string) (source idfile.Source, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source, err = f.openLocked(name)
	return source, f.store.wrapError(err)
}

func (f *idFiles) openLocked(name string) (idfile.Source, error) {
	file, attributes, err := openWithAttributes(f.store.directory, name)
	if err != nil {
		return nil, err
	}
	if f.openCounts == nil {
		f.openCounts = map[string]int{}
	}
	f.openCounts[name]++
	return &idSource{files: f, name: name, file: file, size: attributes.Size}, nil
}

type idSource struct {
	files *idFiles
	name  string
	file  vfs.File
	size  int64
}

func (s *idSource) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := readBlocks(s.file, buffer, offset, readOtherBlock)
	return size, s.files.store.wrapError(err)
}

func (s *idSource) GetSize() int64 { return s.size }

func (s *idSource) CloseSource() {
	_ = s.file.Close() // It has no unsynced writes.
	f := s.files
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.openCounts[s.name]--; f.openCounts[s.name] == 0 {
		delete(f.openCounts, s.name)
		f.hasUnused.Store(true)
	}
}

type pendingIDFile struct {
	files               *idFiles
	name, temporaryName string
	file                vfs.File
}

// CreateIDFile implements idfile.Backend.
func (f *idFiles) CreateIDFile(name string) (idfile.PendingFile, error) {
	s := f.store
	pending := &pendingIDFile{files: f, name: name, temporaryName: formatNumberedName(temporaryPrefix, s.snapshots.temporaryCount.Add(1))}
	return pending, s.runUnlessClosed(func() (err error) {
		pending.file, err = s.directory.Create(pending.temporaryName)
		return err
	})
}

func (p *pendingIDFile) WriteAt(data []byte, offset int64) error {
	return p.files.store.runUnlessClosed(func() error { return p.file.WriteAt(data, offset) })
}

func (p *pendingIDFile) CommitFile() (source idfile.Source, err error) {
	f, s := p.files, p.files.store
	err = s.runUnlessClosed(func() error {
		if defect.Sealed != defect.IDFileUnsynced {
			if err := p.file.Sync(); err != nil {
				return err
			}
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err := s.renameDurably(p.temporaryName, p.name); err != nil {
			return err
		}
		source, err = f.openLocked(p.name)
		return err
	})
	if err != nil {
		p.AbortFile()
		return nil, err
	}
	_ = p.file.Close() // It is synced.
	return source, nil
}

func (p *pendingIDFile) AbortFile() {
	// After an error here, the next LoadContents deletes the file.
	_ = p.file.Close()
	_ = p.files.store.runUnlessClosed(func() error { return p.files.store.directory.Remove(p.temporaryName) })
}
