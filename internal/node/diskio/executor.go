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
	loop      *eventloop.Loop
	aio       *aioContext
	writes    [maxWriteCount]pendingWrite
	submitter *submitter
	// handoffCount orders the accesses of the loop and of runSubmitter, because Go's memory model does not cover the kernel.
	handoffCount atomic.Uint64
	// submitWrite is submitter.submitLateRequest, except in tests.
	submitWrite func(slot int) unix.Errno
	// writeGroup counts runSubmitter and the durable writes that run on goroutines.
	writeGroup sync.WaitGroup

	// BeforeRun is called on the loop by Run, and may call Run.
	BeforeRun func()
	// BeforeWrite is called, on any goroutine, just before the kernel starts a log write and sets the timestamps of
	// its file. An injected fault or a frozen file system delays a write before that call, and a slow disk after it.
	BeforeWrite func()
	// GetWriteDeadline is called on the loop. It returns the Unix time in nanoseconds until which the write may start without BeforeWrite.
	GetWriteDeadline func() int64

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

// NewExecutor returns an Executor whose completions run on loop.
func NewExecutor(loop *eventloop.Loop) (*Executor, error) {
	aio, err := newAIOContext()
	if err != nil {
		return nil, err
	}
	submitter, err := newSubmitter(aio.id)
	if err != nil {
		return nil, errors.Join(err, aio.close())
	}
	e := &Executor{
		loop: loop, aio: aio, submitter: submitter, submitWrite: submitter.submitLateRequest,
		BeforeRun: func() {}, BeforeWrite: func() {}, GetWriteDeadline: func() int64 { return 0 },
	}
	if err := loop.WatchReadable(aio.eventFD, e.finishWrites); err != nil {
		return nil, errors.Join(err, e.Close())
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
	e.BeforeRun()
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
	e.submitter.requests[slot] = request{e.aio.newWriteBlock(write.file.GetDescriptor(), data, offset, slot), e.GetWriteDeadline()}
	e.handoffCount.Add(1)
	e.submitter.requestSlot(slot)
}

// runSubmitter handles the writes that are late, or that the kernel refuses.
func (e *Executor) runSubmitter() {
	for {
		slot, errno := e.submitter.submitRequests()
		if slot == stopSlot {
			return
		}
		e.handoffCount.Load()
		write := e.writes[slot]
		if errno == 0 {
			e.BeforeWrite()
			e.handoffCount.Add(1)
			errno = e.submitWrite(slot)
		}
		if errno == 0 {
			continue
		}
		// XFS declines most writes. Repeating them here saves an iteration of the loop.
		err := write.file.WrapError("write", errno)
		if isDeclined(errno) {
			err = write.file.WriteDurably(write.data, write.offset)
		}
		e.postSlotResult(slot, err)
	}
}

func (e *Executor) postSlotResult(slot int, err error) {
	e.loop.Post(func() { e.releaseSlot(slot).done(err) })
}

func (e *Executor) releaseSlot(slot int) pendingWrite {
	write := e.writes[slot]
	e.writes[slot] = pendingWrite{}
	return write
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
		e.handoffCount.Load()
		write := e.releaseSlot(int(event.tag))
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
	e.submitter.requestSlot(stopSlot)
	e.writeGroup.Wait()
	return errors.Join(e.aio.close(), unix.Close(e.submitter.requestFD))
}
