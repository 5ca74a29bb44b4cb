package shm

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadIDMask is FUTEX_TID_MASK. The kernel clears these bits of a robust futex when its thread exits.
const threadIDMask = 0x3fffffff

// ownerPage holds a robust futex, and the list of set_robust_list(2) whose only entry it is.
type ownerPage struct {
	futex atomic.Uint32
	entry uintptr
	head  struct {
		first       uintptr
		futexOffset int
		pending     uintptr
	}
}

func getOwnerPage(s *Segment) *ownerPage { return (*ownerPage)(unsafe.Pointer(&s.Data[0])) }

// Owner shows other processes that this one lives. An exiting thread releases its robust futexes before its reference
// to the file table. So every OwnerView reports a kill before any file lock of the process is released.
type Owner struct {
	segment           *Segment
	release, released chan struct{}
}

// StartOwner occupies one sleeping thread until Close.
func StartOwner() (*Owner, error) {
	segment, err := CreateSegment("leasekv-owner", int(unsafe.Sizeof(ownerPage{})))
	if err != nil {
		return nil, err
	}
	o := &Owner{segment, make(chan struct{}), make(chan struct{})}
	result := make(chan unix.Errno)
	go o.holdFutex(result)
	if errno := <-result; errno != 0 {
		o.Close()
		return nil, os.NewSyscallError("set_robust_list", errno)
	}
	return o, nil
}

func (o *Owner) holdFutex(result chan<- unix.Errno) {
	// The thread stays locked, so it ends with this goroutine.
	runtime.LockOSThread()
	page := getOwnerPage(o.segment)
	head := uintptr(unsafe.Pointer(&page.head))
	page.entry, page.head.first, page.head.futexOffset = head, uintptr(unsafe.Pointer(&page.entry)), -int(unsafe.Offsetof(page.entry))
	page.futex.Store(uint32(unix.Gettid()))
	_, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, head, unsafe.Sizeof(page.head), 0)
	result <- errno
	<-o.release
	page.futex.Store(0)
	_, _, _ = unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, 0, unsafe.Sizeof(page.head), 0)
	close(o.released)
}

// GetFile returns the argument of OpenOwnerView.
func (o *Owner) GetFile() *os.File { return o.segment.File }

// Close makes every OwnerView report the end of the process. It must precede the release of the locks that it stands for.
func (o *Owner) Close() {
	close(o.release)
	<-o.released
	o.segment.Close()
}

// OwnerView observes the Owner of another process. It is safe for concurrent use, and the garbage collector unmaps it.
type OwnerView struct{ page *ownerPage }

// OpenOwnerView maps the result of Owner.GetFile.
func OpenOwnerView(file *os.File) (*OwnerView, error) {
	segment, err := MapSegment(file, false)
	if err != nil {
		return nil, err
	}
	if size, expected := len(segment.Data), int(unsafe.Sizeof(ownerPage{})); size != expected {
		segment.Close()
		return nil, fmt.Errorf("the owner segment has %d bytes, expected %d", size, expected)
	}
	view := &OwnerView{getOwnerPage(segment)}
	runtime.AddCleanup(view, (*Segment).Close, segment)
	return view, nil
}

// IsAlive is one atomic load. If it returns true, the owner still held its file locks at that instant.
func (v *OwnerView) IsAlive() bool {
	isAlive := v.page.futex.Load()&threadIDMask != 0
	runtime.KeepAlive(v)
	return isAlive
}
