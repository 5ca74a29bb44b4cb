package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// PoolOrder selects the idle connection that a pool uses next.
type PoolOrder string

const (
	// PoolLIFO uses the connection that became idle last, so few connections carry the load.
	PoolLIFO PoolOrder = "lifo"
	// PoolFIFO uses the connection that has been idle longest, so all connections carry it.
	PoolFIFO PoolOrder = "fifo"
)

const (
	// poolRetryDelay precedes the next attempt of a request.
	poolRetryDelay = 10 * time.Millisecond
	// maxPoolDialCount bounds one thread's concurrent dials, which must fit in the gateways' listen queues.
	maxPoolDialCount = 16
	// poolScanDivisor calls of checkTimeouts examine every pool once.
	poolScanDivisor = 10
)

var errReplyTimeout = errors.New("no reply within the request's timeout")

// poolSet holds one loopDriver's ordinary connection pools. A pool stands for one application instance: its
// connections lead to one gateway, and each carries one read or write at a time.
type poolSet struct {
	driver       *loopDriver
	pools        []pool
	backlogLimit int
	retries      fifo.Queue[poolRetry]
	retryTimer   *eventloop.Timer
	// closed holds the connections that wait for a dial.
	closed       fifo.Queue[*pooledConnection]
	dialingCount int
	scanIndex    int
}

type poolRetry struct {
	request
	dueTime time.Duration
}

type pool struct {
	address string
	// idle is ordered by the time at which the connections became idle.
	idle        []*pooledConnection
	waiting     fifo.Queue[request]
	connections []pooledConnection
}

// pooledConnection implements eventloop.Handler.
type pooledConnection struct {
	set      *poolSet
	pool     *pool
	socket   *eventloop.Conn // nil while closed or dialing
	request  request
	sendTime time.Duration
	// isOpening lasts from the dial until the reply to AUTH.
	isOpening, isBusy bool
}

// newPoolSet takes the driver's share of pools, and at least one.
func newPoolSet(d *loopDriver, pools *apportioner) *poolSet {
	options, firstIndex := d.options, pools.taken
	s := &poolSet{driver: d, pools: make([]pool, max(pools.takeShare(d.weight), 1)), backlogLimit: max(int(d.weight*maxBacklogCount), minBacklogLimit)}
	s.retryTimer = d.loop.NewTimer(s.resubmitRequests)
	for index := range s.pools {
		p, number := &s.pools[index], firstIndex+index
		p.address = options.Gateways[number%len(options.Gateways)]
		p.connections = make([]pooledConnection, (number+1)*options.ConnectionCount/options.PoolCount-number*options.ConnectionCount/options.PoolCount)
		for index := range p.connections {
			p.connections[index] = pooledConnection{set: s, pool: p}
			s.closed.Push(&p.connections[index])
		}
	}
	return s
}

func (s *poolSet) isConnected() bool { return s.closed.GetLength()+s.dialingCount == 0 }

func (s *poolSet) submitRequest(req *request, now time.Duration) {
	if s.driver.pendingCount >= s.backlogLimit {
		s.driver.failRequest(req, FailureBacklog, now)
		return
	}
	s.driver.pendingCount++
	s.assignRequest(req, now)
}

// assignRequest passes req to a random pool. It does not use the worker's generator, which determines the arrivals.
func (s *poolSet) assignRequest(req *request, now time.Duration) {
	p := &s.pools[(uint64(now+req.intendedTime)*0x9e3779b97f4a7c15>>32)*uint64(len(s.pools))>>32]
	if len(p.idle) == 0 {
		p.waiting.Push(*req)
		return
	}
	index := 0
	if s.driver.options.PoolOrder == PoolLIFO {
		index = len(p.idle) - 1
	}
	c := p.idle[index]
	p.idle = slices.Delete(p.idle, index, index+1)
	c.sendRequest(req, now)
}

func (s *poolSet) isExpired(req *request, now time.Duration) bool {
	return now-req.intendedTime >= s.driver.options.getTimeout(req.op)
}

func (s *poolSet) failRequest(req *request, cause FailureCause, now time.Duration) {
	s.driver.pendingCount--
	s.driver.failRequest(req, cause, now)
}

// retryRequest repeats req after an attempt without a result, unless that is unsafe or too late.
func (s *poolSet) retryRequest(req *request, mayBeExecuted bool, now time.Duration) {
	req.isUncertain = req.isUncertain || mayBeExecuted && req.op == opWrite
	switch {
	case s.isExpired(req, now+poolRetryDelay):
		s.failRequest(req, FailureTimeout, now)
	case req.isUncertain && !s.driver.load.hasDeduplicatedWrites():
		s.failRequest(req, FailureNotResent, now)
	default:
		s.driver.retryCount++
		if s.retries.Push(poolRetry{*req, now + poolRetryDelay}); s.retries.GetLength() == 1 {
			s.retryTimer.Reset(poolRetryDelay)
		}
	}
}

func (s *poolSet) resubmitRequests() {
	now := s.driver.readClock()
	for s.retries.GetLength() > 0 {
		if delay := s.retries.Peek().dueTime - now; delay > 0 {
			s.retryTimer.Reset(delay)
			return
		}
		retry := s.retries.Pop()
		s.assignRequest(&retry.request, now)
	}
}

// checkTimeouts runs every routing.MonitorInterval. It also repeats the dials that have failed.
func (s *poolSet) checkTimeouts() {
	now := s.driver.readClock()
	for range len(s.pools)/poolScanDivisor + 1 {
		s.scanIndex = (s.scanIndex + 1) % len(s.pools)
		p := &s.pools[s.scanIndex]
		s.expireWaitingRequests(p, now)
		for index := range p.connections {
			if c := &p.connections[index]; c.isBusy && s.isExpired(&c.request, now) {
				c.socket.Close()
			}
		}
	}
	s.startDials()
}

func (s *poolSet) expireWaitingRequests(p *pool, now time.Duration) {
	for p.waiting.GetLength() > 0 && s.isExpired(p.waiting.Peek(), now) {
		req := p.waiting.Pop()
		s.failRequest(&req, FailureTimeout, now)
	}
}

func (s *poolSet) startDials() {
	for ; s.closed.GetLength() > 0 && s.dialingCount < maxPoolDialCount; s.dialingCount++ {
		c := s.closed.Pop()
		c.isOpening = true
		s.driver.loop.Dial(c.pool.address, dialTimeout, eventloop.PriorityClient, c.finishDial)
	}
}

func (c *pooledConnection) finishDial(socket *eventloop.Conn, err error) eventloop.Handler {
	options := c.set.driver.options
	if err == nil && options.GetCredentials != nil {
		err = options.beginAuthentication(socket, c.pool.address)
	}
	if err != nil {
		c.HandleClose(err)
		return nil
	}
	if c.socket = socket; options.GetCredentials == nil {
		c.finishOpening()
	}
	return c
}

func (c *pooledConnection) finishOpening() {
	c.isOpening = false
	c.set.dialingCount--
	c.set.startDials()
	c.returnToPool(c.set.driver.readClock())
}

// returnToPool sends the request that has waited longest, if there is one.
func (c *pooledConnection) returnToPool(now time.Duration) {
	if c.set.expireWaitingRequests(c.pool, now); c.pool.waiting.GetLength() == 0 {
		c.pool.idle = append(c.pool.idle, c)
		return
	}
	req := c.pool.waiting.Pop()
	c.sendRequest(&req, now)
}

func (c *pooledConnection) sendRequest(req *request, now time.Duration) {
	c.request, c.sendTime, c.isBusy = *req, now, true
	c.socket.Output = c.set.driver.appendRequest(c.socket.Output, &c.request)
	c.socket.MarkDirty()
}

func (c *pooledConnection) HandleInput(input []byte) (consumed int) {
	reply, consumed, err := resp.ParseReply(input)
	switch {
	case err != nil || consumed == 0:
	case consumed < len(input) || !c.isOpening && !c.isBusy:
		err = fmt.Errorf("%w: a reply arrived without a request", resp.ErrProtocol)
	case !c.isOpening:
		c.handleReply(&reply)
	default:
		if err = respconn.CheckAuthReply(reply); err == nil {
			c.finishOpening()
		}
	}
	if err != nil {
		c.recordFailure(err)
		c.socket.Close()
	}
	return consumed
}

func (c *pooledConnection) handleReply(reply *resp.Reply) {
	d, req, class := c.set.driver, c.request, routing.Final
	now := d.readClock()
	if c.isBusy = false; reply.Kind == resp.KindError {
		class = routing.ClassifyError(reply.Bytes)
	}
	c.returnToPool(now)
	if class == routing.Final {
		d.finishRequest(&req, reply, c.pool.address, now)
		return
	}
	if class == routing.Refused && req.op == opWrite {
		d.writeRefusals.Record(now - c.sendTime)
	}
	d.recordError(fmt.Errorf("%s replied %.200q", c.pool.address, reply.Bytes))
	c.set.retryRequest(&req, class == routing.Uncertain, now)
}

func (c *pooledConnection) recordFailure(cause error) {
	d := c.set.driver
	d.lastFailure = fmt.Errorf("connection to %s: %w", c.pool.address, cause)
	d.recordError(d.lastFailure)
}

// HandleClose gets no cause if this side has closed the socket.
func (c *pooledConnection) HandleClose(cause error) {
	s := c.set
	if cause != nil || c.isBusy {
		c.recordFailure(cmp.Or(cause, errReplyTimeout))
	}
	switch {
	case c.isOpening:
		s.dialingCount--
	case c.isBusy:
		s.retryRequest(&c.request, true, s.driver.readClock())
	default:
		c.pool.idle = slices.DeleteFunc(c.pool.idle, func(other *pooledConnection) bool { return other == c })
	}
	c.socket, c.isOpening, c.isBusy = nil, false, false
	s.closed.Push(c)
}
