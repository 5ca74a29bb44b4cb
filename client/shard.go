package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// shard holds the requests and connections of one shard. Shards share no lock or queue,
// so the outage of one does not delay another.
type shard struct {
	client    *Client
	index     int
	probeKey  string
	ctx       context.Context // ends when the shard is closed
	cancelAll context.CancelFunc

	mutex         sync.Mutex // guards the following fields, and all pipelines and connections
	locator       *routing.Locator
	reads, writes pipeline
	connections   []*connection // includes those that still await replies of a former leader
	failures      []completion  // delivered by unlockAndDeliver
	lastFailure   error         // explains a retry timeout
	hasSearch     bool
	searchSignal  chan struct{}
	closeCause    error
}

// pipeline holds either the reads or the writes of a shard.
type pipeline struct {
	// unsent is ordered by deadline. retries is unordered, short, and sent first.
	unsent, retries fifo.Queue[*request]
	// pendingCount and pendingSize include the requests in flight.
	pendingCount, pendingSize int
	connection                *connection // the one that takes new requests, or nil
	replyTimeout              time.Duration
	refusalCount              int // back-off periods since the last accepted request
	isBackingOff              bool
}

func (p *pipeline) hasUnsent() bool { return p.unsent.GetLength()+p.retries.GetLength() > 0 }

func (p *pipeline) popUnsent() *request {
	if p.retries.GetLength() > 0 {
		return p.retries.Pop()
	}
	return p.unsent.Pop()
}

// releaseRequest removes request from the pending totals. It reports whether a caller awaits the result.
func (p *pipeline) releaseRequest(request *request) (isAwaited bool) {
	p.pendingCount--
	p.pendingSize -= len(request.data)
	isAwaited, request.isFinished = !request.isFinished, true
	return isAwaited
}

func newShard(client *Client, index int, description routing.Shard) *shard {
	s := &shard{
		client: client, index: index, probeKey: description.ProbeKey, locator: routing.NewLocator(description.Addresses),
		reads: pipeline{replyTimeout: routing.ReadTimeout}, writes: pipeline{replyTimeout: routing.WriteTimeout},
		searchSignal: make(chan struct{}, 1),
	}
	s.ctx, s.cancelAll = context.WithCancel(context.Background())
	return s
}

func (s *shard) getPipelines() [2]*pipeline { return [2]*pipeline{&s.reads, &s.writes} }

func (s *shard) submitRequest(request *request) error {
	options, pipeline := &s.client.options, &s.writes
	if request.class == classRead {
		pipeline = &s.reads
	}
	request.deadline = s.client.readClock() + options.RetryTimeout
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeCause != nil {
		return notExecutedError{s.closeCause}
	}
	if pipeline.pendingCount >= options.MaxPendingCount || pipeline.pendingSize+len(request.data) > options.MaxPendingSize {
		return notExecutedError{ErrOverloaded}
	}
	pipeline.pendingCount++
	pipeline.pendingSize += len(request.data)
	pipeline.unsent.Push(request)
	s.dispatchRequests(pipeline)
	return nil
}

// cancelRequest ends request and returns its error, or nil if its result is already being delivered.
func (s *shard) cancelRequest(request *request, cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.isFinished {
		return nil
	}
	request.isFinished = true
	return request.describeFailure(cause)
}

func (s *shard) getLeader() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leader, _ := s.locator.GetLeader()
	return leader
}

func (s *shard) setMembers(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locator.SetMembers(addresses)
}

func (s *shard) close(cause error) {
	s.mutex.Lock()
	defer s.unlockAndDeliver()
	s.closeCause = cause
	s.cancelAll()
	for len(s.connections) > 0 {
		s.connections[0].close(cause)
	}
	for _, pipeline := range s.getPipelines() {
		for pipeline.hasUnsent() {
			s.failRequest(pipeline, pipeline.popUnsent(), cause)
		}
	}
}

// checkTimeouts runs every monitorInterval.
func (s *shard) checkTimeouts() {
	s.mutex.Lock()
	defer s.unlockAndDeliver()
	for _, connection := range slices.Backward(s.connections) { // a connection may remove itself
		connection.checkSilence()
	}
	isSuspected := false
	for _, pipeline := range s.getPipelines() {
		s.expireRequests(pipeline)
		isSilent := pipeline.connection != nil && pipeline.connection.isSilent()
		isSuspected = isSuspected || isSilent || pipeline.refusalCount > 0 && pipeline.pendingCount > 0
	}
	s.locator.SetSuspected(isSuspected)
	s.startSearch()
}

// unlockAndDeliver releases the mutex and runs the handlers of the requests that failed under it.
func (s *shard) unlockAndDeliver() {
	failures := s.failures
	s.failures = nil
	s.mutex.Unlock()
	for index := range failures {
		failures[index].deliverResult()
	}
}

// The remaining methods require the mutex.

// dispatchRequests starts whatever the unsent requests of pipeline need next: a search, a connection or a write.
func (s *shard) dispatchRequests(pipeline *pipeline) {
	if !pipeline.hasUnsent() || s.closeCause != nil {
		return
	}
	switch leader, isUsable := s.locator.GetLeader(); {
	case !isUsable:
		s.startSearch()
	case pipeline.connection != nil:
		pipeline.connection.canWrite.Signal()
	case !pipeline.isBackingOff:
		pipeline.connection = openConnection(s, pipeline, leader, nil)
	}
}

func (s *shard) failRequest(pipeline *pipeline, request *request, cause error) {
	if pipeline.releaseRequest(request) {
		s.failures = append(s.failures, completion{request: request, err: request.describeFailure(cause)})
	}
}

// retryRequest queues a request again after an attempt that brought no result, unless that is unsafe.
func (s *shard) retryRequest(pipeline *pipeline, request *request, isUncertain bool, cause error) {
	request.isInFlight = false
	request.isUncertain = request.isUncertain || isUncertain
	s.lastFailure = cause
	switch {
	case request.isFinished || request.isUncertain && request.class == classPlainWrite:
		s.failRequest(pipeline, request, cause)
	case s.client.readClock() >= request.deadline:
		s.failRequest(pipeline, request, s.describeRetryTimeout())
	default:
		pipeline.retries.Push(request)
		s.backOff(pipeline)
	}
}

// backOff suspends the whole pipeline, so that a refusing leader sees one burst for each delay.
func (s *shard) backOff(pipeline *pipeline) {
	if pipeline.isBackingOff {
		return
	}
	pipeline.isBackingOff = true
	pipeline.refusalCount++
	time.AfterFunc(routing.ComputeRetryDelay(pipeline.refusalCount), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		pipeline.isBackingOff = false
		s.dispatchRequests(pipeline)
	})
}

func (s *shard) describeRetryTimeout() error {
	if s.lastFailure == nil {
		return fmt.Errorf("%w (%v)", ErrRetryTimeout, s.client.options.RetryTimeout)
	}
	// The last failure may be another request's, so it is text and not a wrapped cause.
	return fmt.Errorf("%w (%v); last failure on the shard: %s", ErrRetryTimeout, s.client.options.RetryTimeout, s.lastFailure.Error())
}

// expireRequests removes queued requests that are cancelled or past their deadline.
func (s *shard) expireRequests(pipeline *pipeline) {
	if !pipeline.hasUnsent() {
		return
	}
	now, getCause := s.client.readClock(), sync.OnceValue(s.describeRetryTimeout)
	isExpired := func(request *request) bool { return request.isFinished || now >= request.deadline }
	for range pipeline.retries.GetLength() {
		if request := pipeline.retries.Pop(); isExpired(request) {
			s.failRequest(pipeline, request, getCause())
		} else {
			pipeline.retries.Push(request)
		}
	}
	for pipeline.unsent.GetLength() > 0 && isExpired(*pipeline.unsent.Peek()) {
		s.failRequest(pipeline, pipeline.unsent.Pop(), getCause())
	}
}
