// Package diskio implements storage.Executor for a real disk and an event loop, and injects
// disk faults.
package diskio

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// maxSubmitSize bounds a write that is submitted with AIO, because io_submit pins every page.
const maxSubmitSize = 128 << 10

// Executor runs disk work away from an event loop. Call its methods on the loop, or while the loop
// is not running.
type Executor struct {
	loop   *eventloop.Loop
	aio    *aioContext
	writes [maxWriteCount]pendingWrite
	// submissions passes writes to runSubmitter. It has space for every slot.
	submissions chan submission
	// submissionCount orders BeforeWrite before the completion, because Go's memory model does not cover the kernel.
	submissionCount atomic.Uint64
	// submitWrite is aio.submitWrite, except in tests.
	submitWrite func(descriptor uintptr, data []byte, offset int64, tag int) unix.Errno
	// writeGroup counts runSubmitter and the durable writes that run on goroutines.
	writeGroup sync.WaitGroup

	// BeforeWrite is called, on any goroutine, just before the kernel starts a log write and sets the timestamps of
	// its file. An injected fault or a frozen file system delays a write before that call, and a slow disk after it.
	BeforeWrite func()

	faults Faults
	// stalledOperations restart the operations that Faults.IsStalled holds, oldest first.
	stalledOperations []func()
	faultCount        uint64
}

// pendingWrite holds the arguments of WriteDurably. done is nil in a free slot of the AIO context.
type pendingWrite struct {
	file   vfs.OSFile
	data   []byte
	offset int64
	done   func(error)
}

type submission struct {
	write      pendingWrite
	descriptor uintptr
	slot       int
}

// NewExecutor returns an Executor whose completions run on loop.
func NewExecutor(loop *eventloop.Loop) (*Executor, error) {
	aio, err := newAIOContext()
	if err != nil {
		return nil, err
	}
	e := &Executor{loop: loop, aio: aio, submissions: make(chan submission, maxWriteCount), submitWrite: aio.submitWrite, BeforeWrite: func() {}}
	if err := loop.WatchReadable(aio.eventFD, e.finishWrites); err != nil {
		return nil, errors.Join(err, aio.close())
	}
	e.writeGroup.Go(e.runSubmitter)
	return e, nil
}

// Run calls work on a new goroutine, and then done on the loop.
func (e *Executor) Run(work func() error, done func(error)) {
	if e.faults.IsStalled {
		e.stallOperation(func() { e.Run(work, done) })
		return
	}
	delay := e.faults.Delay
	go func() {
		time.Sleep(delay)
		e.postResult(done, work())
	}()
}

func (e *Executor) postResult(done func(error), err error) { e.loop.Post(func() { done(err) }) }

// WriteDurably writes data with the semantics of O_DSYNC, and then calls done on the loop. file must
// come from vfs.OS. A small write into existing blocks keeps no thread waiting for the disk
// (journal/log-write-submission.md).
func (e *Executor) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	write := pendingWrite{file.(vfs.OSFile), data, offset, done}
	if e.faults != (Faults{}) {
		e.writeWithFaults(write)
		return
	}
	slot := slices.IndexFunc(e.writes[:], func(write pendingWrite) bool { return write.done == nil })
	if slot < 0 || len(data) > maxSubmitSize {
		e.writeOnGoroutine(write)
		return
	}
	e.writes[slot] = write
	e.submissions <- submission{write, write.file.GetDescriptor(), slot}
}

func (e *Executor) runSubmitter() {
	for next := range e.submissions {
		write, slot := next.write, next.slot
		e.prepareWrite(write)
		e.submissionCount.Add(1)
		if errno := e.submitWrite(next.descriptor, write.data, write.offset, slot); errno != 0 {
			// XFS declines most writes. Repeating them here saves an iteration of the loop.
			err := write.file.WrapError("write", errno)
			if isDeclined(errno) {
				err = write.file.WriteDurably(write.data, write.offset)
			}
			e.loop.Post(func() {
				e.writes[slot] = pendingWrite{}
				write.done(err)
			})
		}
	}
}

func (e *Executor) prepareWrite(write pendingWrite) {
	write.file.WaitUntilThawed()
	e.BeforeWrite()
}

func isDeclined(errno unix.Errno) bool { return errno == unix.EAGAIN || errno == unix.EOPNOTSUPP }

func (e *Executor) writeOnGoroutine(write pendingWrite) {
	e.writeGroup.Go(func() {
		e.prepareWrite(write)
		e.postResult(write.done, write.file.WriteDurably(write.data, write.offset))
	})
}

// handleFailure repeats a write only if the kernel declined to perform it without blocking. Any
// other error is final, because a second sync could succeed although the first one lost data.
func (e *Executor) handleFailure(write pendingWrite, errno unix.Errno) {
	if isDeclined(errno) {
		e.writeOnGoroutine(write)
		return
	}
	e.postResult(write.done, write.file.WrapError("write", errno))
}

func (e *Executor) finishWrites() {
	for _, event := range e.aio.collectCompletions() {
		e.submissionCount.Load()
		write := e.writes[event.tag]
		e.writes[event.tag] = pendingWrite{}
		switch {
		case event.result == int64(len(write.data)):
			write.done(nil)
		case event.result < 0:
			e.handleFailure(write, unix.Errno(-event.result))
		default:
			// The blocking call completes a short write, or names the cause.
			e.writeOnGoroutine(write)
		}
	}
}

// Close waits for the durable writes in flight, without calling their done functions. Call it once,
// after the loop has stopped and before the files are closed.
func (e *Executor) Close() error {
	close(e.submissions)
	e.writeGroup.Wait()
	return e.aio.close()
}
