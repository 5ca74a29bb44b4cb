package server

import (
	"errors"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/resp"
	"github.com/bellhaven-pay/leasekv/internal/security"
)

// connection is one client connection. A GET that has nothing ahead of it is served from the input
// buffer. Every other read, and every write, passes through the queue, which orders execution and replies.
type connection struct {
	server  *Server
	socket  *eventloop.Conn
	parser  resp.RequestParser
	queue   requestQueue
	version resp.Version
	mode    connectionMode

	// role is valid while users equals the server's. Both are nil unless the cluster is secured.
	users   *security.Users
	role    role
	login   login
	pending *pendingState

	isPaused, isScheduled, isPolled, isSuspended, isTracked bool
	// isThrottled is true while nextWrite waits for admission, and isAwaitingTurn while Server.throttled holds the connection.
	isThrottled, isAwaitingTurn bool
	// isEnding is set when no more requests are accepted. The connection closes when its queue is empty.
	isEnding bool
	// isClosed is set when no more replies are produced.
	isClosed bool
	// isEvicted is set when the loop is about to free the connection's buffers.
	isEvicted bool

	// quota is the cost that the connection may still incur in the iteration quotaIteration.
	quota          int
	quotaIteration uint64
	hasFullQuota   bool
	// lastResumeTime is when its last suspension ended, or when it last made progress while throttled.
	lastResumeTime time.Time

	keptInputSize, trackedSize int
	// arrivalTime is when the input being parsed arrived. It is zero until needed, and is kept during a pause.
	arrivalTime time.Time
	// stallDuration is how long that input may have waited for the loop before arrivalTime.
	stallDuration time.Duration
	// pauseTime is when the last pause of the input began.
	pauseTime time.Time
	// lastBlockedTime is when the connection was last found at its limit of unread replies.
	lastBlockedTime time.Time
	// lastHoldTime is when the queue last had to wait for a leader or a lease.
	lastHoldTime time.Time
	// lastDrainTime is when, at that limit, the unsent size last changed, to lastUnsentSize.
	lastDrainTime  time.Time
	lastUnsentSize int

	// nextWrite is the first write in stateQueued.
	nextWrite                   *request
	proposedCount, proposedSize int
	// proposalTerm is the term of the proposed writes, or 0 after one of them was dropped.
	proposalTerm raft.Term
	refusal      writeRefusal
	// readWaits holds, for each outstanding WaitForRead, the last sequence number that it covers.
	readWaits []uint64
	guess     *endpoint
	guessTime time.Time

	id   uint64
	name string
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(input []byte) (consumed int) {
	for consumed < len(input) && !c.isEnding && c.makeRoom() {
		if c.users != c.server.users && !c.refreshRole() {
			size := c.parsePendingRequest(input[consumed:])
			if consumed += size; size == 0 {
				break
			}
			continue
		}
		if c.queue.head == nil && c.mode == modeNormal && c.server.mayHoldLease {
			if consumed += c.serveGets(input[consumed:]); consumed == len(input) {
				break
			}
		}
		size := c.parseRequest(input[consumed:])
		if size == 0 {
			break
		}
		consumed += size
	}
	if c.isEnding {
		consumed = len(input)
	}
	c.keptInputSize = len(input) - consumed
	if c.keptInputSize > 0 || len(input) >= backlogInputSize {
		c.refusal.extendForBacklog(c.getEarliestArrivalTime())
	}
	if !c.isPaused {
		c.arrivalTime = time.Time{}
	}
	c.advanceQueue()
	return consumed
}

// parseRequest parses and dispatches one request. It returns 0 if input holds no complete request.
func (c *connection) parseRequest(input []byte) (consumed int) {
	arguments, consumed, err := c.parser.ParseRequest(input, c.server.arguments)
	if err != nil {
		c.addError(err)
		c.isEnding = errors.Is(err, resp.ErrProtocol) || c.pending != nil
	} else if len(arguments) > 0 {
		c.server.arguments = arguments
		c.dispatchRequest(arguments)
	}
	return consumed
}

// makeRoom reports whether the connection may accept another request, and pauses its input if not.
func (c *connection) makeRoom() bool {
	if c.isFull() {
		c.runQueue()
	}
	if c.isFull() || c.suspendIfOverQuota() {
		c.pauseInput()
		return false
	}
	return true
}

func (c *connection) pauseInput() {
	if !c.isPaused {
		c.isPaused, c.pauseTime = true, time.Now()
		c.socket.PauseInput()
	}
}

func (c *connection) resumeInput() {
	c.isPaused = false
	c.refusal.extendForPause(c.pauseTime)
	c.socket.ResumeInput()
}

func (c *connection) isFull() bool {
	return c.isThrottled || c.queue.count >= MaxQueuedRequests || c.queue.size >= MaxQueuedSize || c.isOutputFull()
}

func (c *connection) getArrivalTime() time.Time {
	if c.arrivalTime.IsZero() {
		c.arrivalTime, c.stallDuration = time.Now().Add(-c.socket.GetInputDelay()), c.socket.GetLoop().GetStallDuration()
	}
	return c.arrivalTime
}

func (c *connection) getEarliestArrivalTime() time.Time {
	arrivalTime := c.getArrivalTime()
	return arrivalTime.Add(-c.stallDuration)
}

// newRequest returns a request to be filled in and pushed.
func (c *connection) newRequest(command *command, keySlot int) *request {
	r := requestPool.Get().(*request)
	r.connection, r.command, r.version, r.slot, r.arrivalTime = c, command, c.version, keySlot, c.getArrivalTime()
	r.stallDuration = c.stallDuration
	return r
}

// addReply answers the request being parsed, after the requests before it.
func (c *connection) addReply(reply []byte) {
	c.spendQuota(len(reply))
	if c.queue.head == nil {
		c.socket.Output = append(c.socket.Output, reply...)
		return
	}
	r := c.newRequest(nil, 0)
	r.state, r.reply = stateAnswered, append(r.reply, reply...)
	c.queue.pushRequest(r)
}

func (c *connection) addError(err error) {
	c.server.counters.InvalidRequests++
	c.spendQuota(errorCost)
	c.addReply(appendError(nil, err))
}

// popRequest removes the head request, whose reply is in the output.
func (c *connection) popRequest() {
	if c.nextWrite == c.queue.head {
		c.skipNextWrite()
	}
	c.queue.popRequest()
}

// advanceQueue does all work that is possible now. It may call into the replica, so the replica's callbacks
// use schedule instead.
func (c *connection) advanceQueue() {
	if !c.isClosed {
		c.runQueue()
		switch {
		case c.isEnding && c.queue.head == nil:
			c.closeAfterReplies()
		case c.isOutputFull():
			c.pauseInput() // The loop calls HandleDrain only during a pause.
			c.checkUnreadReplies()
		case c.isPaused && !c.isFull() && !c.isSuspended:
			c.resumeInput()
		}
	}
	c.commitOutput()
}

// runQueue answers requests from the head until one has to wait, and proposes the writes behind it.
func (c *connection) runQueue() {
	for c.queue.head != nil && c.runHead() {
	}
	c.proposePipelinedWrites(math.MaxInt)
}

// runHead reports whether it answered at least the head request.
func (c *connection) runHead() bool {
	r := c.queue.head
	switch {
	case r.state == stateAnswered:
		c.popAnswered()
		return true
	case r.state == stateProposed:
		return c.expireHeldWrite()
	case r.state != stateQueued || c.isOutputFull():
		return false
	case r.isWrite():
		return c.runHeadWrite()
	}
	return !c.suspendIfOverQuota() && c.runHeadReads()
}

func (c *connection) popAnswered() {
	for r := c.queue.head; r != nil && r.state == stateAnswered; r = c.queue.head {
		c.socket.Output = append(c.socket.Output, r.reply...)
		c.popRequest()
	}
}

// finishCallback ends a callback of the replica.
func (c *connection) finishCallback() {
	if c.queue.head != nil || c.isPaused || c.isEnding {
		c.scheduleAdvance()
	}
	c.commitOutput()
}

// commitOutput is the last step of every event. It may close this connection.
func (c *connection) commitOutput() {
	if c.socket.CountUnsent() > 0 {
		c.socket.MarkDirty()
	}
	c.trackMemory()
	if c.server.counters.BufferBytes > c.server.options.MaxBufferMemory {
		c.server.evictConnections()
	}
}

func (c *connection) scheduleAdvance() {
	if !c.isScheduled {
		c.isScheduled = true
		c.server.scheduled = append(c.server.scheduled, c)
	}
}

// schedulePoll makes the connection advance after a route change, or within pollInterval.
func (c *connection) schedulePoll() {
	if !c.isPolled {
		c.isPolled = true
		c.server.polled = append(c.server.polled, c)
	}
}

// dropRequests abandons the queue. Proposed writes still take their course.
func (c *connection) dropRequests() {
	c.isEnding, c.isClosed = true, true
	c.queue, c.nextWrite = requestQueue{}, nil
}

func (c *connection) closeAfterReplies() {
	c.dropRequests()
	c.socket.CloseAfterFlush()
}

// HandleDrain implements eventloop.DrainHandler.
func (c *connection) HandleDrain() { c.scheduleAdvance() }

// HandleEndOfInput implements eventloop.EndOfInputHandler.
func (c *connection) HandleEndOfInput() {
	c.isEnding = true
	c.advanceQueue()
}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(err error) {
	c.logHandshakeFailure(err)
	c.endAuthentication()
	c.dropRequests()
	c.keptInputSize = 0
	c.trackMemory()
	c.server.counters.ConnectedClients--
}
