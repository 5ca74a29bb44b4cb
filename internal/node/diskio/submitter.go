package diskio

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/blocking"
)

// io_submit blocks on a frozen file system, and while ext4 writes the inode to its journal, so it cannot run on the
// event loop. Waking a goroutine for it costs several times the call itself, in Go's scheduler and monitor thread.
// The submitter therefore stays, for the runtime, inside one endless system call: it holds no processor, delays no
// garbage collection, and is woken by the kernel alone (journal/log-write-submission.md).

// stopSlot is the request that ends the submitter, after those of all lower slots.
const stopSlot = maxWriteCount

// submitter passes control blocks to the kernel, on the goroutine that calls submitRequests.
type submitter struct {
	contextID uintptr
	// requestFD is a blocking eventfd whose counter has one bit for each requested slot.
	requestFD int
	requests  [maxWriteCount]request
	// pendingSlots holds the bits that were read from requestFD and are not handled yet.
	pendingSlots uint64
}

type request struct {
	block controlBlock
	// deadline is the Unix time in nanoseconds after which submitRequests leaves the write to its caller.
	deadline int64
}

func newSubmitter(contextID uintptr) (*submitter, error) {
	requestFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return &submitter{contextID: contextID, requestFD: requestFD}, nil
}

// requestSlot never blocks. The previous request of slot must have been handled.
func (s *submitter) requestSlot(slot int) {
	bit := uint64(1) << slot
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(s.requestFD), uintptr(unsafe.Pointer(&bit)), unsafe.Sizeof(bit)); errno != 0 {
		panic(fmt.Sprintf("write to eventfd %d: %v", s.requestFD, errno))
	}
}

// submitRequests blocks until a request needs the caller. It returns stopSlot, a slot with the
// error of its submission, or a slot that has missed its deadline and 0.
//
//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func (s *submitter) submitRequests() (slot int, errno unix.Errno) {
	var now unix.Timespec
	blocking.EnterSyscall()
	for errno == 0 {
		if s.pendingSlots == 0 {
			// The read fails only with EINTR.
			_, _, _ = blocking.Syscall6(unix.SYS_READ, uintptr(s.requestFD), uintptr(unsafe.Pointer(&s.pendingSlots)), unsafe.Sizeof(s.pendingSlots), 0, 0, 0)
			continue
		}
		for slot = 0; s.pendingSlots&(1<<uint(slot)) == 0; {
			slot++
		}
		if s.pendingSlots &^= 1 << uint(slot); uint(slot) >= stopSlot {
			break
		}
		next := &s.requests[slot]
		// This is vfs.OSFile.WaitUntilThawed.
		_, _, _ = blocking.Syscall6(unix.SYS_PWRITE64, uintptr(next.block.descriptor), 0, 0, 0, 0, 0)
		_, _, _ = blocking.Syscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_REALTIME, uintptr(unsafe.Pointer(&now)), 0, 0, 0, 0)
		if now.Sec*1e9+now.Nsec > next.deadline {
			break
		}
		blockAddress := uintptr(unsafe.Pointer(&next.block))
		_, _, errno = blocking.Syscall6(unix.SYS_IO_SUBMIT, s.contextID, 1, uintptr(unsafe.Pointer(&blockAddress)), 0, 0, 0)
	}
	blocking.ExitSyscall()
	return slot, errno
}

// submitLateRequest submits the request of slot whatever its deadline, with an ordinary system call.
func (s *submitter) submitLateRequest(slot int) unix.Errno {
	block := &s.requests[slot].block
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, s.contextID, 1, uintptr(unsafe.Pointer(&block)))
	return errno
}
