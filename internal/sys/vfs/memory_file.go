package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

type memoryFile struct {
	data []byte
	// attributes.Size is unused: the size is len(data).
	attributes       Attributes
	syncedAttributes Attributes
	syncedSize       int
	// undoOffsets lists the sectors written since the last sync, oldest first, and undoData
	// holds their previous contents.
	undoOffsets []int
	undoData    []byte
}

func (m *Memory) createFile() *memoryFile {
	now := m.advanceTime()
	attributes := Attributes{Inode: uint64(now), BirthTime: now, ModifyTime: now, ChangeTime: now}
	return &memoryFile{attributes: attributes, syncedAttributes: attributes}
}

func (f *memoryFile) resizeFile(size int) {
	if size <= len(f.data) {
		f.data = f.data[:size]
		return
	}
	f.data = append(f.data, make([]byte, size-len(f.data))...)
}

func (f *memoryFile) markModified(now int64) {
	f.attributes.ModifyTime, f.attributes.ChangeTime = now, now
}

// writeSectors records no undo data beyond syncedSize, where the previous contents are zeros.
func (f *memoryFile) writeSectors(data []byte, offset int) {
	f.resizeFile(max(len(f.data), offset+len(data)))
	for start := offset; start < min(offset+len(data), f.syncedSize); start += SectorSize {
		f.undoOffsets = append(f.undoOffsets, start)
		f.undoData = append(f.undoData, f.data[start:start+SectorSize]...)
	}
	copy(f.data[offset:], data)
}

func (f *memoryFile) syncData() {
	f.syncedSize, f.undoOffsets, f.undoData = len(f.data), f.undoOffsets[:0], f.undoData[:0]
}

func (f *memoryFile) syncAll() {
	f.syncData()
	f.syncedAttributes = f.attributes
}

// dropUnsyncedSectors leaves each sector with any of its contents since the last sync.
func (f *memoryFile) dropUnsyncedSectors(random *rand.Rand) {
	if len(f.undoOffsets) == 0 && len(f.data) == f.syncedSize {
		return
	}
	lossProbability := drawLossProbability(random)
	var keptOffsets []int
	for index, offset := range slices.Backward(f.undoOffsets) {
		if slices.Contains(keptOffsets, offset) || random.Float64() >= lossProbability {
			keptOffsets = append(keptOffsets, offset)
			continue
		}
		copy(f.data[offset:offset+SectorSize], f.undoData[index*SectorSize:])
	}
	for offset := f.syncedSize; offset < len(f.data); offset += SectorSize {
		if random.Float64() < lossProbability {
			clear(f.data[offset:min(offset+SectorSize, len(f.data))])
		}
	}
	if random.Float64() < lossProbability {
		f.resizeFile(f.syncedSize + random.IntN((len(f.data)-f.syncedSize)/BlockSize+1)*BlockSize)
	}
	f.syncData()
}

// drawLossProbability makes the extremes, nothing lost and everything lost, frequent.
func drawLossProbability(random *rand.Rand) float64 {
	return [...]float64{0, 0.1, 0.5, 0.5, 1}[random.IntN(5)]
}

type fileHandle struct {
	handle
	name string
	file *memoryFile
}

func checkAlignment(buffer []byte, offset int64) {
	if offset%BlockSize != 0 || len(buffer)%BlockSize != 0 || getMisalignment(buffer) != 0 {
		panic(fmt.Sprintf("direct I/O of %d bytes at offset %d and address %p is not aligned", len(buffer), offset, buffer))
	}
}

func (h *fileHandle) ReadAt(buffer []byte, offset int64) (int, error) {
	checkAlignment(buffer, offset)
	if err := h.checkOpen(); err != nil {
		return 0, err
	}
	size := copy(buffer, h.file.data[min(int(offset), len(h.file.data)):])
	h.memory.readSize += int64(size)
	return size, nil
}

func (h *fileHandle) WriteAt(data []byte, offset int64) error {
	checkAlignment(data, offset)
	if err := h.beginOperation(false); err != nil {
		return err
	}
	h.file.markModified(h.memory.advanceTime())
	if growth := offset + int64(len(data)-len(h.file.data)); growth > 0 && !h.memory.hasSpace(growth) {
		return &fs.PathError{Op: "write", Path: h.name, Err: syscall.ENOSPC}
	}
	h.file.writeSectors(data, int(offset))
	return nil
}

// WriteDurably counts as two operations, so that a crash can separate the write from the sync.
func (h *fileHandle) WriteDurably(data []byte, offset int64) error {
	if err := h.WriteAt(data, offset); err != nil {
		return err
	}
	return h.syncData()
}

// syncData loses unsynced sectors when it fails, and a later sync succeeds without them.
func (h *fileHandle) syncData() error {
	err := h.beginOperation(true)
	if err == nil {
		h.file.syncData()
	} else if !errors.Is(err, ErrProcessEnded) && !h.isClosed {
		h.file.dropUnsyncedSectors(h.memory.random)
	}
	return err
}

func (h *fileHandle) Sync() error {
	if err := h.syncData(); err != nil {
		return err
	}
	h.file.syncAll()
	return nil
}

func (h *fileHandle) UpdateTimes() error { return h.WriteAt(nil, 0) }

func (h *fileHandle) Stat() (Attributes, error) {
	attributes := h.file.attributes
	attributes.Size = int64(len(h.file.data))
	return attributes, h.checkOpen()
}

func (h *fileHandle) CountLinks() (count int, err error) {
	for _, directory := range h.memory.directories {
		if slices.ContainsFunc(directory.links, func(entry link) bool { return entry.file == h.file }) {
			count++
		}
	}
	return count, h.checkOpen()
}

func (h *fileHandle) Close() error {
	err := h.checkOpen()
	h.isClosed = true
	return err
}
