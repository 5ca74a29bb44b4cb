package eventloop

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file is a prototype for a measurement (journal/io-uring.md), which LEASEKV_IO_URING=1 turns
// on. Plain client connections use multishot receives and queued sends, so an iteration makes one
// system call. It has no back pressure, never reuses a connection's slot, and panics on errors.

const (
	ringEntryCount  = 4096
	ringBufferCount = 1024
	ringBufferSize  = 8 << 10

	// From linux/io_uring.h.
	setupFlags                       = 1<<7 | 1<<12 | 1<<13 // SUBMIT_ALL, SINGLE_ISSUER, DEFER_TASKRUN
	opPoll, opSend, opReceive        = 6, 26, 27
	enterFlags                       = 1 | 8 // GETEVENTS, EXT_ARG
	registerBufferRing               = 22
	flagBufferSelect                 = 1 << 5
	receiveMultishot                 = 2
	completionBuffer, completionMore = 1, 2
	submissionsOffset                = 0x10000000
)

type submission struct {
	opcode, flags   uint8
	priority        uint16
	fd              int32
	offset, address uint64
	size, opFlags   uint32
	tag             uint64
	_               [3]uint64
}

type ringCompletion struct {
	tag    uint64
	result int32
	flags  uint32
}

type providedBuffer struct {
	address  uint64
	size     uint32
	id, tail uint16
}

type ringConn struct {
	conn    *Conn
	sending []byte
}

type ring struct {
	fd                                             uintptr
	submissionTail, completionHead, completionTail *uint32
	submissions                                    []submission
	completions                                    []ringCompletion
	provided                                       []providedBuffer
	buffers                                        []byte
	providedCount                                  uint16
	queuedCount, sendCount                         uintptr
	isPolling                                      bool
	conns                                          []ringConn
	timeout                                        unix.Timespec
	argument                                       [3]uint64
}

func mapMemory(fd int, offset int64, size, flags int) unsafe.Pointer {
	memory, err := unix.Mmap(fd, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		panic(err)
	}
	return unsafe.Pointer(&memory[0])
}

func checkErrno(_, _ uintptr, errno unix.Errno) {
	if errno != 0 && errno != unix.ETIME && errno != unix.EINTR {
		panic(fmt.Sprintf("io_uring: %v", errno))
	}
}

func newRing() *ring {
	runtime.LockOSThread()
	parameters := [30]uint32{2: setupFlags}
	fd, _, errno := unix.RawSyscall(unix.SYS_IO_URING_SETUP, ringEntryCount, uintptr(unsafe.Pointer(&parameters)), 0)
	checkErrno(0, 0, errno)
	submissionOffsets, completionOffsets := parameters[10:20], parameters[20:30]
	rings := mapMemory(int(fd), 0, int(submissionOffsets[6])+4*ringEntryCount, unix.MAP_SHARED)
	getField := func(offset uint32) *uint32 { return (*uint32)(unsafe.Add(rings, offset)) }
	const anonymous = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_POPULATE
	r := &ring{
		fd: fd, submissionTail: getField(submissionOffsets[1]), completionHead: getField(completionOffsets[0]), completionTail: getField(completionOffsets[1]),
		submissions: unsafe.Slice((*submission)(mapMemory(int(fd), submissionsOffset, 64*ringEntryCount, unix.MAP_SHARED)), ringEntryCount),
		completions: unsafe.Slice((*ringCompletion)(unsafe.Add(rings, completionOffsets[5])), parameters[1]),
		provided:    unsafe.Slice((*providedBuffer)(mapMemory(-1, 0, 16*ringBufferCount, anonymous)), ringBufferCount),
		buffers:     unsafe.Slice((*byte)(mapMemory(-1, 0, ringBufferCount*ringBufferSize, anonymous)), ringBufferCount*ringBufferSize),
		conns:       make([]ringConn, 1),
	}
	for index := range uint32(ringEntryCount) {
		*getField(submissionOffsets[6] + 4*index) = index
	}
	registration := [5]uint64{uint64(uintptr(unsafe.Pointer(&r.provided[0]))), ringBufferCount}
	checkErrno(unix.RawSyscall6(unix.SYS_IO_URING_REGISTER, fd, registerBufferRing, uintptr(unsafe.Pointer(&registration)), 1, 0, 0))
	for id := range uint16(ringBufferCount) {
		r.provideBuffer(id)
	}
	return r
}

func (r *ring) provideBuffer(id uint16) {
	entry := &r.provided[r.providedCount%ringBufferCount]
	entry.address, entry.size, entry.id = uint64(uintptr(unsafe.Pointer(&r.buffers[int(id)*ringBufferSize]))), ringBufferSize, id
	r.providedCount++
	r.provided[0].tail = r.providedCount
}

func (r *ring) queueSubmission(entry submission) {
	r.submissions[*r.submissionTail%ringEntryCount] = entry
	atomic.AddUint32(r.submissionTail, 1)
	r.queuedCount++
}

var usesRing = os.Getenv("LEASEKV_IO_URING") != ""

func (l *Loop) moveToRing(c *Conn) {
	if !usesRing || c.priority != PriorityClient || c.tls != nil {
		return
	}
	if l.ring == nil {
		l.ring = newRing()
	}
	_ = l.poller.control(unix.EPOLL_CTL_DEL, c.fd, 0)
	c.ringID, l.ring.conns = len(l.ring.conns), append(l.ring.conns, ringConn{conn: c})
	l.ring.queueReceive(c)
}

func (r *ring) queueReceive(c *Conn) {
	r.queueSubmission(submission{opcode: opReceive, flags: flagBufferSelect, priority: receiveMultishot, fd: int32(c.fd), tag: uint64(2 * c.ringID)})
}

func (r *ring) queueSend(c *Conn) {
	state := &r.conns[c.ringID]
	if len(state.sending) > 0 || len(c.Output) == 0 {
		return
	}
	state.sending, c.Output = c.Output, state.sending
	r.queueSubmission(submission{
		opcode: opSend, fd: int32(c.fd), address: uint64(uintptr(unsafe.Pointer(&state.sending[0]))), size: uint32(len(state.sending)),
		opFlags: unix.MSG_NOSIGNAL | unix.MSG_WAITALL, tag: uint64(2*c.ringID + 1),
	})
	r.sendCount++
}

// waitForEvents submits the sends and waits in one call. The epoll set is one more source of the ring.
func (l *Loop) waitForEvents(now, deadline time.Duration) (int, error) {
	r := l.ring
	if r == nil {
		return l.poller.wait(l.events[:], now, deadline)
	}
	if err := l.poller.updateMode(now); err != nil {
		return 0, err
	}
	if err := l.poller.setBusy(true); err != nil {
		return 0, err
	}
	if !r.isPolling {
		r.isPolling = true
		r.queueSubmission(submission{opcode: opPoll, fd: int32(l.poller.epollFD), opFlags: unix.POLLIN})
	}
	r.timeout = unix.NsecToTimespec(int64(min(max(deadline-now, 0), maxBlockDuration)))
	r.argument[2] = uint64(uintptr(unsafe.Pointer(&r.timeout)))
	// A send completes inside the call, and must not end the wait.
	checkErrno(unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.fd, r.queuedCount, r.sendCount+1, enterFlags, uintptr(unsafe.Pointer(&r.argument)), unsafe.Sizeof(r.argument)))
	r.queuedCount, r.sendCount = 0, 0
	for index := *r.completionHead; index != atomic.LoadUint32(r.completionTail); index++ {
		if r.completions[index%uint32(len(r.completions))].tag == 0 {
			return waitEpoll(l.poller.epollFD, l.events[:], 0)
		}
	}
	return 0, nil
}

func (r *ring) deliverCompletions() {
	for ; *r.completionHead != atomic.LoadUint32(r.completionTail); atomic.AddUint32(r.completionHead, 1) {
		completion := r.completions[*r.completionHead%uint32(len(r.completions))]
		switch state := &r.conns[completion.tag/2]; {
		case completion.tag == 0:
			r.isPolling = false
		case completion.tag%2 == 1:
			if state.sending = state.sending[:0]; len(state.conn.Output) > 0 {
				state.conn.MarkDirty()
			}
		default:
			r.deliverInput(state.conn, completion)
		}
	}
}

func (r *ring) deliverInput(c *Conn, completion ringCompletion) {
	if completion.flags&completionBuffer != 0 {
		id := uint16(completion.flags >> 16)
		if input := r.buffers[int(id)*ringBufferSize:][:max(completion.result, 0)]; c.isPaused {
			c.keptInput = append(c.keptInput, input...)
		} else if c.state == stateOpen {
			c.acceptInput(input)
		}
		r.provideBuffer(id)
	}
	switch {
	case completion.flags&completionMore != 0 || c.state == stateClosed:
	case completion.result > 0 || completion.result == -int32(unix.ENOBUFS):
		r.queueReceive(c)
	default:
		c.Close()
	}
}
