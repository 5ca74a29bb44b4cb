package diskio

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// NewBlockingExecutor returns an Executor whose WriteDurably waits for the disk on the loop, for a process that has
// one write in flight and nothing else to do meanwhile. Unlike AIO, it does not delay the exit of a killed process.
func NewBlockingExecutor(loop *eventloop.Loop) *Executor {
	e := &Executor{loop: loop}
	e.blockingTimer = e.loop.NewTimer(func() {
		write := e.blockingWrite
		e.blockingWrite = pendingWrite{}
		e.finishWrite(write, e.blockingResult)
	})
	return e
}

// writeOnLoop uses a raw system call, because an ordinary one hands the processor to another thread.
func (e *Executor) writeOnLoop(write pendingWrite) {
	vector := unix.Iovec{Base: unsafe.SliceData(write.data)}
	vector.SetLen(len(write.data))
	size, _, errno := unix.RawSyscall6(unix.SYS_PWRITEV2, write.file.GetDescriptor(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(write.offset), 0, unix.RWF_DSYNC)
	if e.blockingWrite, e.blockingResult = write, int64(size); errno != 0 {
		e.blockingResult = -int64(errno)
	}
	e.blockingTimer.Reset(0)
}
