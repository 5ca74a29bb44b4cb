package routing

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// minChannelSilence is the shortest wait without a result, in whole monitor intervals, after which the writes are also
	// sent to the node. A probe must be answered sooner.
	minChannelSilence = 2 * MonitorInterval
	// writeLatencyFactor gives that wait from the link's slowest recent write.
	writeLatencyFactor = 2
	// A channel that has had results in stableCheckCount monitor intervals resets the delay before the next one.
	stableCheckCount = 4
)

// WriteLinkHost lets a Router send the writes of the class DeduplicatedWrite on read links.
type WriteLinkHost[P any] interface {
	// OpenChannel is that of LinkHost.
	OpenChannel(channel LinkChannel[P]) ChannelSocket
	// BeginWrite is Socket.SendRequest for channel. It returns the fields of readlink.Write, which are valid
	// until the next call. It returns nil, and does nothing, for a write that must go to the node.
	BeginWrite(channel *WriteChannel[P], request *Request[P]) (command []byte, user string)
}

// WriteChannel carries writes to the service of the leader's machine, which appends them to the log without waking the
// leader (docs/internals/sequencing.md). It ends at the first declined write, or when its results stop. Each write has a
// request ID, so it can then continue on the router's connections.
type WriteChannel[P any] struct {
	router *Router[P]
	// connection has verified the identity of the node process for which the service sequences.
	connection *Connection[P]
	socket     ChannelSocket
	meter      *linkMeter

	// inFlight begins with an unanswered write, which removedCount writes precede.
	inFlight     fifo.Queue[channelWrite[P]]
	removedCount int
	// age counts monitor intervals. resultCheckCount of them have had a result, the last at resultAge.
	age, resultAge   time.Duration
	resultCheckCount int
	hasNewResult     bool
	// isUsable is true from the reply to the probe until the first failure.
	isProbing, isUsable, isClosed bool

	// next and payload only save allocations.
	next    Request[P]
	payload []byte
}

type channelWrite[P any] struct {
	request           Request[P]
	sendAge, sendTime time.Duration
	isAnswered        bool
}

// writeLinks opens the WriteChannel of a Router.
type writeLinks[P any] struct {
	host    WriteLinkHost[P] // may be nil
	channel *WriteChannel[P] // may be nil
	// timeoutCount counts the channels that have timed out since the last stable one. Each doubles the next timeout,
	// because a write that times out is not measured.
	timeoutCount int
	channelSchedule
}

// UseWriteLinks lets writes with a request ID take the read link to the leader's machine, if that has one.
func (r *Router[P]) UseWriteLinks(host WriteLinkHost[P]) { r.writeLinks.host = host }

// PrepareWriteChannel reports whether a write would now take a channel that has fewer than maxCount in flight.
// If there is no channel, one will be opened.
func (r *Router[P]) PrepareWriteChannel(maxCount int) (hasSpace bool) {
	c := r.writeLinks.channel
	if c == nil {
		r.writeLinks.isChannelNeeded = r.writeLinks.host != nil
		return false
	}
	return c.isUsable && !r.writes.hasQueued() && c.inFlight.GetLength() < maxCount
}

// sendWrite reports whether a channel has taken request.
func (l *writeLinks[P]) sendWrite(request Request[P]) bool {
	if l.channel == nil {
		l.isChannelNeeded = l.host != nil
		return false
	}
	return l.channel.sendWrite(request)
}

// checkWriteChannel runs every MonitorInterval.
func (r *Router[P]) checkWriteChannel() {
	l := &r.writeLinks
	if l.channel != nil {
		l.channel.checkTimeouts()
		return
	}
	if connection := r.selectGateway(&l.channelSchedule, &r.writes); connection != nil {
		c := &WriteChannel[P]{router: r, connection: connection, isProbing: true, meter: r.linkMeters.findMeter(connection.gateway.address)}
		if l.channel, c.socket = c, l.host.OpenChannel(c); !c.sendFrame(readlink.ProbeNumber, 0, "", nil) {
			c.HandleClose()
		}
	}
}

func (l *writeLinks[P]) closeChannel() {
	if l.channel != nil {
		l.channel.HandleClose()
	}
}

// GetAddress implements LinkChannel.
func (c *WriteChannel[P]) GetAddress() string { return c.connection.gateway.address }

// GetToken returns that of the leader.
func (c *WriteChannel[P]) GetToken() readlink.ProcessToken { return c.connection.gateway.token }

func (c *WriteChannel[P]) sendWrite(request Request[P]) bool {
	r, now := c.router, c.router.host.ReadClock()
	if !c.isUsable || !c.connection.isActive || r.writes.hasQueued() || c.inFlight.GetLength() >= MaxWindow || r.writes.isExpired(&request, now) {
		return false
	}
	c.next = request
	command, user := r.writeLinks.host.BeginWrite(c, &c.next)
	if command == nil {
		return false
	}
	// The link outlives the channel, so only the deadline keeps the write from executing after it has failed.
	deadline := c.connection.deadline.convertTime(request.StartTime + r.writes.getRetryTimeout(request.Class))
	if c.sendFrame(uint32((c.removedCount+c.inFlight.GetLength())%readlink.ProbeNumber), deadline, user, command) {
		c.inFlight.Push(channelWrite[P]{request: c.next, sendAge: c.age, sendTime: now})
	} else {
		c.returnWrite(c.next, false)
		r.writes.dispatchRequests()
	}
	return true
}

func (c *WriteChannel[P]) sendFrame(number uint32, deadline time.Duration, user string, command []byte) bool {
	c.payload = readlink.AppendWrite(c.payload[:0], deadline, user, command)
	return c.socket.SendRequest(readlink.Request{Tag: readlink.Tag{Number: number}, Token: c.GetToken(), Operation: readlink.OperationWrite, Command: c.payload})
}

// HandleReply implements LinkChannel.
func (c *WriteChannel[P]) HandleReply(frame *readlink.Reply, _ time.Duration, reply *resp.Reply) (request Request[P], hasResult bool) {
	isAnswered := frame.Status == readlink.StatusAnswered
	if c.meter.replyCount.Add(1); frame.Number == readlink.ProbeNumber && c.isProbing {
		c.isProbing, c.isUsable = false, isAnswered && c.age < c.router.getMinChannelSilence()
	}
	index := int((frame.Number - uint32(c.removedCount)) % readlink.ProbeNumber)
	if frame.Number == readlink.ProbeNumber || index >= c.inFlight.GetLength() || c.inFlight.PeekAt(index).isAnswered {
		return request, false
	}
	write := c.inFlight.PeekAt(index)
	sendTime := write.sendTime
	request, write.isAnswered = write.request, true
	for ; c.inFlight.GetLength() > 0 && c.inFlight.Peek().isAnswered; c.removedCount++ {
		c.inFlight.Pop()
	}
	if isAnswered {
		var size int
		if *reply, size, _ = resp.ParseReply(frame.Payload); size > 0 && size == len(frame.Payload) {
			c.router.links.resultCount++
			c.hasNewResult, c.resultAge = true, c.age
			c.meter.recordLatency(&c.meter.writes, sendTime, c.router.host.ReadClock())
			return request, true
		}
	}
	c.returnWrite(request, frame.Status != readlink.StatusDeclined && frame.Status != readlink.StatusUnavailable)
	c.router.writes.dispatchRequests()
	return Request[P]{}, false
}

// returnWrite queues request for the router's connections.
func (c *WriteChannel[P]) returnWrite(request Request[P], mayBeExecuted bool) {
	r := c.router
	c.isUsable, request.IsUncertain = false, request.IsUncertain || mayBeExecuted
	r.host.RecordRetry(request)
	r.writes.pendingCount++
	r.writes.retries.Push(request)
}

func (c *WriteChannel[P]) checkTimeouts() {
	if c.hasNewResult {
		if c.resultCheckCount++; c.resultCheckCount >= stableCheckCount {
			c.router.writeLinks.failureCount, c.router.writeLinks.timeoutCount = 0, 0
		}
	}
	c.age, c.hasNewResult = c.age+MonitorInterval, false
	switch oldest := c.inFlight.Peek(); {
	case c.isProbing && c.age >= linkTimeout:
		c.socket.CloseLink()
		c.HandleClose()
	case oldest != nil && c.age-max(oldest.sendAge, c.resultAge) >= c.computeMaxSilence():
		c.router.writeLinks.timeoutCount++
		c.HandleClose()
	case oldest != nil && c.router.writes.isExpired(&oldest.request, c.router.host.ReadClock()), oldest == nil && (!c.connection.isActive || !c.isUsable && !c.isProbing):
		c.HandleClose()
	}
}

// computeMaxSilence adds one monitor interval to the measured part, because ages are rounded up.
func (c *WriteChannel[P]) computeMaxSilence() time.Duration {
	silence := c.router.getMinChannelSilence() << min(c.router.writeLinks.timeoutCount, maxChannelDelayShift)
	return min(max(silence, writeLatencyFactor*c.meter.getWriteLatency()+MonitorInterval), ReadTimeout)
}

// HandleClose implements LinkChannel.
func (c *WriteChannel[P]) HandleClose() {
	if c.isClosed {
		return
	}
	l := &c.router.writeLinks
	c.isClosed, c.isUsable, c.isProbing, l.channel = true, false, false, nil
	c.socket.Close()
	for l.postponeChannel(); c.inFlight.GetLength() > 0; {
		if write := c.inFlight.Pop(); !write.isAnswered {
			c.returnWrite(write.request, true)
		}
	}
	c.router.writes.dispatchRequests()
}
