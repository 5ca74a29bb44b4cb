package idfile

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"sync"
)

// ScratchFile is a temporary file without a name.
type ScratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Scratch is the Backend of a state outside a node. It keeps every file until Close.
type Scratch struct {
	// CreateFile may be nil, which keeps the files in memory.
	CreateFile func() (ScratchFile, error)

	mutex     sync.Mutex
	committed map[string]*scratchEntry
	created   []ScratchFile
}

type scratchEntry struct {
	scratch *Scratch
	name    string
	file    ScratchFile
	size    int64
}

// CreateIDFile implements Backend.
func (s *Scratch) CreateIDFile(name string) (_ PendingFile, err error) {
	entry := &scratchEntry{scratch: s, name: name, file: new(memoryFile)}
	if s.CreateFile != nil {
		if entry.file, err = s.CreateFile(); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.created = append(s.created, entry.file)
	return entry, nil
}

// OpenIDFile implements Backend.
func (s *Scratch) OpenIDFile(name string) (Source, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.committed[name]; entry != nil {
		return entry, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// Close frees all files.
func (s *Scratch) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.created {
		_ = file.Close() // Nothing reads its data again.
	}
	s.committed, s.created = nil, nil
}

func (e *scratchEntry) WriteAt(data []byte, offset int64) error {
	e.size = offset + int64(len(data))
	_, err := e.file.WriteAt(data, offset)
	return err
}

func (e *scratchEntry) CommitFile() (Source, error) {
	s := e.scratch
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.committed == nil {
		s.committed = map[string]*scratchEntry{}
	}
	s.committed[e.name] = e
	return e, nil
}

func (e *scratchEntry) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := e.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return size, err
}

func (e *scratchEntry) GetSize() int64 { return e.size }
func (*scratchEntry) AbortFile()       {}
func (*scratchEntry) CloseSource()     {}

// memoryFile supports only writes that append.
type memoryFile struct{ data []byte }

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.data = append(f.data[:offset], data...)
	return len(data), nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (*memoryFile) Close() error { return nil }
