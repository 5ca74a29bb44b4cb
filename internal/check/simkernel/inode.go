package simkernel

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	pageSize = 4096
	// sectorSize is the unit that a power loss keeps or loses.
	sectorSize = 512
)

type page [pageSize]byte

var zeroPage page

// inode is a regular file, a directory or a symbolic link.
type inode struct {
	disk      *fileSystem
	number    uint64
	mode      uint32
	linkCount int
	openCount int
	// The times are in Unix nanoseconds.
	birthTime, modifyTime, changeTime int64
	attributes                        map[string][]byte
	// locks holds the LOCK_SH or LOCK_EX of each open file that has one.
	locks     map[*openInode]uintptr
	lockQueue waitQueue

	entries map[string]*inode
	parent  *inode
	target  string

	// pages lacks most pages that hold only zeros.
	pages            map[int64]*page
	size, syncedSize int64
	// syncedPages holds the durable content of each page that has an unsynced write. nil stands for zeros.
	syncedPages map[int64]*page
	isNull      bool
	// isAnonymous marks a memfd, whose content is only in memoryFile.
	isAnonymous bool
	memoryFile  uintptr
}

func (n *inode) isDirectory() bool { return n.mode&unix.S_IFMT == unix.S_IFDIR }

func (n *inode) updateTimes() {
	n.modifyTime = n.disk.machine.readWallClock()
	n.changeTime = n.modifyTime
}

func (n *inode) readData(buffer []byte, offset int64) int {
	buffer = buffer[:max(0, min(int64(len(buffer)), n.size-offset))]
	for rest := buffer; len(rest) > 0; {
		source := n.pages[offset/pageSize]
		if source == nil {
			source = &zeroPage
		}
		size := copy(rest, source[offset%pageSize:])
		rest, offset = rest[size:], offset+int64(size)
	}
	return len(buffer)
}

func (n *inode) writeData(data []byte, offset int64) {
	if n.isNull || len(data) == 0 {
		return
	}
	n.size = max(n.size, offset+int64(len(data)))
	n.updateTimes()
	n.disk.markDirty(n)
	for len(data) > 0 {
		index, size := offset/pageSize, min(int64(len(data)), pageSize-offset%pageSize)
		if n.pages[index] != nil || !bytes.Equal(data[:size], zeroPage[:size]) {
			copy(n.preparePage(index)[offset%pageSize:], data[:size])
		}
		data, offset = data[size:], offset+size
	}
}

// preparePage returns a page that may be changed, after it has saved the durable content.
func (n *inode) preparePage(index int64) *page {
	current := n.pages[index]
	if _, isSaved := n.syncedPages[index]; !isSaved && n.memoryFile == 0 {
		n.syncedPages[index] = current
	} else if current != nil {
		return current
	}
	next := n.disk.allocatePage()
	if n.pages[index] = next; current != nil {
		*next = *current
	} else {
		*next = zeroPage
	}
	return next
}

func (n *inode) truncateData(size int64) {
	for index := range n.pages {
		if (index+1)*pageSize > size {
			clear(n.preparePage(index)[max(0, size-index*pageSize):])
		}
	}
	n.size = size
	n.updateTimes()
	n.disk.markDirty(n)
}

// syncRange makes the pages from offset to end durable.
func (n *inode) syncRange(offset, end int64) {
	for index, synced := range n.syncedPages {
		if index >= offset/pageSize && index*pageSize < end {
			n.disk.freePage(synced)
			delete(n.syncedPages, index)
		}
	}
	n.syncedSize = min(max(n.syncedSize, end), n.size)
}

// loseWrites keeps each unsynced sector with keepProbability.
func (n *inode) loseWrites(random *rand.Rand, keepProbability float64) {
	for _, index := range slices.Sorted(maps.Keys(n.syncedPages)) {
		synced := n.syncedPages[index]
		if synced == nil {
			synced = &zeroPage
		}
		for offset := 0; offset < pageSize; offset += sectorSize {
			if random.Float64() >= keepProbability {
				copy(n.pages[index][offset:offset+sectorSize], synced[offset:])
			}
		}
	}
	if random.Float64() >= keepProbability && n.size != n.syncedSize {
		n.truncateData(n.syncedSize)
	}
}

// openInode is an open regular file or directory.
type openInode struct {
	notifier
	*inode
	flags  uintptr
	offset int64
	// unlistedNames is nil before the first getdents64.
	unlistedNames []string
}

func (n *inode) openFile(flags uintptr) *openInode {
	n.openCount++
	return &openInode{inode: n, flags: flags}
}

func (*openInode) getEvents() uint32 { return unix.EPOLLIN | unix.EPOLLOUT }

func (o *openInode) readBytes(buffer []byte) (int, syscall.Errno) {
	if o.isDirectory() {
		return 0, unix.EISDIR
	}
	size := o.readData(buffer, o.offset)
	o.offset += int64(size)
	return size, 0
}

func (o *openInode) writeBytes(data []byte) (int, syscall.Errno) {
	if o.flags&unix.O_APPEND != 0 {
		o.offset = o.size
	}
	size, errno := o.writeAt(data, o.offset, false)
	o.offset += int64(size)
	return size, errno
}

func (o *openInode) writeAt(data []byte, offset int64, isDurable bool) (int, syscall.Errno) {
	if o.lacksSpace(offset + int64(len(data))) {
		return 0, unix.ENOSPC
	}
	if o.writeData(data, offset); len(data) > 0 && (isDurable || o.flags&unix.O_DSYNC != 0) {
		o.disk.waitForSync()
		o.syncRange(offset, offset+int64(len(data)))
	}
	return len(data), 0
}

func (n *inode) lacksSpace(size int64) bool {
	return n.disk.machine.IsDiskFull && size > n.size && !n.isNull && n.parent.parent != n.disk.createDirectories("/dev/shm")
}

func (o *openInode) closeObject() {
	_ = o.lockFile(unix.LOCK_UN)
	if o.openCount--; o.openCount == 0 && o.isAnonymous && o.memoryFile != 0 {
		requireRealCall(unix.SYS_CLOSE, o.memoryFile)
	}
}

func (o *openInode) lockFile(operation uintptr) syscall.Errno {
	delete(o.locks, o)
	o.lockQueue.wakeAll()
	kind := operation &^ unix.LOCK_NB
	if kind == unix.LOCK_UN {
		return 0
	}
	for slices.ContainsFunc(slices.Collect(maps.Values(o.locks)), func(held uintptr) bool { return held == unix.LOCK_EX || kind == unix.LOCK_EX }) {
		if operation&unix.LOCK_NB != 0 {
			return unix.EWOULDBLOCK
		}
		o.lockQueue.waitForWake()
	}
	if o.locks == nil {
		o.locks = map[*openInode]uintptr{}
	}
	o.locks[o] = kind
	return 0
}
