package routing

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// channelWriteTimeout is the age, in whole monitor intervals, at which a write is also sent to the node.
	channelWriteTimeout = 2 * MonitorInterval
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
// leader (docs/internals/sequencing.md). It ends at the first write that gets no timely result. Each has a request ID,
// so it can then continue on the router's connections.
type WriteChannel[P any] struct {
	router *Router[P]
	// connection has verified the identity of the node process for which the service sequences.
	connection *Connection[P]
	socket     ChannelSocket

	// inFlight begins with an unanswered write, which removedCount writes precede.
	inFlight     fifo.Queue[channelWrite[P]]
	removedCount int
	// age counts monitor intervals. resultCheckCount of them have had a result.
	age              time.Duration
	resultCheckCount int
	hasNewResult     bool
	// isUsable is true from the reply to the probe until the first failure.
	isProbing, isUsable, isClosed bool

	// next and payload only save allocations.
	next    Request[P]
	payload []byte
}

type channelWrite[P any] struct {
	request    Request[P]
	sendAge    time.Duration
	isAnswered bool
}

// writeLinks opens the WriteChannel of a Router.
type writeLinks[P any] struct {
	host    WriteLinkHost[P] // may be nil
	channel *WriteChannel[P] // may be nil
	channelSchedule
}

// UseWriteLinks lets writes with a request ID take the read link to the leader's machine, if that has one.
func (r *Router[P]) UseWriteLinks(host WriteLinkHost[P]) { r.writeLinks.host = host }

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
		c := &WriteChannel[P]{router: r, connection: connection, isProbing: true}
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
	r := c.router
	if !c.isUsable || !c.connection.isActive || r.writes.hasQueued() || c.inFlight.GetLength() >= MaxWindow || r.writes.isExpired(&request, r.host.ReadClock()) {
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
		c.inFlight.Push(channelWrite[P]{request: c.next, sendAge: c.age})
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
	if frame.Number == readlink.ProbeNumber && c.isProbing {
		c.isProbing, c.isUsable = false, isAnswered
	}
	index := int((frame.Number - uint32(c.removedCount)) % readlink.ProbeNumber)
	if frame.Number == readlink.ProbeNumber || index >= c.inFlight.GetLength() || c.inFlight.PeekAt(index).isAnswered {
		return request, false
	}
	write := c.inFlight.PeekAt(index)
	request, write.isAnswered = write.request, true
	for ; c.inFlight.GetLength() > 0 && c.inFlight.Peek().isAnswered; c.removedCount++ {
		c.inFlight.Pop()
	}
	if isAnswered {
		var size int
		if *reply, size, _ = resp.ParseReply(frame.Payload); size > 0 && size == len(frame.Payload) {
			c.router.links.resultCount++
			c.hasNewResult = true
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
			c.router.writeLinks.failureCount = 0
		}
	}
	c.age, c.hasNewResult = c.age+MonitorInterval, false
	switch oldest := c.inFlight.Peek(); {
	case c.isProbing && c.age >= linkTimeout:
		c.socket.CloseLink()
		c.HandleClose()
	case oldest != nil && c.age-oldest.sendAge >= channelWriteTimeout, oldest == nil && (!c.connection.isActive || !c.isUsable && !c.isProbing):
		c.HandleClose()
	}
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
