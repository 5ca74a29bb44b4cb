package simkernel

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// aioContext supports durable writes that signal an eventfd.
type aioContext struct {
	pendingCount int
	completions  []aioCompletion
	drainQueue   waitQueue
}

// aioRequest is struct iocb.
type aioRequest struct {
	tag           uint64
	_             [3]uint32
	fd            uint32
	address, size uintptr
	offset        int64
	_             [3]uint32
	eventFD       uint32
}

// aioCompletion is struct io_event.
type aioCompletion struct{ tag, _, result, _ uint64 }

func (p *Process) submitWrite(context *aioContext, request aioRequest) syscall.Errno {
	o, isFile := getObject[*openInode](p, uintptr(request.fd))
	signal, isCounter := getObject[*counter](p, uintptr(request.eventFD))
	if !isFile || !isCounter {
		return unix.EBADF
	}
	o.writeData(getBytes(request.address, request.size), request.offset)
	context.pendingCount++
	p.kernel.ScheduleTask(p.Machine.drawSyncDuration(), func() {
		if p.hasExited {
			return
		}
		o.syncRange(request.offset, request.offset+int64(request.size))
		context.pendingCount--
		context.completions = append(context.completions, aioCompletion{tag: request.tag, result: uint64(request.size)})
		context.drainQueue.wakeAll()
		signal.addValue(1)
	})
	return 0
}

func (p *Process) handleAIOCall(c *call) (uintptr, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_IO_SETUP:
		p.aioContexts = append(p.aioContexts, &aioContext{})
		*getPointer[uintptr](a[1]) = uintptr(len(p.aioContexts))
		return 0, 0
	case unix.SYS_IO_SUBMIT:
		return 1, p.submitWrite(p.aioContexts[a[0]-1], **getPointer[*aioRequest](a[2]))
	case unix.SYS_IO_GETEVENTS:
		context := p.aioContexts[a[0]-1]
		count := copy(getSlice[aioCompletion](a[3], a[2]), context.completions)
		context.completions = slices.Delete(context.completions, 0, count)
		return uintptr(count), 0
	case unix.SYS_IO_DESTROY:
		for context := p.aioContexts[a[0]-1]; context.pendingCount > 0; {
			context.drainQueue.waitForWake()
		}
		return 0, 0
	}
	return p.handleProcessCall(c)
}
