package vfs

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"
)

// Kill ends the process without a power loss: its handles fail, its locks are released, and
// pending injected errors are cancelled. Unsynced changes stay visible, and stay unsynced.
func (m *Memory) Kill() {
	m.processNumber++
	m.stopOperation, m.failingOperation, m.syncErr = 0, 0, nil
	for _, directory := range m.directories {
		directory.isLocked = false
	}
}

// Reboot kills the process, syncs everything, and forgets the lock tokens and the volatile blocks.
func (m *Memory) Reboot() {
	const rebootDuration = time.Second
	if m.serviceVolume != nil {
		m.serviceVolume.Reboot()
	}
	m.Kill()
	clear(m.volatileBlocks)
	m.AdvanceClock(rebootDuration)
	for _, directory := range m.directories {
		directory.lockTokens = nil
		directory.syncAll()
	}
}

// AdvanceClock moves the source of timestamps, which otherwise advances by one for each change.
func (m *Memory) AdvanceClock(duration time.Duration) { m.logicalTime += int64(duration) }

func (d *memoryDirectory) syncAll() {
	d.syncLinks()
	for _, entry := range d.links {
		entry.file.syncAll()
	}
}

// Crash is a power loss and a reboot. It keeps any subset of the unsynced sectors, timestamps
// and directory operations.
func (m *Memory) Crash() {
	if m.serviceVolume != nil {
		m.serviceVolume.Crash()
	}
	for _, directory := range m.directories {
		directory.links = slices.Clone(directory.syncedLinks)
		lossProbability := drawLossProbability(m.random)
		for _, change := range directory.unsyncedChanges {
			if m.random.Float64() >= lossProbability {
				directory.links = directory.links.applyChange(change)
			}
		}
		if directory.label != directory.syncedLabel && m.random.Float64() < lossProbability {
			directory.label = directory.syncedLabel
		}
		for _, entry := range directory.links {
			entry.file.dropUnsyncedSectors(m.random)
			if m.random.IntN(2) == 0 {
				entry.file.attributes = entry.file.syncedAttributes
			}
		}
	}
	m.Reboot()
}

// CountOperations returns the number of creates, writes, syncs, renames and removals so far.
func (m *Memory) CountOperations() int { return m.operationCount }

// CountReadBytes returns the total size of all reads from files.
func (m *Memory) CountReadBytes() int64 { return m.readSize }

// StopAtOperation stops the process just before its ordinal-th next operation, counted from 1.
// That call and all later ones return ErrProcessEnded. The caller then chooses Kill or Crash.
func (m *Memory) StopAtOperation(ordinal int) { m.stopOperation = m.operationCount + ordinal }

// IsStopped reports whether the operation named by StopAtOperation has been reached.
func (m *Memory) IsStopped() bool { return m.stopOperation > 0 && m.operationCount >= m.stopOperation }

// FailAtOperation makes the ordinal-th next operation, counted from 1, return err.
func (m *Memory) FailAtOperation(ordinal int, err error) {
	m.failingOperation, m.operationErr = m.operationCount+ordinal, err
}

// FailNextSync makes the next sync return err. A file then loses any subset of its unsynced sectors.
func (m *Memory) FailNextSync(err error) { m.syncErr = err }

// SetCapacity limits the total size of the files: beyond it, creating or extending one returns
// ENOSPC. 0 is a full disk, and math.MaxInt64 removes the limit.
func (m *Memory) SetCapacity(capacity int64) { m.capacity = capacity }

// GetUsedSize returns the total size of the files.
func (m *Memory) GetUsedSize() int64 {
	var usedSize int64
	for _, directory := range m.directories {
		for _, entry := range directory.links {
			usedSize += int64(len(entry.file.data))
		}
	}
	return usedSize
}

func (m *Memory) hasSpace(size int64) bool {
	return m.capacity == math.MaxInt64 || m.GetUsedSize()+size <= m.capacity
}

// ListFiles returns the file names in the directory at path, in ascending order.
func (m *Memory) ListFiles(path string) []string {
	links := m.findDirectory(path).links
	names := make([]string, len(links))
	for index, entry := range links {
		names[index] = entry.name
	}
	return names
}

func (m *Memory) requireFile(path, name string) *memoryFile {
	file, err := m.findDirectory(path).links.findFile("access", name)
	if err != nil {
		panic(fmt.Sprintf("directory %q: %v", path, err))
	}
	return file
}

// GetContents returns the bytes of an existing file, not a copy. Modifying them simulates media
// damage, which changes no timestamp.
func (m *Memory) GetContents(path, name string) []byte { return m.requireFile(path, name).data }

// FlipBit inverts one bit of an existing file.
func (m *Memory) FlipBit(path, name string, bitIndex int) {
	m.GetContents(path, name)[bitIndex/8] ^= 1 << (bitIndex % 8)
}

// TruncateFile durably sets the size of an existing file.
func (m *Memory) TruncateFile(path, name string, size int) {
	file := m.requireFile(path, name)
	file.resizeFile(size)
	file.markModified(m.advanceTime())
	file.syncAll()
}

// RemoveFile durably deletes an existing file.
func (m *Memory) RemoveFile(path, name string) {
	directory := m.findDirectory(path)
	directory.recordChange(link{"", m.requireFile(path, name)})
	directory.syncLinks()
}

// ChangeAttributes moves the change time of every file in the directory at path, as chmod -R does.
func (m *Memory) ChangeAttributes(path string) {
	for _, entry := range m.findDirectory(path).links {
		entry.file.attributes.ChangeTime = m.advanceTime()
	}
}

// Wipe durably deletes every file in the directory at path.
func (m *Memory) Wipe(path string) { m.RollBack(path, Image{}) }

// Image is a copy of a directory, with the attributes of its files.
type Image struct {
	links linkTable
	label string
}

func (t linkTable) cloneFiles() linkTable {
	clone := make(linkTable, len(t))
	for index, entry := range t {
		clone[index] = link{entry.name, &memoryFile{data: bytes.Clone(entry.file.data), attributes: entry.file.attributes}}
	}
	return clone
}

// CaptureImage copies the visible contents of the directory at path.
func (m *Memory) CaptureImage(path string) Image {
	directory := m.findDirectory(path)
	return Image{directory.links.cloneFiles(), directory.label}
}

// RollBack restores image at block level: inode numbers and all timestamps return too.
func (m *Memory) RollBack(path string, image Image) {
	directory := m.findDirectory(path)
	directory.links, directory.label = image.links.cloneFiles(), image.label
	directory.syncAll()
}

// CopyOptions describes a program that copies files.
type CopyOptions struct {
	// IsInPlace overwrites existing files, which keep their inodes, and leaves the other files.
	// Otherwise the directory is emptied first.
	IsInPlace bool
	// PreservesTimes restores the modification times and the label, as cp -a does.
	PreservesTimes bool
	// SkipsEqualFiles leaves the files whose contents are unchanged, as rsync --checksum does.
	SkipsEqualFiles bool
}

// RestoreCopy restores image file by file.
func (m *Memory) RestoreCopy(path string, image Image, options CopyOptions) {
	if !options.IsInPlace {
		m.Wipe(path)
	}
	directory := m.findDirectory(path)
	if options.PreservesTimes {
		directory.label = image.label
	}
	for _, source := range image.links {
		file, err := directory.links.findFile("open", source.name)
		if err != nil {
			file = m.createFile()
			directory.recordChange(link{source.name, file})
		} else if options.SkipsEqualFiles && bytes.Equal(file.data, source.file.data) {
			continue
		}
		file.data = bytes.Clone(source.file.data)
		file.markModified(m.advanceTime())
		if options.PreservesTimes {
			file.attributes.ModifyTime = source.file.attributes.ModifyTime
		}
	}
	directory.syncAll()
}
