package shm

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadIDMask is FUTEX_TID_MASK. The kernel clears these bits when their thread exits.
const threadIDMask = 1<<30 - 1

// OwnerMark, in shared memory, shows whether a process is alive. It is a robust futex (set_robust_list(2)),
// which the kernel clears before it closes the files of that process. So whoever acquires a file lock
// of the dead process knows that all others see the mark cleared, although none of them has run.
type OwnerMark struct {
	// The list is shared too, because the OOM reaper can free private memory before the thread exits.
	head struct {
		next             uintptr
		futexOffset      uintptr
		pendingOperation uintptr
	}
	entryNext uintptr
	futex     atomic.Uint32
}

// IsHeld reports whether a process has called Hold, and has neither released the mark nor exited.
func (m *OwnerMark) IsHeld() bool { return m.futex.Load()&threadIDMask != 0 }

// Hold sets the mark, which occupies a sleeping thread. The caller calls release before it unmaps m.
func (m *OwnerMark) Hold() (release func() error, err error) {
	// A killed process cannot read a page back from swap.
	if err := unix.Mlock(unsafe.Slice((*byte)(unsafe.Pointer(m)), unsafe.Sizeof(*m))); err != nil {
		return nil, os.NewSyscallError("mlock", err)
	}
	results, releaseRequest := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		m.head.next, m.entryNext = uintptr(unsafe.Pointer(&m.entryNext)), uintptr(unsafe.Pointer(&m.head))
		m.head.futexOffset, m.head.pendingOperation = unsafe.Offsetof(m.futex)-unsafe.Offsetof(m.entryNext), 0
		if err := m.setRobustList(m.entryNext); err != nil {
			results <- err
			return
		}
		m.futex.Store(uint32(unix.Gettid()))
		results <- nil
		<-releaseRequest
		m.futex.Store(0)
		results <- m.setRobustList(0)
	}()
	if err := <-results; err != nil {
		return nil, err
	}
	return func() error {
		close(releaseRequest)
		return <-results
	}, nil
}

func (m *OwnerMark) setRobustList(address uintptr) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, address, unsafe.Sizeof(m.head), 0); errno != 0 {
		return os.NewSyscallError("set_robust_list", errno)
	}
	return nil
}
