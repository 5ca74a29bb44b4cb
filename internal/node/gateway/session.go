package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	nodesession "github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// A session admits requests until their expected replies fill windowSize, because the connections to the nodes are
// shared and can therefore never be paused. The minimum weights allow 256 reads or 4,096 writes.
const (
	windowSize     = 1 << 20
	minReadWeight  = 4 << 10
	minWriteWeight = 256
	// valueWeight is that of each stored value that a write can return. The reply to a write cannot be fetched again,
	// so the window must bound it whatever the earlier replies were: to 32 values.
	valueWeight = windowSize / 32
	// initialReplySize is assumed until a session has had a reply.
	initialReplySize = windowSize / 2
)

// bulkSize is the size in flight up to which a node admits the writes of a connection from its reserve.
const bulkSize = nodesession.BulkSize

const uncertainPrefix, refusalPrefix = "UNCERTAIN the write may or may not take effect: ", "TRYAGAIN the request was not executed: "

var errNoSlotMap = errors.New("the gateway has not reached the cluster yet")

// session implements server.Session. It admits requests to their slotQueue in the order of their arrival, and
// appends their replies in that order.
type session struct {
	backend *backend
	id      uint64
	client  server.Client
	socket  *eventloop.Conn

	// nextAdmitted is the first request that is not admitted yet.
	head, tail, nextAdmitted *request
	requestCount             int
	// dataSize counts the commands, and replySize the replies that wait for earlier ones.
	dataSize, replySize int

	// These describe the admitted requests that are not answered.
	admittedWeight, writeCount, keylessCount int
	// routedWriteCount of those writes are in a router.
	routedWriteCount int
	// expectedReplySize is the size of the largest recent reply.
	expectedReplySize int
	// progressTime is the earliest time from which the retry timeout of a request counts.
	progressTime time.Duration
	// paymentEndTime is nodesession.PaymentMemory after the last write with a request ID.
	paymentEndTime time.Duration
	// awaitsBulkRead is true while bulkReads holds the session.
	awaitsBulkRead bool
	// changedSlots may have a request that can start.
	changedSlots []int
	refusals     refusalSet
	arrivals     arrivalLog
	turn         admissionTurn

	// isOrphaned is explained at maxOrphanAge.
	isOrphaned bool
	probe      closeProbe
	timeout    clientTimeout

	hasHadReply, requiresQuorum, isScheduled, isClosed bool
}

// QueueRequest implements server.Session.
func (s *session) QueueRequest(source *server.DataRequest) error {
	if source.Slot == server.NoSlot {
		return s.queueSpanningRead(source)
	}
	r := s.newRequest(source.Slot, source.Version)
	if r.data = resp.AppendCommand(r.data, source.Arguments...); len(r.data) > resp.MaxRequestSize {
		return fmt.Errorf("%w: request has %d bytes, the maximum request size is %d", resp.ErrLimit, len(r.data), resp.MaxRequestSize)
	}
	r.filterReply, r.valueCount = source.GetGatewayFilter(), source.CountReturnedValues()
	if r.isScript, r.isReadOnlyScript, r.hasRules = source.IsScript(), source.IsReadOnlyScript(), source.HasRules(); source.IsDeduplicated() {
		r.class, r.isSequenceable = routing.DeduplicatedWrite, readlink.IsWriteCommand(source.Arguments[0])
		s.paymentEndTime = s.backend.coarseTime + nodesession.PaymentMemory
	} else if source.IsWrite() {
		r.class = routing.PlainWrite
	} else {
		r.operation = readlink.FindOperation(source.GetName())
	}
	s.pushRequest(r)
	return nil
}

// newRequest returns a read without a command.
func (s *session) newRequest(keySlot int, version resp.Version) *request {
	r := s.backend.freeRequests.takeValue()
	r.session, r.slot, r.version, r.requiresQuorum = s, keySlot, version, s.requiresQuorum
	r.user, r.inputOffset = s.client.GetUser(), s.client.GetInputOffset()
	r.startTime, r.deadline = s.arrivals.findTime(r.inputOffset, s.backend.coarseTime), s.timeout.computeDeadline()
	return r
}

// AddReply implements server.Session.
func (s *session) AddReply(reply []byte) {
	if s.IsEmpty() {
		s.socket.Output = append(s.socket.Output, reply...)
		return
	}
	r := s.newRequest(0, 0)
	r.reply, r.isAnswered = append(r.reply, reply...), true
	s.pushRequest(r)
}

func (s *session) pushRequest(r *request) {
	if s.tail == nil {
		s.head = r
	} else {
		s.tail.next = r
	}
	if s.tail = r; s.nextAdmitted == nil {
		s.nextAdmitted = r
	}
	s.requestCount++
	s.dataSize += len(r.data)
	s.replySize += len(r.reply)
}

// RunQueue implements server.Session. It calls routers, so their callbacks use scheduleRun instead.
func (s *session) RunQueue() {
	for s.head != nil && (s.head.isAnswered || s.expireHead()) {
		s.popRequest()
	}
	if s.head != nil && !s.client.IsOutputFull() {
		if s.head.isPostponed {
			s.head.queue.startRequests()
		}
		s.admitRequests()
	}
	for len(s.changedSlots) > 0 {
		last := len(s.changedSlots) - 1
		queue := s.backend.slotQueues[s.getQueueKey(s.changedSlots[last])]
		if s.changedSlots = s.changedSlots[:last]; queue != nil {
			queue.startRequests()
		}
	}
}

func (s *session) scheduleRun() {
	if !s.isScheduled {
		s.isScheduled = true
		s.backend.scheduled.Push(s)
	}
}

func (s *session) popRequest() {
	r := s.head
	if s.head = r.next; s.head == nil {
		s.tail = nil
	}
	if s.nextAdmitted == r {
		s.nextAdmitted = r.next
	}
	s.requestCount--
	s.dataSize -= len(r.data)
	s.replySize -= len(r.reply)
	reply, isComplete := r.reply, true
	if r.merger != nil {
		reply, isComplete = r.merger.addPart(s, reply)
	}
	if isComplete && r.filterReply != nil {
		s.socket.Output = r.filterReply(s.socket.Output, reply)
	} else {
		s.socket.Output = append(s.socket.Output, reply...)
	}
	if isComplete {
		s.probe.recordOutput(s.backend.coarseTime)
	}
	if r.isExpired {
		r.next, r.merger, r.reply = nil, nil, r.reply[:0]
	} else {
		s.backend.releaseRequest(r)
	}
}

func (s *session) admitRequests() {
	for r := s.nextAdmitted; r != nil; r = s.nextAdmitted {
		switch {
		case r.isAnswered:
		case s.refusals.precedesRequest(r):
			s.answerWithFailure(r, errFollowsRefusal)
		case s.backend.table == nil:
			if s.backend.coarseTime-r.startTime < s.backend.options.RetryTimeout {
				s.detectOrphan(r) // The first attempt restarts the wait of r.
				s.backend.awaitingTable[s] = struct{}{}
				return
			}
			r.fanOut = nil
			s.refuseWritesBehind(r)
			s.answerWithFailure(r, errNoSlotMap)
		case s.mayAdmit(r) && (r.class.IsWrite() || s.backend.bulkReads.admitRead(r) && s.backend.admission.admitRead(s)):
			r.weight = max(s.expectedReplySize, minReadWeight)
			if r.class.IsWrite() {
				r.weight = max(s.expectedReplySize, minWriteWeight, r.valueCount*valueWeight)
			} else {
				s.backend.bulkReads.recordStart(r)
			}
			s.countAdmitted(r, 1)
			if r.fanOut != nil {
				r.fanOut.startParts()
			} else {
				s.findQueue(r.slot).pushRequest(r)
			}
		default:
			return
		}
		s.nextAdmitted = r.next
	}
}

// mayAdmit keeps the requests to whole shards in order with the writes of all slots, also between the rounds of a fanOut.
func (s *session) mayAdmit(r *request) bool {
	if r.class.IsWrite() && s.keylessCount > 0 || r.slot >= slot.Count && s.writeCount > 0 {
		return false
	}
	return s.admittedWeight < windowSize && (r == s.head || s.hasReplySpace())
}

// isBulk reports whether the session gets large replies, or has a deep pipeline of writes. The pipeline of a
// new session may be either.
func (s *session) isBulk(r *request) bool {
	if !s.hasHadReply && s.requestCount == 1 {
		return s.dataSize > bulkSize
	}
	return s.expectedReplySize > bulkSize || r.class.IsWrite() && s.dataSize > bulkSize && !s.backend.maySequenceBacklog(r)
}

// maxSequencedBacklog bounds the writes of deep pipelines behind which the payments of other sessions wait in a write channel.
const maxSequencedBacklog = 512

// maySequenceBacklog keeps the payments that an overload has queued on the write channel, because they would cost a node more.
func (b *backend) maySequenceBacklog(r *request) bool {
	index, _ := b.findShardIndex(r)
	return r.isSequenceable && b.shards[index].main.router.PrepareWriteChannel(maxSequencedBacklog)
}

// isPaced reports whether a request may yield to payments. None of the session's own may wait behind it.
func (s *session) isPaced(class routing.Class) bool {
	return class == routing.PlainWrite && s.dataSize > bulkSize && s.backend.coarseTime >= s.paymentEndTime
}

func (s *session) recordReply(size int) {
	if !s.hasHadReply {
		s.hasHadReply, s.expectedReplySize = true, bulkSize
	}
	s.expectedReplySize, s.progressTime = max(size, s.expectedReplySize-s.expectedReplySize/8), s.backend.coarseTime
}

func (s *session) hasReplySpace() bool {
	return s.replySize+s.socket.CountUnsent() < s.client.GetUnsentLimit()
}

// countAdmitted adds r to the totals if sign is 1, and removes it if sign is -1.
func (s *session) countAdmitted(r *request, sign int) {
	s.admittedWeight += sign * r.weight
	if r.class.IsWrite() {
		s.writeCount += sign
	}
	if r.slot >= slot.Count {
		s.keylessCount += sign
	}
}

// finishRequest ends r, whose reply is set and which no router holds.
func (s *session) finishRequest(r *request) {
	if r.queue != nil {
		s.countAdmitted(r, -1)
		r.queue.removeRequest(r)
	}
	if r.fanOut != nil {
		r.fanOut.finishPart()
		return
	}
	if r.setRevoked(false); r.isExpired {
		s.releaseExpired(r)
		return
	}
	r.isAnswered = true
	s.replySize += len(r.reply)
	if r == s.head {
		s.scheduleRun()
	}
}

// answerWithFailure ends r without a result.
func (s *session) answerWithFailure(r *request, cause error) {
	if !r.isExpired {
		s.appendFailure(r, cause)
	}
	s.finishRequest(r)
}

func (s *session) appendFailure(r *request, cause error) {
	if r.isUncertain {
		s.backend.counters.uncertainWrites++
		r.reply = resp.AppendError(r.reply, uncertainPrefix+cause.Error())
	} else {
		s.backend.counters.refusedRequests++
		r.reply = resp.AppendError(r.reply, refusalPrefix+cause.Error())
	}
}

// Close implements server.Session. The routers drop its requests when they next look at them.
func (s *session) Close() {
	for r := s.head; r != nil; {
		next := r.next
		s.abandonRequest(r)
		r = next
	}
	for r := range s.timeout.expired {
		s.abandonRequest(r)
	}
	s.backend.forbiddenWriteCount += s.routedWriteCount
	delete(s.backend.watchedSessions, s)
	*s = session{backend: s.backend, client: s.client, socket: s.socket, isClosed: true}
}

func (s *session) abandonRequest(r *request) {
	if r.queue != nil {
		delete(s.backend.slotQueues, s.getQueueKey(r.slot))
	} else if r.fanOut != nil {
		r.fanOut.abandonParts()
	}
	r.clearAfterClose()
}

// The remaining methods implement server.Session.

func (s *session) SetLeaseReads(isAccepted bool) { s.requiresQuorum = !isAccepted }
func (s *session) ResetLeaseReads()              { s.requiresQuorum = false }
func (s *session) RestartTimeout()               { s.progressTime = s.backend.coarseTime }
func (s *session) IsEmpty() bool                 { return s.head == nil }
func (s *session) IsClosed() bool                { return s.isClosed }
func (s *session) HasWritesInFlight() bool       { return s.routedWriteCount > 0 }
func (s *session) CountRequests() int            { return s.requestCount }
func (s *session) GetQueuedSize() int            { return s.dataSize + s.replySize }

func (s *session) IsFull() bool {
	return s.requestCount >= nodesession.MaxQueuedRequests || s.GetQueuedSize() >= nodesession.MaxQueuedSize
}

// CountBehindNextWrite counts all requests, because any of them may have to wait for a leader.
func (s *session) CountBehindNextWrite() int { return s.requestCount }
