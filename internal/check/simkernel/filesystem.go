package simkernel

import (
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// fileSystem is the disk of a machine. A change of a directory is durable only after a sync of that directory.
type fileSystem struct {
	machine         *Machine
	root            *inode
	lastInodeNumber uint64
	// dirtyInodes may have unsynced writes. It is indexed by the inode number.
	dirtyInodes []*inode
	// unsyncedChanges is in the order of execution.
	unsyncedChanges []directoryChange
	freePages       []*page
}

// directoryChange holds the previous values of the entries that one operation has changed.
type directoryChange []directoryEntry

type directoryEntry struct {
	directory *inode
	name      string
	// inode is nil if the entry is absent.
	inode *inode
}

func (d *fileSystem) newInode(mode uint32) *inode {
	d.lastInodeNumber++
	n := &inode{disk: d, number: d.lastInodeNumber, mode: mode, pages: map[int64]*page{}, syncedPages: map[int64]*page{}}
	n.updateTimes()
	if n.birthTime, n.parent = n.modifyTime, n; n.isDirectory() {
		n.entries = map[string]*inode{}
	}
	return n
}

func (d *fileSystem) allocatePage() *page {
	last := len(d.freePages) - 1
	if last < 0 {
		return new(page)
	}
	free := d.freePages[last]
	d.freePages = d.freePages[:last]
	return free
}

func (d *fileSystem) freePage(p *page) {
	if p != nil {
		d.freePages = append(d.freePages, p)
	}
}

func (d *fileSystem) markDirty(n *inode) {
	if missingCount := int(n.number) + 1 - len(d.dirtyInodes); missingCount > 0 {
		d.dirtyInodes = append(d.dirtyInodes, make([]*inode, missingCount)...)
	}
	d.dirtyInodes[n.number] = n
}

func (d *fileSystem) waitForSync() { d.machine.kernel.sleepFor(d.machine.drawSyncDuration()) }

// storeEntry returns the previous value.
func (e directoryEntry) storeEntry() directoryEntry {
	previous := directoryEntry{e.directory, e.name, e.directory.entries[e.name]}
	if delete(e.directory.entries, e.name); previous.inode != nil {
		previous.inode.linkCount--
	}
	if e.inode != nil {
		e.directory.entries[e.name], e.inode.parent = e.inode, e.directory
		e.inode.linkCount++
	}
	return previous
}

// changeEntries stores entries as one atomic operation.
func (d *fileSystem) changeEntries(entries ...directoryEntry) {
	var change directoryChange
	for _, entry := range entries {
		previous := entry.storeEntry()
		change = append(change, previous)
		entry.directory.updateTimes()
		for _, n := range []*inode{entry.inode, previous.inode} {
			if n != nil {
				n.changeTime = entry.directory.changeTime
			}
		}
	}
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

func (d *fileSystem) syncInode(n *inode) {
	d.waitForSync()
	if n.syncRange(0, math.MaxInt64); n.isDirectory() {
		d.unsyncedChanges = slices.DeleteFunc(d.unsyncedChanges, func(change directoryChange) bool {
			return slices.ContainsFunc(change, func(entry directoryEntry) bool { return entry.directory == n })
		})
	}
}

// restartVolume makes everything durable. With losesWrites it first drops some sectors, and a suffix of the directory changes.
func (d *fileSystem) restartVolume(losesWrites bool) {
	random := d.machine.kernel.random
	if losesWrites {
		for _, change := range slices.Backward(d.unsyncedChanges[random.IntN(len(d.unsyncedChanges)+1):]) {
			for _, entry := range slices.Backward(change) {
				entry.storeEntry()
			}
		}
	}
	for _, n := range d.dirtyInodes {
		if n == nil {
			continue
		}
		if losesWrites {
			n.loseWrites(random, float64(random.IntN(3))/2)
		}
		n.syncRange(0, math.MaxInt64)
	}
	d.dirtyInodes, d.unsyncedChanges = nil, nil
}

// createDirectories returns the directory at an absolute path. What it creates is durable.
func (d *fileSystem) createDirectories(directoryPath string) *inode {
	directory := d.root
	for name := range strings.FieldsFuncSeq(directoryPath, func(character rune) bool { return character == '/' }) {
		if directory.entries[name] == nil {
			directoryEntry{directory, name, d.newInode(unix.S_IFDIR | 0o755)}.storeEntry()
		}
		directory = directory.entries[name]
	}
	return directory
}

// WriteFile durably replaces the file at an absolute path, and creates its directories.
func (m *Machine) WriteFile(filePath string, data []byte, permissions uint32) {
	m.disk.createFile(filePath, data, permissions)
}

// ReadFile returns nil if the file at an absolute path is missing.
func (m *Machine) ReadFile(filePath string) []byte {
	n, errno := m.disk.findInode(m.disk.root, filePath)
	if errno != 0 {
		return nil
	}
	data := make([]byte, n.size)
	n.readData(data, 0)
	return data
}

func (d *fileSystem) createFile(filePath string, data []byte, permissions uint32) *inode {
	n := d.newInode(unix.S_IFREG | permissions)
	n.writeData(data, 0)
	n.syncRange(0, math.MaxInt64)
	directoryEntry{d.createDirectories(path.Dir(filePath)), path.Base(filePath), n}.storeEntry()
	return n
}

// findInode follows no symbolic link, because only /proc has them.
func (d *fileSystem) findInode(directory *inode, filePath string) (*inode, syscall.Errno) {
	if strings.HasPrefix(filePath, "/") {
		directory = d.root
	}
	for name := range strings.SplitSeq(filePath, "/") {
		switch {
		case name == "" || name == ".":
		case !directory.isDirectory():
			return nil, unix.ENOTDIR
		case name == "..":
			directory = directory.parent
		case directory.entries[name] == nil:
			return nil, unix.ENOENT
		default:
			directory = directory.entries[name]
		}
	}
	return directory, 0
}

// findProcessInode returns a new inode for a path below /proc/PID, or nil.
func (p *Process) findProcessInode(filePath string) *inode {
	rest, isInProc := strings.CutPrefix(filePath, "/proc/")
	if !isInProc {
		return nil
	}
	d := &p.Machine.disk
	owner, name, _ := strings.Cut(rest, "/")
	if id, _ := strconv.Atoi(owner); owner != "self" {
		p = p.Machine.findProcess(id)
	}
	n := &inode{disk: d, mode: unix.S_IFREG | 0o444, pages: map[int64]*page{}, syncedPages: map[int64]*page{}}
	switch {
	case p == nil:
		return nil
	case name == "":
		n.mode, n.target = unix.S_IFDIR|0o555, strconv.Itoa(p.ID)
	case name == "exe":
		n, _ = d.findInode(d.root, ProgramPath)
		n.target = ProgramPath
	case name == "stat":
		n.writeData(fmt.Appendf(nil, "%d (leasekv) S %d%s\n", p.ID, p.getParentID(), strings.Repeat(" 0", 48)), 0)
	case strings.HasPrefix(name, "fd/"):
		fd, _ := strconv.Atoi(name[len("fd/"):])
		if o, found := getObject[*openInode](p, uintptr(fd)); found {
			return o.inode
		}
		return nil
	default:
		return nil
	}
	return n
}

// findEntry resolves the arguments of a system call. The inode of the result is nil if only the last name is missing.
// The working directory is the root.
func (p *Process) findEntry(directoryFD, pathAddress uintptr) (entry directoryEntry, errno syscall.Errno) {
	d, filePath := &p.Machine.disk, getString(pathAddress)
	if n := p.findProcessInode(filePath); n != nil {
		return directoryEntry{inode: n}, 0
	}
	start := d.root
	if int32(directoryFD) != unix.AT_FDCWD {
		o, found := getObject[*openInode](p, directoryFD)
		if !found {
			return entry, unix.EBADF
		}
		start = o.inode
	}
	directoryPath, name := path.Split(strings.TrimRight(filePath, "/"))
	if entry.directory, errno = d.findInode(start, directoryPath); errno != 0 {
		return entry, errno
	}
	entry.name = name
	if entry.inode, errno = d.findInode(entry.directory, name); errno == unix.ENOENT {
		errno = 0
	}
	return entry, errno
}

func (p *Process) findExistingEntry(directoryFD, pathAddress uintptr) (directoryEntry, syscall.Errno) {
	entry, errno := p.findEntry(directoryFD, pathAddress)
	if errno == 0 && entry.inode == nil {
		errno = unix.ENOENT
	}
	return entry, errno
}
