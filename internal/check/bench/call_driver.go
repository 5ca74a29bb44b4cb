package bench

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// caller executes requests through a client library.
type caller interface {
	// startCall does not block. It calls c.finishCall once, possibly before it returns.
	startCall(ctx context.Context, c *call)
	// closeCaller ends the pending calls. It is idempotent.
	closeCaller()
}

// callDriver paces one worker's requests and hands them to a caller, whose goroutines report the outcomes.
type callDriver struct {
	caller       caller
	pendingCalls sync.WaitGroup

	mutex     sync.Mutex // guards worker and idleCalls
	worker    *worker
	idleCalls []*call
}

// call is a pending request with its buffers.
type call struct {
	request
	driver   *callDriver
	ctx      context.Context
	name     keyName
	argument []byte // the value of a SET, or the request ID of a debit
	encoder  paymentEncoder
}

func (d *callDriver) runLoad(ctx context.Context) error {
	defer context.AfterFunc(ctx, d.closeConnections)()
	d.issueCalls(ctx)
	d.pendingCalls.Wait()
	return context.Cause(ctx)
}

func (d *callDriver) issueCalls(ctx context.Context) {
	var due []*call
	for load := d.worker.load; ctx.Err() == nil; {
		// Only this goroutine uses the worker's arrival times.
		switch next, now := d.worker.getNextTime(), load.getTime(); {
		case next == never && now >= load.getEndTime():
			return
		case next > now:
			sleepUntil(load, next)
		default:
			due = d.generateCalls(ctx, due[:0], now)
			for _, c := range due {
				c.beginCall()
			}
		}
	}
}

// sleepUntil avoids time.Sleep, which the runtime rounds up to a millisecond when it is otherwise idle.
func sleepUntil(load *Load, wakeTime time.Duration) {
	runtime.Gosched() // the goroutines that the last calls woke wait for this processor
	if duration := min(wakeTime-load.getTime(), maxSleep); duration > 0 {
		timespec := unix.NsecToTimespec(int64(duration))
		_ = unix.Nanosleep(&timespec, nil) // the caller's loop repeats an interrupted sleep
	}
}

func (d *callDriver) closeConnections() { d.caller.closeCaller() }

func (d *callDriver) generateCalls(ctx context.Context, due []*call, now time.Duration) []*call {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var req request
	for count := 0; count < maxIssueCount && d.worker.getNextTime() <= now; count++ {
		if !d.worker.generateRequest(&req, now) {
			continue
		}
		d.worker.recordLag(req.intendedTime, now)
		if len(d.idleCalls) == 0 {
			d.idleCalls = append(d.idleCalls, &call{driver: d, ctx: ctx})
		}
		last := len(d.idleCalls) - 1
		d.idleCalls[last].request = req
		due, d.idleCalls = append(due, d.idleCalls[last]), d.idleCalls[:last]
	}
	d.pendingCalls.Add(len(due))
	return due
}

func (c *call) beginCall() {
	w := c.driver.worker
	w.load.keys.formatName(&c.name, c.key)
	if c.op == opWrite {
		c.argument = w.appendArgument(c.argument[:0], &c.request)
	}
	w.beginAttempt(&c.request)
	c.driver.caller.startCall(c.ctx, c)
}

// finishCall records the error, or else calls complete, which reports whether to send a duplicate.
func (c *call) finishCall(err error, complete func(w *worker, now time.Duration) (mustRepeat bool)) {
	d, now, mustRepeat := c.driver, c.driver.worker.load.getTime(), false
	d.mutex.Lock()
	if err == nil {
		mustRepeat = complete(d.worker, now)
	} else {
		c.handleError(err, now)
	}
	if !mustRepeat {
		d.idleCalls = append(d.idleCalls, c)
	}
	d.mutex.Unlock()
	if mustRepeat {
		c.beginCall()
	} else {
		d.pendingCalls.Done()
	}
}

func (c *call) handleError(err error, now time.Duration) {
	w, req := c.driver.worker, &c.request
	hasTimedOut := now-req.intendedTime >= w.options.getTimeout(req.op)
	switch {
	case errors.Is(err, ErrKeyMissing), errors.Is(err, errHoldMissing):
		w.rejectAnswer(req, LostWrite, err.Error(), now)
	case errors.Is(err, errIDConflict):
		w.rejectAnswer(req, WrongValue, err.Error(), now)
	case errors.Is(err, errBacklogFull):
		w.failRequest(req, FailureBacklog, now)
	case c.ctx.Err() != nil && !hasTimedOut:
		// The interrupt has ended the call, so it is no failure. The checker keeps a write as pending.
	default:
		req.isUncertain = req.op == opWrite && !errors.Is(err, ErrNotExecuted)
		cause := FailureError
		if hasTimedOut {
			cause = FailureTimeout
		} else if req.isUncertain {
			cause = FailureNotResent
		}
		w.recordError(err)
		w.failRequest(req, cause, now)
	}
}
