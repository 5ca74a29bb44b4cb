package routing

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// linkTimeout is the age of an unanswered probe at which its link is closed.
	linkTimeout = 3 * time.Second
	// A gateway that still answers keeps the reads until one has waited for maxWaitCheckCount checks, because they cost a
	// node more. maxChannelWindow bounds the reads from the oldest unanswered one.
	maxWaitCheckCount, maxChannelWindow = 10, 1 << 16
	// probeNumber is the readlink.Tag.Number of every probe. Reads have the numbers below it, in rotation.
	probeNumber = 1 << 30
)

// Channel carries the reads of one Router on the read link to the gateway of its leader's machine, which all shards
// share. It is only a shortcut: every read that it cannot get answered quickly continues on the router's connections.
type Channel[P any] struct {
	router *Router[P]
	// connection has verified the identity of the node process for which the gateway answers.
	connection *Connection[P]
	socket     ChannelSocket

	// inFlight begins with an unanswered read, which removedCount reads precede.
	inFlight     fifo.Queue[channelRead[P]]
	removedCount int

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
	hasNewReply                 bool // since the last check
	detector                    overdueDetector
	checkTime                   time.Duration
	isCheckScheduled            bool
}

type channelRead[P any] struct {
	request    Request[P]
	isAnswered bool
}

// GetAddress implements LinkChannel.
func (c *Channel[P]) GetAddress() string { return c.connection.gateway.address }

// sendRead reports whether it has sent request. Unlike a node, a gateway cannot make a quorum read, so that takes a lease.
func (c *Channel[P]) sendRead(request Request[P]) bool {
	r := c.router
	operation, command := r.links.host.EncodeRead(request.Payload)
	if operation == readlink.OperationNone || len(command) > readlink.MaxCommandSize || !c.connection.isActive {
		return false
	}
	now := r.host.ReadClock()
	probe, isDue := c.lease.PrepareRead(now)
	if isDue {
		c.nextProbe = probe
	}
	if isDue || !c.isUsable && now-c.probeTime >= c.detector.interval {
		c.sendProbe(now)
	}
	if !c.isUsable || !c.nextProbe.AcceptsLease || c.inFlight.GetLength() >= maxChannelWindow {
		return false
	}
	request.leaseWindow = c.lease.GetWindow()
	number := uint32((c.removedCount + c.inFlight.GetLength()) % probeNumber)
	if !c.socket.SendRequest(readlink.Request{
		Tag: readlink.Tag{Number: number}, Token: c.connection.gateway.token, Operation: operation, Window: request.leaseWindow, Command: command,
	}) {
		return false
	}
	c.inFlight.Push(channelRead[P]{request: request})
	c.scheduleCheck(now)
	return true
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
	c.hasNewReply = true
	isAnswered := frame.Status == readlink.StatusAnswered
	if isAnswered {
		var size int
		if *reply, size, _ = resp.ParseReply(frame.Payload); size == 0 || size != len(frame.Payload) {
			c.closeLink()
			return request, false
		}
	}
	if frame.Number == probeNumber {
		c.handleProbeReply(isAnswered, reply, arrivalTime)
		return request, false
	}
	request, isAwaited := c.takeRead(frame.Number)
	switch {
	case !isAwaited:
	case isAnswered && c.lease.AcceptReply(request.leaseWindow, arrivalTime):
		c.router.links.resultCount++
		c.router.reads.hedges.budget++
		return request, true
	default:
		c.isUsable = c.isUsable && frame.Status == readlink.StatusDeclined
		c.returnRead(request)
		c.router.reads.dispatchRequests()
	}
	return Request[P]{}, false
}

func (c *Channel[P]) handleProbeReply(isAnswered bool, reply *resp.Reply, arrivalTime time.Duration) {
	report, isValid := clientlease.ParseReport(*reply)
	if isValid = isValid && isAnswered && c.isProbing; isValid {
		c.lease.HandleReport(c.probe, report)
		c.router.links.failureCount = 0
	}
	// A late reply alone does not suspend the channel, because this process may have been paused.
	isTimely := arrivalTime-c.probeTime <= max(c.detector.getOverdueLatency(), c.router.fallback.detector.getOverdueLatency())
	c.isProbing, c.isUsable = false, isValid && (c.isUsable || isTimely)
}

// takeRead returns false for a read that has been returned to the router.
func (c *Channel[P]) takeRead(number uint32) (request Request[P], isAwaited bool) {
	index := int((number - uint32(c.removedCount)) % probeNumber)
	if index >= c.inFlight.GetLength() || c.inFlight.PeekAt(index).isAnswered {
		return request, false
	}
	read := c.inFlight.PeekAt(index)
	request, read.isAnswered = read.request, true
	for ; c.inFlight.GetLength() > 0 && c.inFlight.Peek().isAnswered; c.removedCount++ {
		c.inFlight.Pop()
	}
	return request, true
}

// returnRead queues request for the router's connections.
func (c *Channel[P]) returnRead(request Request[P]) {
	r := c.router
	r.host.RecordRetry(request)
	r.reads.pendingCount++
	r.reads.retries.Push(request)
	r.fallback.scheduleCheck()
}

// suspendChannel returns all reads to the router.
func (c *Channel[P]) suspendChannel() {
	for c.isUsable = false; c.inFlight.GetLength() > 0; c.removedCount++ {
		if read := c.inFlight.Pop(); !read.isAnswered {
			c.returnRead(read.request)
		}
	}
	c.router.reads.dispatchRequests()
}

func (c *Channel[P]) scheduleCheck(now time.Duration) {
	if !c.isCheckScheduled {
		c.isCheckScheduled, c.checkTime = true, now+c.detector.interval
		c.timer.Reset(c.detector.interval)
	}
}

// checkReads runs once in each detector interval while reads are in flight.
func (c *Channel[P]) checkReads() {
	r, now := c.router, c.router.host.ReadClock()
	c.isCheckScheduled = false
	if c.waitCheckCount++; c.removedCount >= c.markedCount {
		c.markedCount, c.waitCheckCount = c.removedCount+c.inFlight.GetLength(), 0
	}
	c.detector.recordCheck(0, c.waitCheckCount > 0, c.hasNewReply)
	c.hasNewReply = false
	c.detector.raiseInterval(2 * (now - c.checkTime))
	if c.detector.isOverdue() || c.waitCheckCount >= maxWaitCheckCount {
		c.suspendChannel()
	} else if !r.fallback.isScheduled { // Without reads of its own, it would keep the interval of the last overload.
		r.fallback.detector.interval = c.detector.interval
	}
	if c.inFlight.GetLength() > 0 {
		c.scheduleCheck(now)
	}
}

// checkTimeouts runs every MonitorInterval.
func (c *Channel[P]) checkTimeouts() {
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
