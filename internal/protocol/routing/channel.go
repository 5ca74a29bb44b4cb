package routing

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// linkTimeout is the age of an unanswered probe at which its link is closed.
	linkTimeout = 3 * time.Second
	// A read that has waited for maxWaitCheckCount checks on a link that still answers may go to the node, if
	// fallbackCost answered reads pay for it. It costs the node more, so all others stay.
	maxWaitCheckCount, fallbackCost = 10, 100
	// maxChannelWindow bounds the reads from the oldest unanswered one, and MaxWindow the unanswered ones.
	maxChannelWindow = 1 << 16
	// probeNumber is the readlink.Tag.Number of every probe. Reads have the numbers below it, in rotation.
	probeNumber = 1 << 30
)

// Channel carries the reads of one Router on the read link to the gateway of its leader's machine, which all shards
// share. Its reads continue on the router's connections if the link is silent or the leader unavailable. In an overload they
// wait for the link, which is the cheapest path.
type Channel[P any] struct {
	router *Router[P]
	// connection has verified the identity of the node process for which the gateway answers.
	connection *Connection[P]
	socket     ChannelSocket
	meter      *linkMeter

	// inFlight begins with an unanswered read, which removedCount reads precede.
	inFlight                      fifo.Queue[channelRead[P]]
	removedCount, unansweredCount int
	// waiting holds the reads for which the link has no room.
	waiting fifo.Queue[Request[P]]

	lease clientlease.Timer
	// nextProbe is the last result of lease.PrepareRead. Sending it late or again only shortens the lease.
	probe, nextProbe clientlease.Probe
	probeTime        time.Duration
	// probeAge counts monitor intervals.
	probeAge time.Duration
	// isUsable is true from a timely reply to a probe until the gateway is overdue or unavailable.
	isUsable, isProbing, isClosed bool

	timer Timer
	// The first markedCount reads were sent waitCheckCount checks ago.
	markedCount, waitCheckCount int
	replyCount                  uint64 // of the whole link, at the last check
	detector                    overdueDetector
	checkTime                   time.Duration
	// isBlocked is true if reads were waiting at the last check.
	isCheckScheduled, isBlocked bool
}

type channelRead[P any] struct {
	request    Request[P]
	sendTime   time.Duration
	isAnswered bool
}

// GetAddress implements LinkChannel.
func (c *Channel[P]) GetAddress() string { return c.connection.gateway.address }

// sendRead reports whether it has taken request. Unlike a node, a gateway cannot make a quorum read, so that takes a lease.
func (c *Channel[P]) sendRead(request Request[P]) bool {
	r := c.router
	operation, command := r.links.host.EncodeRead(request.Payload)
	if operation == readlink.OperationNone || len(command) > readlink.MaxCommandSize || !c.connection.isActive {
		return false
	}
	now := r.host.ReadClock()
	if !c.prepareReads(now) {
		return false
	}
	if c.waiting.GetLength() > 0 || !c.sendFrame(request, operation, command, now) {
		c.waiting.Push(request)
	}
	c.scheduleCheck(now)
	return true
}

// prepareReads sends the probe that is due, and reports whether the channel may carry the reads that were submitted before now.
func (c *Channel[P]) prepareReads(now time.Duration) bool {
	probe, isDue := c.lease.PrepareRead(now)
	if isDue {
		c.nextProbe = probe
	}
	if isDue || !c.isUsable && now-c.probeTime >= c.detector.interval {
		c.sendProbe(now)
	}
	return c.isUsable && c.nextProbe.AcceptsLease
}

// sendFrame follows prepareReads, and reports whether the link had room.
func (c *Channel[P]) sendFrame(request Request[P], operation readlink.Operation, command []byte, now time.Duration) bool {
	request.leaseWindow = c.lease.GetWindow()
	number := uint32((c.removedCount + c.inFlight.GetLength()) % probeNumber)
	if !c.nextProbe.AcceptsLease || c.unansweredCount >= MaxWindow || c.inFlight.GetLength() >= maxChannelWindow || !c.socket.SendRequest(readlink.Request{
		Tag: readlink.Tag{Number: number}, Token: c.connection.gateway.token, Operation: operation, Window: request.leaseWindow, Command: command,
	}) {
		return false
	}
	c.inFlight.Push(channelRead[P]{request: request, sendTime: now})
	c.unansweredCount++
	return true
}

// sendWaitingReads sends as many as the link takes, and ends those that are no longer awaited.
func (c *Channel[P]) sendWaitingReads() {
	if c.waiting.GetLength() == 0 {
		return
	}
	r, now := c.router, c.router.host.ReadClock()
	if !c.connection.isActive || !c.prepareReads(now) {
		c.returnWaitingReads()
		r.reads.dispatchRequests()
		return
	}
	// A read that the host submits at a failure is younger than now, and so awaits the next call.
	for count := c.waiting.GetLength(); count > 0 && c.waiting.GetLength() > 0; count-- {
		switch oldest := c.waiting.Peek(); {
		case r.host.IsCancelled(&oldest.Payload):
			r.host.FailRequest(c.waiting.Pop(), context.Canceled)
		case r.reads.isExpired(oldest, now):
			r.host.FailRequest(c.waiting.Pop(), r.reads.describeRetryTimeout())
		default:
			if operation, command := r.links.host.EncodeRead(oldest.Payload); !c.sendFrame(*oldest, operation, command, now) {
				return
			}
			c.waiting.Pop()
		}
	}
}

// sendProbe does nothing while another probe is unanswered, so reports arrive in the order of their probes.
func (c *Channel[P]) sendProbe(now time.Duration) {
	if !c.isProbing {
		c.probe, c.probeTime, c.probeAge, c.isProbing = c.nextProbe, now, 0, true
		c.socket.SendRequest(readlink.Request{Tag: readlink.Tag{Number: probeNumber}, Token: c.connection.gateway.token, Operation: readlink.OperationProbe})
	}
}

// HandleReply implements LinkChannel.
func (c *Channel[P]) HandleReply(frame *readlink.Reply, arrivalTime time.Duration, reply *resp.Reply) (request Request[P], hasResult bool) {
	if c.isClosed {
		return request, false
	}
	c.meter.replyCount.Add(1)
	isAnswered := frame.Status == readlink.StatusAnswered
	if isAnswered {
		var size int
		if *reply, size, _ = resp.ParseReply(frame.Payload); size == 0 || size != len(frame.Payload) {
			c.closeLink()
			return request, false
		}
	}
	if frame.Number == probeNumber && frame.Status == readlink.StatusBusy {
		c.isProbing = false
		return request, false
	} else if frame.Number == probeNumber {
		c.handleProbeReply(isAnswered, reply, arrivalTime)
		return request, false
	}
	read, isAwaited := c.takeRead(frame.Number)
	switch {
	case !isAwaited:
	case isAnswered && c.lease.AcceptReply(read.request.leaseWindow, arrivalTime):
		c.router.links.resultCount++
		c.router.reads.hedges.budget++
		c.meter.recordLatency(&c.meter.reads, read.sendTime, arrivalTime)
		c.sendWaitingReads()
		return read.request, true
	case frame.Status == readlink.StatusBusy && !c.admitFallback():
		c.waiting.Push(read.request)
	default:
		c.isUsable = c.isUsable && (frame.Status == readlink.StatusDeclined || frame.Status == readlink.StatusBusy)
		c.returnRead(read.request)
		c.router.reads.dispatchRequests()
	}
	return request, false
}

// admitFallback reports whether the budget lets one read leave a link that works, and if so charges it.
func (c *Channel[P]) admitFallback() bool {
	ledger := &c.router.reads.hedges
	if ledger.budget < fallbackCost {
		return false
	}
	ledger.budget -= fallbackCost
	return true
}

func (c *Channel[P]) handleProbeReply(isAnswered bool, reply *resp.Reply, arrivalTime time.Duration) {
	report, isValid := clientlease.ParseReport(*reply)
	if isValid = isValid && isAnswered && c.isProbing; isValid {
		c.lease.HandleReport(c.probe, report)
		c.router.links.failureCount = 0
		c.meter.recordLatency(&c.meter.reads, c.probeTime, arrivalTime)
	}
	// A late reply alone does not suspend the channel, because this process may have been paused.
	isTimely := arrivalTime-c.probeTime <= max(c.detector.getOverdueLatency(), c.router.fallback.detector.getOverdueLatency())
	c.isProbing, c.isUsable = false, isValid && (c.isUsable || isTimely)
}

// takeRead returns false for a read that has been returned to the router.
func (c *Channel[P]) takeRead(number uint32) (read channelRead[P], isAwaited bool) {
	index := int((number - uint32(c.removedCount)) % probeNumber)
	if index >= c.inFlight.GetLength() || c.inFlight.PeekAt(index).isAnswered {
		return read, false
	}
	read, c.inFlight.PeekAt(index).isAnswered = *c.inFlight.PeekAt(index), true
	for c.unansweredCount--; c.inFlight.GetLength() > 0 && c.inFlight.Peek().isAnswered; c.removedCount++ {
		c.inFlight.Pop()
	}
	return read, true
}

// returnRead queues request for the router's connections.
func (c *Channel[P]) returnRead(request Request[P]) {
	r := c.router
	r.host.RecordRetry(request)
	r.reads.pendingCount++
	r.reads.retries.Push(request)
	r.fallback.scheduleCheck()
}

func (c *Channel[P]) returnOldestRead() {
	read, _ := c.takeRead(uint32(c.removedCount % probeNumber))
	c.returnRead(read.request)
}

func (c *Channel[P]) returnWaitingReads() {
	for c.waiting.GetLength() > 0 {
		c.returnRead(c.waiting.Pop())
	}
}

// suspendChannel returns all reads to the router.
func (c *Channel[P]) suspendChannel() {
	for c.isUsable = false; c.inFlight.GetLength() > 0; {
		c.returnOldestRead()
	}
	c.returnWaitingReads()
	c.router.reads.dispatchRequests()
}

// returnLateReads returns the marked reads as far as the budget allows, and any that has expired.
func (c *Channel[P]) returnLateReads(now time.Duration) {
	for reads := &c.router.reads; c.removedCount < c.markedCount && (reads.isExpired(&c.inFlight.Peek().request, now) || c.admitFallback()); {
		c.returnOldestRead()
	}
	c.router.reads.dispatchRequests()
}

func (c *Channel[P]) scheduleCheck(now time.Duration) {
	if !c.isCheckScheduled {
		c.isCheckScheduled, c.checkTime = true, now+c.detector.interval
		c.timer.Reset(c.detector.interval)
	}
}

// checkReads runs once in each detector interval while the channel has reads. A reply for any shard shows that the gateway works.
func (c *Channel[P]) checkReads() {
	r, now, replyCount := c.router, c.router.host.ReadClock(), c.meter.replyCount.Load()
	c.isCheckScheduled = false
	wasBlocked := c.isBlocked
	if c.waitCheckCount++; c.removedCount >= c.markedCount {
		c.markedCount, c.waitCheckCount = c.removedCount+c.inFlight.GetLength(), 0
	}
	c.isBlocked = c.waiting.GetLength() > 0
	c.detector.recordCheck(0, c.waitCheckCount > 0 || wasBlocked && c.isBlocked, replyCount != c.replyCount)
	c.replyCount = replyCount
	c.detector.raiseInterval(2 * (now - c.checkTime))
	switch {
	case c.detector.isOverdue():
		c.suspendChannel()
	case c.waitCheckCount >= maxWaitCheckCount:
		c.returnLateReads(now)
	case !r.fallback.isScheduled: // Without reads of its own, it would keep the interval of the last overload.
		r.fallback.detector.interval = c.detector.interval
	}
	if c.sendWaitingReads(); c.inFlight.GetLength()+c.waiting.GetLength() > 0 {
		c.scheduleCheck(now)
	}
}

// checkTimeouts runs every MonitorInterval.
func (c *Channel[P]) checkTimeouts() {
	minInterval := max(c.meter.computeCheckInterval(), c.router.links.detourInterval)
	c.detector.setMinInterval(minInterval)
	c.router.fallback.detector.setMinInterval(minInterval)
	if c.probeAge += MonitorInterval; c.isProbing && c.probeAge >= linkTimeout {
		c.closeLink()
	} else if !c.connection.isActive {
		c.HandleClose()
	}
}

func (c *Channel[P]) closeLink() {
	c.socket.CloseLink()
	c.HandleClose()
}

// HandleClose implements LinkChannel.
func (c *Channel[P]) HandleClose() {
	if !c.isClosed {
		c.isClosed = true
		c.socket.Close()
		c.router.links.removeChannel()
		c.suspendChannel()
	}
}
