package vfs

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
)

// ErrProcessEnded is returned by the handles of a process that Memory has killed or stopped.
var ErrProcessEnded = errors.New("the simulated process has ended")

// Memory is the disk of one simulated machine that runs one process at a time. Its behavior is a
// function of the seed and the calls. It is not safe for concurrent use. Paths are opaque names.
type Memory struct {
	random      *rand.Rand
	directories []*memoryDirectory
	seed        uint64
	// processNumber invalidates the handles of earlier processes.
	processNumber uint64
	// logicalTime is the source of timestamps and inode numbers.
	logicalTime int64
	capacity    int64
	readSize    int64
	// volatileBlocks lasts until a reboot.
	volatileBlocks map[string][]byte
	serviceVolume  *Memory

	operationCount   int
	stopOperation    int
	failingOperation int
	operationErr     error
	syncErr          error
}

// NewMemory returns an empty disk of unlimited capacity.
func NewMemory(seed uint64) *Memory {
	return &Memory{random: rand.New(rand.NewPCG(seed, 0)), seed: seed, capacity: math.MaxInt64, volatileBlocks: map[string][]byte{}}
}

func (m *Memory) advanceTime() int64 {
	m.logicalTime++
	return m.logicalTime
}

// findDirectory creates the directory if it is missing.
func (m *Memory) findDirectory(path string) *memoryDirectory {
	for _, directory := range m.directories {
		if directory.path == path {
			return directory
		}
	}
	directory := &memoryDirectory{path: path, inode: uint64(m.advanceTime())}
	m.directories = append(m.directories, directory)
	return directory
}

// LockDirectory implements FS.
func (m *Memory) LockDirectory(path string) (Directory, error) {
	directory := m.findDirectory(path)
	if directory.isLocked {
		return nil, ErrLocked
	}
	directory.isLocked, directory.lockedBlockName = true, ""
	history := lockHistory{earlier: directory.lockTokens}
	binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(history.current[:0], m.seed), uint64(m.advanceTime()))
	directory.lockTokens = append(directory.lockTokens, history.current)
	return &directoryHandle{handle: handle{memory: m, processNumber: m.processNumber}, lockHistory: history, directory: directory}, nil
}

// OpenDirectory implements FS. A missing directory appears empty.
func (m *Memory) OpenDirectory(path string) (Directory, error) {
	return &directoryHandle{handle: handle{memory: m, processNumber: m.processNumber}, directory: m.findDirectory(path), isReader: true}, nil
}

// GetServiceVolume returns another volume of the same machine. It has its own process, which Kill does not end.
func (m *Memory) GetServiceVolume() *Memory {
	if m.serviceVolume == nil {
		m.serviceVolume = NewMemory(^m.seed)
	}
	return m.serviceVolume
}

// link is one entry of a directory.
type link struct {
	name string
	file *memoryFile
}

// linkTable is sorted by name.
type linkTable []link

func (t linkTable) searchDirectory(name string) (int, bool) {
	return slices.BinarySearchFunc(t, name, func(entry link, name string) int { return strings.Compare(entry.name, name) })
}

func (t linkTable) findFile(operation, name string) (*memoryFile, error) {
	index, found := t.searchDirectory(name)
	if !found {
		return nil, &fs.PathError{Op: operation, Path: name, Err: fs.ErrNotExist}
	}
	return t[index].file, nil
}

// applyChange makes change.name the only name of change.file. An empty name removes the file.
func (t linkTable) applyChange(change link) linkTable {
	t = slices.DeleteFunc(t, func(entry link) bool { return entry.file == change.file || entry.name == change.name })
	if change.name == "" {
		return t
	}
	index, _ := t.searchDirectory(change.name)
	return slices.Insert(t, index, change)
}

type memoryDirectory struct {
	path               string
	inode              uint64
	isLocked           bool
	lockTokens         []LockToken
	links              linkTable
	syncedLinks        linkTable
	unsyncedChanges    []link
	label, syncedLabel string
	// lockedBlockName is valid while isLocked.
	lockedBlockName string
}

func (d *memoryDirectory) recordChange(change link) {
	d.links = d.links.applyChange(change)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

func (d *memoryDirectory) syncLinks() {
	d.syncedLinks = append(d.syncedLinks[:0], d.links...)
	d.unsyncedChanges, d.syncedLabel = nil, d.label
}

// handle is the part that open files and directories share.
type handle struct {
	memory        *Memory
	processNumber uint64
	isClosed      bool
}

func (h *handle) checkOpen() error {
	if h.processNumber != h.memory.processNumber || h.memory.IsStopped() {
		return ErrProcessEnded
	}
	if h.isClosed {
		return fs.ErrClosed
	}
	return nil
}

// beginOperation counts an operation that modifies the disk, and returns the injected error.
func (h *handle) beginOperation(isSync bool) error {
	if err := h.checkOpen(); err != nil {
		return err
	}
	m := h.memory
	m.operationCount++
	switch {
	case m.IsStopped():
		return ErrProcessEnded
	case m.operationCount == m.failingOperation:
		return m.operationErr
	case isSync && m.syncErr != nil:
		err := m.syncErr
		m.syncErr = nil
		return err
	}
	return nil
}

type directoryHandle struct {
	handle
	lockHistory
	directory *memoryDirectory
	isReader  bool
}

func (h *directoryHandle) MapVolatileBlock(name string) ([]byte, error) {
	if h.memory.volatileBlocks[name] == nil {
		h.memory.volatileBlocks[name] = make([]byte, BlockSize)
	}
	return h.memory.volatileBlocks[name], nil
}

func (h *directoryHandle) LockVolatileBlock(name string) error {
	if slices.ContainsFunc(h.memory.directories, func(d *memoryDirectory) bool { return d.isLocked && d.lockedBlockName == name }) {
		return ErrLocked
	}
	h.directory.lockedBlockName = name
	return nil
}

func (h *directoryHandle) GetTime() int64 { return h.memory.logicalTime }

func (h *directoryHandle) SetLabel(label []byte) error {
	if err := h.checkOpen(); err != nil {
		return err
	}
	h.directory.label = string(label)
	return nil
}

func (h *directoryHandle) GetLabel() ([]byte, error) { return []byte(h.directory.label), h.checkOpen() }

func (h *directoryHandle) List() ([]string, error) {
	if err := h.checkOpen(); err != nil {
		return nil, err
	}
	return h.memory.ListFiles(h.directory.path), nil
}

func (h *directoryHandle) IsEmptyFile(name string) bool {
	file, err := h.directory.links.findFile("stat", name)
	return err == nil && len(file.data) == 0
}

func (h *directoryHandle) Create(name string) (File, error) {
	if err := h.beginOperation(false); err != nil {
		return nil, err
	}
	if !h.memory.hasSpace(1) {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	file := h.memory.createFile()
	h.directory.recordChange(link{name, file})
	return &fileHandle{handle: h.handle, name: name, file: file}, nil
}

func (h *directoryHandle) Open(name string) (File, error) {
	if err := h.checkOpen(); err != nil {
		return nil, err
	}
	file, err := h.directory.links.findFile("open", name)
	if err != nil {
		return nil, err
	}
	return &fileHandle{handle: h.handle, name: name, file: file}, nil
}

func (h *directoryHandle) Rename(oldName, newName string) error {
	return h.relinkFile("rename", oldName, newName)
}

func (h *directoryHandle) Remove(name string) error { return h.relinkFile("remove", name, "") }

func (h *directoryHandle) relinkFile(operation, oldName, newName string) error {
	if err := h.beginOperation(false); err != nil {
		return err
	}
	file, err := h.directory.links.findFile(operation, oldName)
	if err != nil {
		return err
	}
	file.attributes.ChangeTime = h.memory.advanceTime()
	h.directory.recordChange(link{newName, file})
	return nil
}

// Sync needs only one order, because Crash can also keep whatever is not yet synced.
func (h *directoryHandle) Sync(files ...File) error {
	for _, file := range files {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	if err := h.beginOperation(true); err != nil {
		return err
	}
	h.directory.syncLinks()
	return nil
}

func (h *directoryHandle) Close() error {
	if err := h.checkOpen(); err != nil {
		return err
	}
	h.isClosed, h.directory.isLocked = true, h.directory.isLocked && h.isReader
	return nil
}
