// Package diskio implements storage.Executor for a real disk and an event loop, and injects
// disk faults.
package diskio

import (
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/vfs"
)

// maxSubmitSize bounds a write that is submitted on the loop, because io_submit pins every page.
const maxSubmitSize = 128 << 10

// Executor runs disk work away from an event loop. Call its methods on the loop, or while the loop
// is not running.
type Executor struct {
	loop   *eventloop.Loop
	aio    *aioContext
	writes [maxWriteCount]pendingWrite
	// writeGroup counts the durable writes that run on goroutines.
	writeGroup sync.WaitGroup

	faults Faults
	// stalledOperations restart the operations that Faults.IsStalled holds, oldest first.
	stalledOperations []func()
	faultCount        uint64
}

// pendingWrite is a write in the AIO context. done is nil in a free slot.
type pendingWrite struct {
	file vfs.OSFile
	data []byte
	done func(error)
}

// NewExecutor returns an Executor whose completions run on loop.
func NewExecutor(loop *eventloop.Loop) (*Executor, error) {
	aio, err := newAIOContext()
	if err != nil {
		return nil, err
	}
	e := &Executor{loop: loop, aio: aio}
	if err := loop.WatchReadable(aio.eventFD, e.finishWrites); err != nil {
		return nil, errors.Join(err, aio.close())
	}
	return e, nil
}

// Run calls work on a new goroutine, and then done on the loop.
func (e *Executor) Run(work func() error, done func(error)) {
	if e.faults.IsStalled {
		e.stallOperation(func() { e.Run(work, done) })
		return
	}
	go func() { e.postResult(done, work()) }()
}

func (e *Executor) postResult(done func(error), err error) { e.loop.Post(func() { done(err) }) }

// WriteDurably writes data with the semantics of O_DSYNC, and then calls done on the loop. file must
// come from vfs.OS, and its blocks must already be written: the kernel allocates synchronously.
func (e *Executor) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	osFile := file.(vfs.OSFile)
	if e.faults != (Faults{}) {
		e.writeWithFaults(osFile, data, offset, done)
		return
	}
	slot := slices.IndexFunc(e.writes[:], func(write pendingWrite) bool { return write.done == nil })
	if slot < 0 || len(data) > maxSubmitSize {
		e.writeGroup.Go(func() { e.postResult(done, file.WriteDurably(data, offset)) })
		return
	}
	if err := e.aio.submitWrite(osFile.GetDescriptor(), data, offset, slot); err != nil {
		e.postResult(done, osFile.WrapError("io_submit", err))
		return
	}
	e.writes[slot] = pendingWrite{osFile, data, done}
}

func (e *Executor) finishWrites() {
	for _, event := range e.aio.collectCompletions() {
		write := e.writes[event.tag]
		e.writes[event.tag] = pendingWrite{}
		var err error
		if event.result < 0 {
			err = unix.Errno(-event.result)
		} else if event.result != int64(len(write.data)) {
			err = io.ErrShortWrite
		}
		write.done(write.file.WrapError("write", err))
	}
}

// Close waits for the durable writes in flight, without calling their done functions. Call it once,
// after the loop has stopped and before the files are closed.
func (e *Executor) Close() error {
	e.writeGroup.Wait()
	return e.aio.close()
}
