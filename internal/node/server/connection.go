package server

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// connection is one client connection. On a node, a GET that has nothing ahead of it is served from the input
// buffer. Every other read, and every write, passes through the session, which orders execution and replies.
type connection struct {
	server  *Server
	socket  *eventloop.Conn
	parser  resp.RequestParser
	session Session
	// node is the same session on a node, and nil on a gateway.
	node *nodeSession
	// link is nil until CLIENT READLINK.
	link    *readLink
	version resp.Version
	mode    connectionMode
	// deadlineMilliseconds is the argument of the last CLIENT DEADLINE, or 0.
	deadlineMilliseconds int64
	// pinnedIncarnation is the reply to the last CLIENT INCARNATION, or empty.
	pinnedIncarnation string

	// role and rules are valid while users equals the server's. Both are nil unless the cluster is secured.
	users   *security.Users
	role    role
	rules   *security.Rules
	login   login
	pending *pendingState
	// announcedUser is the result of the last ASUSER, or empty.
	announcedUser string
	// mayHoldWritesOfFormerLogin is explained at recordLoginChange.
	mayHoldWritesOfFormerLogin bool
	usersRefusal               usersRefusal

	isPaused, isScheduled, isPolled, isSuspended, isTracked bool
	// isMoving is true from BeginMove until the end of the Move.
	isMoving bool
	// isEnding is set when no more requests are accepted. The connection closes when its queue is empty.
	isEnding bool
	// earliestCloseTime, unless zero, delays that close.
	earliestCloseTime time.Time
	// flushDeadline, unless zero, is when maxFlushDelay ends.
	flushDeadline time.Time
	// refusesLease is true after CLIENT LEASE OFF. wasIdle is true if no input has followed CloseIdleConnections.
	refusesLease, wasIdle bool
	// isEvicted is set when the loop is about to free the connection's buffers.
	isEvicted bool
	// libraryEvidence is the strength of the evidence for the present library.
	libraryEvidence libraryEvidence
	// hasSentNameAlone is true if nothing followed the last CLIENT SETINFO LIB-NAME in the input.
	hasSentNameAlone bool
	// followingInput is the input behind the request that is being dispatched.
	followingInput []byte
	lookahead      lookahead
	// refusedPrefix is the start of the oversized request that the parser is discarding, or nil.
	refusedPrefix []byte
	// requestCount is the number of dispatched requests and frames. It was sampledRequestCount at the last SampleActivity.
	requestCount, sampledRequestCount uint64

	// transaction is not nil in modeTransaction. awaitsLocalCommands is true while an EXEC with local commands, or with closeIfUncertain, is unanswered.
	transaction         *transaction
	awaitsLocalCommands bool

	// wasMultiAlone is isSentAlone for the last MULTI. mayNameLostScript is true if a predecessor has not passed all of its scripts.
	wasMultiAlone, mayNameLostScript bool
	// splitsPipelines is explained at detectSplitPipeline.
	splitsPipelines bool
	// withholdsQueuedReply is precedesWatchedExec until that EXEC is dispatched, within the same parseRequest.
	withholdsQueuedReply bool

	// streamRead is the unanswered XREAD, or nil.
	streamRead *streamRead

	// quota is the cost that the connection may still incur in the iteration quotaIteration.
	quota          int
	quotaIteration uint64
	hasFullQuota   bool
	// isResumed is true if that quota ended a suspension.
	isResumed bool

	keptInputSize, trackedSize int
	// adoptedInputSize is the part of keptInputSize that a predecessor has passed. It is no buffer memory, because with TLS
	// it can be the whole content of the socket, which the kernel held before.
	adoptedInputSize int
	// awaitsInputSpace and hasInputSpace describe the reservation for a large incomplete request.
	awaitsInputSpace, hasInputSpace bool
	// lastBlockedTime is when the connection was last found at its limit of unread replies.
	lastBlockedTime time.Time
	// lastDrainTime is when, at that limit, the untransmitted size last changed, to lastUnsentSize.
	lastDrainTime  time.Time
	lastUnsentSize int

	id   uint64
	name string
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(input []byte) (consumed int) {
	for consumed < len(input) && !c.isEnding && c.ensureQueueCapacity() {
		if c.users != c.server.users && !c.refreshRole() {
			size := c.parsePendingRequest(input[consumed:])
			if consumed += size; size == 0 {
				break
			}
			continue
		}
		if c.mode == modeNormal && c.node.mayServeGets() && c.mayReadWithoutAccessCheck() {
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
	c.keptInputSize, c.wasIdle = len(input)-consumed, false
	c.adoptedInputSize = max(c.adoptedInputSize-consumed, 0)
	if c.node != nil {
		c.node.FinishInput(len(input), c.keptInputSize, c.isPaused)
	}
	c.limitPartialInput(consumed)
	c.advanceQueue()
	return consumed
}

// parseRequest parses and dispatches one request. It returns 0 if input holds no complete request.
func (c *connection) parseRequest(input []byte) (consumed int) {
	if c.link != nil {
		return c.parseFrames(input)
	}
	if c.mayHoldWritesOfFormerLogin && c.session.IsEmpty() {
		c.mayHoldWritesOfFormerLogin = false
	}
	arguments, consumed, err := c.parser.ParseRequest(input, c.server.arguments)
	if err != nil || c.refusedPrefix != nil {
		c.detectRefusedWatch(input[:consumed])
	}
	if err != nil {
		c.addError(err)
		c.isEnding = errors.Is(err, resp.ErrProtocol) || c.pending != nil
	} else if len(arguments) > 0 {
		c.server.arguments = arguments
		c.requestCount++
		c.followingInput = input[consumed:]
		c.detectSplitPipeline()
		hasWatches := c.transaction != nil && len(c.transaction.watches.revisions) > 0
		err := c.runCommand(arguments)
		if c.followingInput = nil; errors.Is(err, errNeedsMoreInput) {
			return 0
		} else if err != nil {
			c.addWithheldReply()
			if hasWatches && errors.Is(err, c.getUnconfirmedUsersError()) {
				c.hideUsersRefusalFromWatcher()
			} else {
				c.addError(err)
			}
			c.isEnding = c.isEnding || isIncarnationCheck(arguments)
		} else if c.withholdsQueuedReply {
			consumed += c.parseRequest(input[consumed:])
		}
	}
	return consumed
}

// ensureQueueCapacity reports whether the connection may accept another request, and pauses its input if not.
func (c *connection) ensureQueueCapacity() bool {
	if c.isFull() && (!c.runQueue() || c.isEnding) { // The reply to EXEC can end the connection.
		return false
	}
	if c.isFull() || c.SuspendIfOverQuota() {
		c.pauseInput()
		return false
	}
	return true
}

// runQueue reports whether the session is still open. It closes the connection after a truncation, which
// AdmitThrottledWrites can cause too.
func (c *connection) runQueue() bool {
	if !c.session.IsClosed() {
		c.session.RunQueue()
	}
	if c.node != nil && c.node.IsTruncated() {
		c.closeAfterReplies()
	}
	return !c.session.IsClosed()
}

func (c *connection) pauseInput() {
	if !c.isPaused {
		c.isPaused = true
		c.socket.PauseInput()
		c.watchInput()
	}
}

func (c *connection) resumeInput() {
	c.isPaused = false
	if c.node != nil {
		c.node.RestartIdleTime()
	}
	c.socket.ResumeInput()
}

func (c *connection) isFull() bool {
	return c.session.IsFull() || c.IsOutputFull() || c.hasWriteBacklog() || c.isAwaitingTransaction() || c.isLeaving() || c.streamRead != nil
}

// GetInputDelay implements session.Connection.
func (c *connection) GetInputDelay() (delay, stallDuration time.Duration) {
	return c.socket.GetInputDelay(), c.socket.GetLoop().GetStallDuration()
}

// addReply answers the request being parsed, after the requests before it.
func (c *connection) addReply(reply []byte) {
	c.SpendQuota(len(reply))
	c.session.AddReply(reply)
}

func (c *connection) addError(err error) {
	c.server.counters.InvalidRequests++
	c.SpendQuota(errorCost)
	c.abortTransaction()
	c.addReply(appendError(nil, err))
}

// advanceQueue does all work that is possible now. It may call into the replica, so the replica's callbacks
// use schedule instead.
func (c *connection) advanceQueue() {
	if c.runQueue() {
		c.pollLookahead()
		switch {
		case !c.hasRequestInProgress() && (c.isEnding || !c.isPaused && c.node != nil && c.node.IsCloseDue() && !c.waitForWatch()) && !c.node.hasDeferredReads() &&
			!c.waitForTransmission() && !c.waitForCloseTime():
			if !c.isEnding && c.node.MayCloseReorder() {
				c.session.AddReply([]byte(session.MalformedReply))
				// With TLS, a pool does not notice the close. The reset fails its next write, which it retries, before
				// it reads MalformedReply. A client that is still writing would resend executed requests after a reset.
				if c.node.IsInputIdle() {
					c.socket.AbortAfterDelivery()
				}
			}
			c.closeAfterReplies()
		case c.IsOutputFull():
			c.pauseInput() // The loop calls HandleDrain only during a pause.
			c.checkUnreadReplies()
		case c.isLeaving():
			c.pauseInput()
			c.SchedulePoll()
		case c.isPaused && !c.isFull() && !c.isSuspended && !c.awaitsInputSpace && !c.isMoving:
			c.resumeInput()
		}
	}
	c.commitOutput()
}

// hasRequestInProgress includes a feed command that a gateway has forwarded outside the session, but no XREAD between two rounds.
func (c *connection) hasRequestInProgress() bool {
	return !c.session.IsEmpty() || c.streamRead != nil && !c.streamRead.isBlocked()
}

// FinishCallback ends a callback of the replica.
func (c *connection) FinishCallback() {
	if !c.session.IsEmpty() || c.isPaused || c.isEnding {
		c.ScheduleAdvance()
	}
	c.commitOutput()
}

// commitOutput is the last step of every event. It may close this connection.
func (c *connection) commitOutput() {
	if c.socket.CountUnsent() > 0 {
		c.socket.MarkDirty()
	}
	c.trackMemory()
	if c.server.counters.BufferBytes > c.server.settings.MaxBufferMemory {
		c.server.evictConnections()
	}
}

func (c *connection) ScheduleAdvance() {
	if !c.isScheduled {
		c.isScheduled = true
		c.server.scheduled = append(c.server.scheduled, c)
	}
}

// SchedulePoll makes the connection advance after a route change, or within pollInterval.
func (c *connection) SchedulePoll() {
	if !c.isPolled {
		c.isPolled = true
		c.server.polled = append(c.server.polled, c)
	}
}

// dropRequests abandons the queue. Proposed writes still take their course.
func (c *connection) dropRequests() {
	c.isEnding = true
	c.endTransaction()
	c.session.Close()
}

// waitForTransmission reports whether the close must wait, because its timeout would discard the replies of a client
// that reads them later.
func (c *connection) waitForTransmission() bool {
	if c.role == roleConnect || c.socket.CountUntransmitted() < eventloop.BulkSize {
		return false
	}
	c.SchedulePoll()
	return true
}

// waitForCloseTime reports whether the close must wait for earliestCloseTime.
func (c *connection) waitForCloseTime() bool {
	if !time.Now().Before(c.earliestCloseTime) {
		return false
	}
	c.SchedulePoll()
	return true
}

func (c *connection) closeAfterReplies() {
	c.dropRequests()
	c.socket.CloseAfterFlush()
}

// HandleDrain implements eventloop.DrainHandler.
func (c *connection) HandleDrain() { c.ScheduleAdvance() }

// HandleEndOfInput implements eventloop.EndOfInputHandler.
func (c *connection) HandleEndOfInput() {
	c.isEnding = true
	c.watchInput()
	c.advanceQueue()
}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(err error) {
	c.logHandshakeFailure(err)
	c.endAuthentication()
	if c.server.admission != nil {
		delete(c.server.admission.authenticated, c)
	}
	c.dropRequests()
	c.keptInputSize = 0
	c.releaseInputSpace()
	c.trackMemory()
	c.server.counters.ConnectedClients--
	delete(c.server.connections, c)
	c.unregisterClient()
}
