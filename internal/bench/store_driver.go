package bench

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxCallCount bounds the goroutines of all storeDrivers together.
	maxCallCount = 1 << 18
	// maxSleep bounds the time for which a driver misses the end of the load.
	maxSleep = 10 * time.Millisecond
)

// storeDriver sends one worker's requests through the Store, each pending request on its own goroutine.
type storeDriver struct {
	mutex  sync.Mutex // guards worker and callCounts
	worker *worker
	// callCounts has a limit for each shard, so that a stalled shard leaves goroutines for the others.
	callCounts   []int
	maxCallCount int
	idleCallers  chan request
	callers      sync.WaitGroup
}

func newStoreDriver(w *worker) *storeDriver {
	return &storeDriver{
		worker: w, idleCallers: make(chan request),
		callCounts:   make([]int, w.load.keys.shardCount),
		maxCallCount: max(maxCallCount/len(w.load.workers)/len(w.shards), 1),
	}
}

func (d *storeDriver) runLoad(ctx context.Context) error {
	defer d.callers.Wait()
	defer close(d.idleCallers)
	for ctx.Err() == nil {
		// Only this goroutine uses the worker's arrival times.
		next, now := d.worker.getNextTime(), d.worker.load.getTime()
		switch {
		case next == never && now >= d.worker.load.getEndTime():
			return nil
		case next > now:
			// The runtime rounds a short time.Sleep up to a millisecond when it is otherwise idle.
			runtime.Gosched()
			duration := unix.NsecToTimespec(int64(min(next-d.worker.load.getTime(), maxSleep)))
			_ = unix.Nanosleep(&duration, nil) // the loop corrects an interrupted or negative sleep
		default:
			d.issueRequest(ctx, now)
		}
	}
	return context.Cause(ctx)
}

func (d *storeDriver) closeConnections() {}

func (d *storeDriver) issueRequest(ctx context.Context, now time.Duration) {
	req, isAdmitted := d.admitRequest(now)
	if !isAdmitted {
		return
	}
	select {
	case d.idleCallers <- req:
	default:
		d.callers.Go(func() { d.runCaller(ctx, req) })
	}
}

func (d *storeDriver) admitRequest(now time.Duration) (req request, isAdmitted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.worker.generateRequest(&req, now) {
		return req, false
	}
	d.worker.recordLag(req.intendedTime, now)
	if d.callCounts[req.shard] >= d.maxCallCount {
		d.worker.failRequest(&req, FailureBacklog, now)
		return req, false
	}
	d.callCounts[req.shard]++
	return req, true
}

func (d *storeDriver) runCaller(ctx context.Context, req request) {
	var name keyName
	var buffer []byte
	for isOpen := true; isOpen; req, isOpen = <-d.idleCallers {
		d.worker.load.keys.formatName(&name, req.key)
		for d.callStore(ctx, &req, name[:], &buffer) {
		}
	}
}

// callStore executes req and reports whether it must be sent again as a duplicate.
func (d *storeDriver) callStore(ctx context.Context, req *request, key []byte, buffer *[]byte) (mustRepeat bool) {
	w, load := d.worker, d.worker.load
	ctx, cancel := context.WithDeadline(ctx, load.startTime.Add(req.intendedTime+w.options.getTimeout(req.op)))
	defer cancel()
	var value []byte
	var balance int64
	var err error
	w.beginAttempt(req)
	switch {
	case req.op == opRead:
		value, err = load.store.Get(ctx, key)
	case w.options.ValueSize > 0:
		*buffer = load.keys.appendValue((*buffer)[:0], req.key, req.version, w.options.ValueSize)
		err = load.store.Set(ctx, key, *buffer)
	default:
		*buffer = w.appendRequestID((*buffer)[:0], req)
		balance, err = load.store.Debit(ctx, key, *buffer)
	}
	now := load.getTime()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case err != nil:
		d.handleError(req, err, now)
	case req.op == opRead:
		w.completeRead(req, value, now)
	case w.options.ValueSize > 0:
		w.completeSet(req, now)
	default:
		mustRepeat = w.completeDebit(req, balance, now)
	}
	if !mustRepeat {
		d.callCounts[req.shard]--
	}
	return mustRepeat
}

func (d *storeDriver) handleError(req *request, err error, now time.Duration) {
	w := d.worker
	switch {
	case errors.Is(err, ErrKeyMissing):
		w.rejectAnswer(req, LostWrite, err.Error(), now)
	case errors.Is(err, ErrDebitRejected):
		w.rejectAnswer(req, WrongValue, err.Error(), now)
	default:
		req.isUncertain = req.op == opWrite && !errors.Is(err, ErrNotExecuted)
		cause := FailureError
		if now-req.intendedTime >= w.options.getTimeout(req.op) {
			cause = FailureTimeout
		} else if req.isUncertain {
			cause = FailureNotResent
		}
		w.recordError(err.Error())
		w.failRequest(req, cause, now)
	}
}
