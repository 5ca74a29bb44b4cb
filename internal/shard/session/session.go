// Package session executes the requests of one client connection on a replica, in the order of their arrival.
// It pipelines writes, confirms the reads between them, and holds, throttles, redirects or refuses what cannot
// run. It has no socket, goroutine or clock of its own. All methods run on the replica's goroutine.
package session

import (
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// MaxQueuedRequests and MaxQueuedSize bound the unanswered requests of a session, which include
	// its writes in flight. At either limit the node stops reading from the connection.
	MaxQueuedRequests = 4096
	MaxQueuedSize     = 4 << 20
	// Reads between two writes in flight can wait neither for the client nor for a quota. maxOrderedReplySize
	// bounds their unsent replies, and from maxOrderedReadCost the second write is not pipelined.
	maxOrderedReplySize = 64 << 20
	maxOrderedReadCost  = 256 << 10

	// beginning precedes every time that Host.Now returns.
	beginning clock.Instant = -1 << 62
)

// Connection is the transport of a session: its flow control and its scheduling. The results decide when a
// request runs, never its order. The unit of a cost is the time to copy one byte of a reply.
type Connection interface {
	// GetInputDelay returns how long ago the input being parsed arrived, and how much longer it may have waited.
	GetInputDelay() (delay, stallDuration time.Duration)
	// CountUnsent returns the size of the output that the client has not been sent, and GetUnsentLimit its limit.
	CountUnsent() int
	GetUnsentLimit() int
	// IsOutputFull reports whether no request may start until the client has read more.
	IsOutputFull() bool

	// GetQuota returns the cost that reads may still incur now.
	GetQuota() int
	SpendQuota(cost int)
	EndQuota()
	// DeferBulkRead reports whether a read of this cost must wait for the next quota. It is false with a full quota.
	DeferBulkRead(cost int) bool
	HasFullQuota() bool
	// SuspendIfOverQuota reports whether the quota is spent, and if so calls RunQueue with the next one.
	SuspendIfOverQuota() bool

	// ScheduleAdvance requests a call of RunQueue after the replica's Process.
	ScheduleAdvance()
	// SchedulePoll requests a call of RunQueue after a route change, or within a small fraction of request_timeout.
	SchedulePoll()
	// FinishCallback ends a callback of the replica, which may have added output. Unless the session
	// is empty, it implies ScheduleAdvance.
	FinishCallback()
}

// Session holds the unanswered requests of one connection.
type Session struct {
	group      *Group
	connection Connection
	output     *[]byte
	queue      requestQueue
	// user has sent the requests that are queued from now on.
	user     string
	deadline clock.Instant
	class    classEvidence
	isClosed bool
	// isTruncated implies isClosed.
	isTruncated bool

	// arrivalTime is when the input being parsed arrived. It is measured when first needed, which sets hasArrivalTime.
	hasArrivalTime bool
	arrivalTime    clock.Instant
	// lastRequestTime is the arrival of the last queued read or write. lastInputTime is measured only after a refusal.
	lastRequestTime, lastInputTime clock.Instant
	// hasPartialInput is true if the last input left bytes unparsed. backlogTime is when one last did, or was large.
	hasPartialInput bool
	backlogTime     clock.Instant
	// lastHoldTime is when the queue last had to wait for a leader or a lease.
	lastHoldTime clock.Instant
	// timeoutStartTime is the earliest time from which request_timeout counts.
	timeoutStartTime clock.Instant

	// nextWrite is the first write in stateQueued.
	nextWrite                   *Request
	proposedCount, proposedSize int
	// largestProposalSize is the size of the largest write since proposedCount was last 0.
	largestProposalSize int
	// reservedSize is the expected size of the replies that the proposed writes will add when they are applied.
	reservedSize int
	// firstWriteTerm is the term in which this node first led with a write at the head of the queue, or 0.
	firstWriteTerm raft.Term
	// proposalTerm is the term of the proposed writes, or 0 after one of them was dropped.
	proposalTerm   raft.Term
	refusal        writeRefusal
	cancellation   cancellation
	library        Library
	redirectedKeys redirectedKeys
	// hasPipelinedWrites is true once a write and another request were unanswered together.
	hasPipelinedWrites  bool
	hasIndependentReads bool
	// isThrottled is true while nextWrite waits for admission, and isInThrottleQueue while Group.throttled holds the session.
	isThrottled, isInThrottleQueue bool
	throttleCause                  throttleCause
	backpressure                   backpressure
	// isBlocked is true while programSchedule.blocked holds the session.
	isBlocked bool
	// hasBegunProgram is true once beginProgram has accepted one.
	hasBegunProgram bool

	// idRequests holds the requests with an idRead, in the order of their arrival.
	idRequests      []*Request
	readWaits       []readWait
	confirmed       confirmedReads
	deferred        deferredReads
	acceptsFollower bool
	leaseMode       leaseMode
	// redirectedSequence is the last request that was queued when a write was redirected.
	redirectedSequence uint64
	// isRedirectedSinceRoleChange is true if a request of this shard got MOVED after the last SetFollowerReads.
	isRedirectedSinceRoleChange bool
	lastReadSequence            uint64
	guessedAddress              string
	guessTime                   clock.Instant
}

// Init prepares a session that appends its replies to *output. The session must not be copied afterwards.
func (s *Session) Init(group *Group, connection Connection, output *[]byte) {
	*s = Session{
		group: group, connection: connection, output: output,
		lastHoldTime: beginning, timeoutStartTime: beginning, guessTime: beginning, backlogTime: beginning,
		class: classEvidence{paymentTime: beginning, bulkTime: beginning},
	}
	s.ResetLeaseReads()
}

// IsEmpty reports whether every request has been answered or deferred. Only then may the caller add to the output itself.
func (s *Session) IsEmpty() bool { return s.queue.head == nil }

// IsFull reports whether the caller must stop adding requests.
func (s *Session) IsFull() bool {
	maxCount := MaxQueuedRequests
	if s.refusal.isObsolete {
		maxCount = maxRefusedRequests
	}
	return s.isThrottled || s.queue.count >= maxCount || s.queue.size >= MaxQueuedSize
}

// HasWritesInFlight reports whether a proposed write awaits its outcome.
func (s *Session) HasWritesInFlight() bool { return s.proposedCount > 0 }

// CountRequests returns the number of unanswered requests.
func (s *Session) CountRequests() int { return s.queue.count }

// GetQueuedSize returns the size of the unanswered requests and of their waiting or reserved replies.
func (s *Session) GetQueuedSize() int {
	return s.queue.size + s.reservedSize + (len(s.refusal.hashes)+len(s.redirectedKeys))*refusedHashSize
}

// CountBehindNextWrite returns the number of requests behind the first write that is not proposed.
func (s *Session) CountBehindNextWrite() int {
	if s.nextWrite == nil {
		return 0
	}
	return int(s.queue.lastSequence - s.nextWrite.sequence)
}

// QueueRead adds a read. It copies arguments, which excludes the command name.
func (s *Session) QueueRead(command *Command, version resp.Version, keySlot int, arguments [][]byte) {
	r := s.newRequest(command, version, keySlot)
	r.copyArguments(arguments)
	r.acceptsFollower = r.acceptsFollower || command.IsKeyless
	s.queue.pushRequest(r)
	s.beginIDRead(r, appendIDName(nil, command, r.Arguments))
	s.lastReadSequence = r.sequence
	s.hasPipelinedWrites = s.hasPipelinedWrites || s.nextWrite != nil || s.proposedCount > 0
}

// QueueWrite adds a valid write, unless its encoding exceeds kv.MaxCommandSize.
func (s *Session) QueueWrite(command *Command, version resp.Version, keySlot int, write *kv.Command) error {
	if s.deferred.isEnabled {
		return errUnorderedWrite
	}
	r := s.newRequest(command, version, keySlot)
	if r.data = kv.AppendCommand(r.data, write); len(r.data) > kv.MaxCommandSize {
		return fmt.Errorf("%w: write has %d bytes, the maximum command size is %d", resp.ErrLimit, len(r.data), kv.MaxCommandSize)
	}
	r.copiesValue, r.returnsPrevious, r.deadline = write.CopiesValue(), write.ReturnsPrevious, s.deadline
	if writepolicy.IsPayment(write) {
		s.markPayment(r)
	}
	s.hasPipelinedWrites = s.hasPipelinedWrites || !s.IsEmpty()
	if s.nextWrite == nil {
		s.nextWrite = r
	}
	s.queue.pushRequest(r)
	return nil
}

// SetUser sets the user to whom the feed attributes the writes that are queued from now on.
func (s *Session) SetUser(user string) { s.user = user }

// SetDeadline sets writepolicy.Write.Deadline for the writes that are queued from now on.
func (s *Session) SetDeadline(deadline clock.Instant) { s.deadline = deadline }

// AddReply answers a request that needs no replica, after the requests before it.
func (s *Session) AddReply(reply []byte) {
	if s.IsEmpty() {
		*s.output = append(*s.output, reply...)
		return
	}
	r := s.newRequest(nil, 0, 0)
	r.state, r.reply = stateAnswered, append(r.reply, reply...)
	s.queue.pushRequest(r)
}

// RefreshLastReply replaces the argument of the last AddReply, which is still queued, by the result of appendReply
// once the requests before it have executed. appendReply may run several times, and inside a callback of the replica.
func (s *Session) RefreshLastReply(appendReply func(output []byte) []byte) {
	s.queue.tail.refreshReply = appendReply
}

func (s *Session) newRequest(command *Command, version resp.Version, keySlot int) *Request {
	s.measureArrival()
	r, isPooled := s.group.requestPool.Get().(*Request)
	if !isPooled {
		r = new(Request)
	}
	r.session, r.command, r.Version, r.slot = s, command, version, keySlot
	r.arrivalTime, r.acceptsFollower, r.user = s.arrivalTime, s.acceptsFollower, s.user
	if command != nil {
		s.lastRequestTime = s.arrivalTime
	}
	return r
}

// RunQueue answers requests from the head until one has to wait, and proposes the writes behind it. It calls
// into the replica, so it must not run inside a callback of the replica.
func (s *Session) RunQueue() {
	if s.refusal.isActive && s.mayResumeWrites() {
		s.refusal = writeRefusal{}
	}
	for s.queue.head != nil && s.runHead() {
	}
	s.proposePipelinedWrites(math.MaxInt)
	if s.refusal.isActive {
		s.pollRefusal()
	}
}

// runHead reports whether it answered at least the head request.
func (s *Session) runHead() bool {
	r := s.queue.head
	switch {
	case r.state == stateAnswered:
		s.popAnswered()
		return true
	case r.state == stateProposed:
		return s.expireHeldWrite()
	case s.connection.IsOutputFull():
		return false
	case s.followsRefusal(r):
		return s.repeatRefusal()
	case s.isWaitingForIDs(r):
		return s.holdForIDs()
	case r.isWrite():
		return s.runHeadWrite()
	}
	return !s.connection.SuspendIfOverQuota() && s.runHeadReads()
}

func (s *Session) popAnswered() {
	for r := s.queue.head; r != nil && r.state == stateAnswered; r = s.queue.head {
		s.answerHead(r.appendReply(*s.output))
	}
}

// popRequest removes the head request, whose reply is in the output.
func (s *Session) popRequest() {
	if r := s.queue.head; r.command != nil && s.group.OnReply != nil {
		s.group.OnReply(r.isWrite(), r.arrivalTime)
	}
	if s.nextWrite == s.queue.head {
		s.skipNextWrite()
	}
	s.endIDRead(s.queue.head)
	s.queue.popRequest()
}

// Close abandons the queue, and no more replies are produced. Proposed writes may still commit.
func (s *Session) Close() {
	s.endIDReads()
	s.isClosed, s.queue, s.nextWrite, s.deferred = true, requestQueue{}, nil, deferredReads{}
	s.setLateRefresh(false)
}

// IsClosed reports whether Close has been called.
func (s *Session) IsClosed() bool { return s.isClosed }
