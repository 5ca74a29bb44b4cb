package simkernel

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syscallDuration is the true time that each system call takes. All machines share that one CPU.
const syscallDuration = 50 * time.Nanosecond

// call holds the arguments of a system call. Its addresses are valid in this address space.
type call struct {
	trap      uintptr
	arguments [6]uintptr
}

// HandleSyscall runs on the calling goroutine, and may park it.
func (p *Process) HandleSyscall(trap, a0, a1, a2, a3, a4, a5 uintptr) (uintptr, syscall.Errno) {
	p.checkInterruption(trap)
	*monotonicTime += int64(syscallDuration)
	result, errno := p.handleDescriptorCall(&call{trap, [6]uintptr{a0, a1, a2, a3, a4, a5}})
	k, hashedResult := p.kernel, uint64(result)
	if trap == unix.SYS_MMAP || trap == unix.SYS_MREMAP {
		hashedResult = 0 // The real kernel chooses the address.
	}
	const fnvPrime = 1099511628211
	k.SyscallCount++
	k.Fingerprint = (k.Fingerprint ^ uint64(trap)<<48 ^ hashedResult<<32 ^ uint64(GetTime())) * fnvPrime
	return result, errno
}

func getPointer[T any](address uintptr) *T { return *(**T)(unsafe.Pointer(&address)) }

func getSlice[T any](address, length uintptr) []T {
	return unsafe.Slice(getPointer[T](address), length)
}

func getBytes(address, length uintptr) []byte { return getSlice[byte](address, length) }

func getString(address uintptr) string { return unix.BytePtrToString(getPointer[byte](address)) }

func convertSize(size int, errno syscall.Errno) (uintptr, syscall.Errno) { return uintptr(size), errno }

// handleDescriptorCall is the first of a chain of handlers, each of which passes on the calls that it does not know.
func (p *Process) handleDescriptorCall(c *call) (uintptr, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_READ, unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_CLOSE, unix.SYS_FCNTL, unix.SYS_IOCTL:
	default:
		return p.handleEventCall(c)
	}
	f := p.getFile(a[0])
	if f == nil {
		return 0, unix.EBADF
	}
	switch c.trap {
	case unix.SYS_READ:
		return convertSize(f.retryWhileBlocked(0, func() (int, syscall.Errno) { return f.object.readBytes(getBytes(a[1], a[2])) }))
	case unix.SYS_WRITE:
		size, errno := f.writeBytes(getBytes(a[1], a[2]))
		if a[0] == 1 || a[0] == 2 {
			if errno == unix.EPIPE { // Package os would raise a real SIGPIPE.
				size, errno = int(a[2]), 0
			}
			p.kernel.options.OnOutput(p, getBytes(a[1], uintptr(size)))
		}
		return uintptr(size), errno
	case unix.SYS_WRITEV:
		return convertSize(f.writeBytes(joinVectors(getSlice[unix.Iovec](a[1], a[2]))))
	case unix.SYS_CLOSE:
		p.closeDescriptor(a[0])
		return 0, 0
	case unix.SYS_FCNTL:
		return p.controlDescriptor(a[0], a[1], a[2])
	}
	if s, isSocket := f.object.(*socket); isSocket {
		return 0, s.getQueueSize(a[1], getPointer[int32](a[2]))
	}
	return 0, unix.ENOTTY
}

func joinVectors(vectors []unix.Iovec) (data []byte) {
	if len(vectors) == 1 {
		return unsafe.Slice(vectors[0].Base, vectors[0].Len)
	}
	for _, vector := range vectors {
		data = append(data, unsafe.Slice(vector.Base, vector.Len)...)
	}
	return data
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }
