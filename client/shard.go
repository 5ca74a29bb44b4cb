package client

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

var (
	errPendingLimit = fmt.Errorf("%w: its pending requests have reached MaxPendingCount or MaxPendingSize", ErrOverloaded)
	errLateWrite    = fmt.Errorf("%w: it could not execute the write before its deadline", ErrOverloaded)
)

// shard runs the router of one shard, as its routing.Host. Shards share no lock or queue,
// so the outage of one does not delay another.
type shard struct {
	client *Client
	number int

	mutex         sync.Mutex // guards the following fields, and all connections
	router        *routing.Router[*request]
	reads, writes pendingTotals
	failures      []completion // delivered outside the mutex
	closeCause    error
	// handshakeFailure is why the last connection was refused, unless one has opened since.
	handshakeFailure error
}

// pendingTotals measures the requests that the router holds.
type pendingTotals struct{ count, size int }

type routedRequest = routing.Request[*request]

func newShard(client *Client, description routing.Shard) *shard {
	s := &shard{client: client, number: description.Number}
	pipeline := routing.PipelineOptions{
		ConnectionCount: 1, Window: routing.MaxWindow, RetryTimeout: client.options.RetryTimeout, DeduplicatedRetryTimeout: client.debitRetryTimeout,
	}
	s.router = routing.NewRouter(s, description, routing.Options{
		Reads: pipeline, Scans: pipeline, Writes: pipeline, RequestSlotMap: client.tracker.RequestSlotMap, Suspension: &client.clock.suspension,
	})
	if client.options.IsBulk {
		s.router.DeclareBulk()
	}
	s.router.UseLinks(s)
	s.router.UseWriteLinks(s)
	return s
}

// submitRequest returns the cause for which the shard does not take routed, which no router holds.
func (s *shard) submitRequest(routed routedRequest) error {
	request := routed.Payload
	options, totals := &s.client.options, s.selectTotals(request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeCause != nil {
		return s.closeCause
	}
	if totals.count >= options.MaxPendingCount || totals.size+len(request.data) > options.MaxPendingSize {
		return errPendingLimit
	}
	totals.count++
	totals.size += len(request.data)
	if request.firstShard == nil {
		request.firstShard = s
	} else {
		request.laterShard.Store(s)
	}
	s.router.SubmitRequest(routed)
	return nil
}

// cancelRequest ends request and returns its error, or nil if its result is already being delivered.
// It does nothing unless isHeld, which is false after the request has left s.
func (s *shard) cancelRequest(request *request, cause error) (isHeld bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isHeld = request.getShard() == s; !isHeld || request.isFinished {
		return isHeld, nil
	}
	request.isFinished = true
	return true, request.describeFailure(s.explainTimeout(cause))
}

func (s *shard) isClosed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closeCause != nil
}

func (s *shard) getLeader() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.router.GetLeader()
}

func (s *shard) close(cause error) {
	s.runLocked(func() {
		s.closeCause = cause
		s.router.Close(cause)
	})
}

func (s *shard) runLocked(task func()) {
	s.mutex.Lock()
	defer s.unlockAndDeliver()
	task()
}

// unlockAndDeliver releases the mutex and runs the handlers of the requests that failed under it.
func (s *shard) unlockAndDeliver() {
	failures := s.takeFailures()
	s.mutex.Unlock()
	deliverResults(failures)
}

// takeFailures requires the mutex.
func (s *shard) takeFailures() (failures []completion) {
	failures, s.failures = s.failures, nil
	return failures
}

func deliverResults(completions []completion) {
	for index := range completions {
		completions[index].deliverResult()
	}
}

func (s *shard) selectTotals(request *request) *pendingTotals {
	if !request.class.IsWrite() {
		return &s.reads
	}
	return &s.writes
}

func (s *shard) ReadClock() time.Duration { return s.client.clock.readElapsed() }

func (s *shard) NewTimer(expire func()) routing.Timer {
	return &timer{expire: func() { s.runLocked(expire) }}
}

// timer implements routing.Timer.
type timer struct {
	expire  func()
	runtime *time.Timer // nil until the first Reset
}

func (t *timer) Reset(delay time.Duration) {
	if t.runtime == nil {
		t.runtime = time.AfterFunc(delay, t.expire)
	} else {
		t.runtime.Reset(delay)
	}
}

// The remaining methods require the mutex.

// releaseRequest removes request from the pending totals. It reports whether a caller awaits the result.
func (s *shard) releaseRequest(request *request) (isAwaited bool) {
	totals := s.selectTotals(request)
	totals.count--
	totals.size -= len(request.data)
	isAwaited, request.isFinished = !request.isFinished, true
	return isAwaited
}

// recordHandshake ignores network errors, so that a node that is down does not hide the refusals of the others.
func (s *shard) recordHandshake(address string, err error) {
	if _, isNetworkError := errors.AsType[*net.OpError](err); err == nil {
		s.handshakeFailure = nil
	} else if !isNetworkError && !errors.Is(err, io.EOF) {
		s.handshakeFailure = fmt.Errorf("last handshake, with %s: %w", address, err)
	}
}

func (s *shard) explainTimeout(cause error) error {
	if s.handshakeFailure == nil {
		return cause
	}
	return fmt.Errorf("%w; %w", cause, s.handshakeFailure)
}

func (s *shard) IsCancelled(request **request) bool { return (*request).isFinished }

func (s *shard) FailRequest(routed routedRequest, cause error) {
	if refusal, isRefusal := errors.AsType[*routing.RefusalError](cause); isRefusal {
		cause = &ServerError{Message: refusal.Message}
	} else if errors.Is(cause, routing.ErrOverloaded) {
		cause = errLateWrite
	} else if errors.Is(cause, ErrRetryTimeout) {
		cause = s.explainTimeout(cause)
	}
	if request := routed.Payload; s.releaseRequest(request) {
		request.mayBeExecuted = routed.IsUncertain
		result := completion{request: request, err: request.describeFailure(cause)}
		if errors.Is(cause, routing.ErrSlotMoved) && routed.Slot != routing.WholeShard {
			request.isFinished = false
			request.laterShard.Store(inTransit)
			result.transfer = &transfer{source: s, routed: routed}
		}
		s.failures = append(s.failures, result)
	}
}

func (s *shard) RecordRetry(routed routedRequest) { routed.Payload.mayBeExecuted = routed.IsUncertain }

// RecordLeaderChange refreshes the slot map also for an idle shard, whose members may be leaving one by one.
func (s *shard) RecordLeaderChange(error) { s.client.tracker.RequestRefresh() }

func (s *shard) checkTimeouts() {
	s.client.paths.CheckRouter(s.router)
	if s.router.CheckTimeouts(); s.router.IsObsolete() {
		s.closeCause = routing.ErrSlotMoved
		s.router.Close(s.closeCause)
	}
	if s.router.NeedsSlotMap() {
		s.client.tracker.RequestRefresh()
	}
}
