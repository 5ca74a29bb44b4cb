package raft

import (
	"cmp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The latency of a node is its round trip to a majority or the duration of one operation of its disk,
// whichever is longer. A leader knows its round trip from its heartbeats. A follower sends pings, and
// tests an idle disk, only while its leader is late or asks for its latency. No rule of the core depends on the result.

const (
	pingInterval = 250 * time.Millisecond
	// lateAppendDivisor gives, from the shortest adaptive promise, the lateness of an append that starts a follower's reports.
	// A lagging leader's request would take as long as the rest of that promise.
	lateAppendDivisor = 8
	// latencyTestInterval is the longest time between two writes of a node that is being measured.
	latencyTestInterval = time.Second
	// maxLatency bounds the latencies in messages, and stands for a stalled disk.
	maxLatency = time.Hour
)

// latencyMeter times operations that run one at a time.
type latencyMeter struct {
	isRunning bool
	startTime clock.Instant
	// last is the duration of the operation that completed at endTime, or 0 if there is none.
	last    time.Duration
	endTime clock.Instant
}

func (m *latencyMeter) startOperation(now clock.Instant) { m.isRunning, m.startTime = true, now }

func (m *latencyMeter) completeOperation(now clock.Instant) {
	if m.isRunning {
		m.last, m.endTime, m.isRunning = max(m.getAge(now), 1), now, false
	}
}

func (m *latencyMeter) hasCompletedSince(since clock.Instant) bool {
	return m.last != 0 && m.endTime >= since
}

// getAge returns 0 unless an operation is running.
func (m *latencyMeter) getAge(now clock.Instant) time.Duration {
	if !m.isRunning {
		return 0
	}
	return min(now.Sub(m.startTime), maxLatency)
}

// getLatency counts the running operation too, so that a stall shows before it ends.
func (m *latencyMeter) getLatency(now clock.Instant) time.Duration { return max(m.last, m.getAge(now)) }

// LatencyRequest selects the followers that report their latency. The zero value selects none.
type LatencyRequest struct {
	// LeaderLatency is passed on to the selected followers.
	LeaderLatency time.Duration
	// Follower is None to select all, in which case the leader tests its own disk too.
	Follower NodeID
}

// RequestLatencies replaces the request of this node, which must lead.
func (c *Core) RequestLatencies(request LatencyRequest) { c.leader.latency.request = request }

// GetLeaderLatency returns the LeaderLatency in the last append that this node received, or 0 if that had no request, and its arrival time.
func (c *Core) GetLeaderLatency() (time.Duration, clock.Instant) {
	return c.ping.leaderLatency, c.ping.appendTime
}

// ReportDiskProgress reports that the disk has completed an operation that the write in flight was
// waiting for. A write that needs a new segment takes about ten operations in series (journal/write-overload.md).
func (c *Core) ReportDiskProgress(now clock.Reading) {
	if c.isWriting {
		// The operation may have begun before the write, so a short wait does not show a fast disk.
		c.diskLatency.last = c.diskLatency.getLatency(now.Raw)
		c.diskLatency.startOperation(now.Raw)
	}
}

// SetDiskStalled passes on the result of a disk test outside the log. While it is true, a follower
// reports maxLatency without a request, so that the leader of an idle shard counts it as lagging.
func (c *Core) SetDiskStalled(isStalled bool) { c.ping.isDiskStalled = isStalled }

// leaderLatency times one heartbeat round at a time.
type leaderLatency struct {
	roundTrip latencyMeter
	round     Round
	sendTime  clock.Instant
	request   LatencyRequest
	// The followers are checked during a transfer, and until checkUntil.
	checkUntil clock.Instant
}

// timeHeartbeat counts from the time at which the heartbeat was due, which includes a wait for the CPU.
func (l *leaderState) timeHeartbeat() {
	if l.now.Raw < l.heartbeatTime { // A read has requested it. updatePromiseRequest has recorded the others.
		l.request.recordHeartbeat(0, &l.config.Timing)
	}
	if state := &l.latency; !state.roundTrip.isRunning {
		state.round, state.sendTime = l.round, l.now.Raw
		state.roundTrip.startOperation(min(l.heartbeatTime, l.now.Raw))
	}
}

func (l *leaderState) recordConfirmedRound() {
	if state := &l.latency; state.roundTrip.isRunning && l.confirmedRound >= state.round {
		state.roundTrip.completeOperation(l.now.Raw)
		l.request.measured.addSample(l.now.Raw.Sub(state.sendTime))
	}
}

// getRequestedLatency returns the Latency of an append to follower.
func (l *leaderState) getRequestedLatency(follower *progress) time.Duration {
	if request := l.latency.request; follower.isCounted() && (request.Follower == None || request.Follower == follower.id) {
		return request.LeaderLatency
	}
	return 0
}

// recordFollowerLatency must precede the update of follower.round.
func (l *leaderState) recordFollowerLatency(follower *progress, response *AppendResponse) {
	follower.reportedLatency, follower.reportedRoundTrip = response.Latency, response.RoundTrip
	if response.Round > follower.round {
		sent, found := l.findSendTime(response.Round)
		if !found {
			sent = l.sendTimes[0]
		}
		follower.roundTrip, follower.roundSendTime = l.now.Raw.Sub(sent.Raw), sent.Raw
		follower.minRoundTrip = min(cmp.Or(follower.minRoundTrip, follower.roundTrip), follower.roundTrip)
	}
}

// pingState is a follower's measurement of its round trip to a majority.
type pingState struct {
	// leaderLatency is the Latency of the last append.
	leaderLatency time.Duration
	// appendTime is the arrival of the last append, which had appendTerm. Until reportUntil, this node reports without a request.
	appendTime, reportUntil clock.Instant
	appendTerm              Term

	roundTrip latencyMeter
	// number identifies the running ping, which is sent again at sendTime until a majority has answered.
	number     uint64
	sendTime   clock.Instant
	responders nodeTimes

	pauses pauseMeter

	// withheldUntil keeps leadership from returning to a node whose clock was too slow for a lease, until its
	// successor has measured that clock. A return needs a reported latency.
	withheldUntil clock.Instant

	// checkAnswers holds the responses to checks that wait for a sync.
	checkAnswers []Message
	// isDiskStalled is the argument of SetDiskStalled.
	isDiskStalled bool
}

func (c *Core) acceptLatencyRequest(message *Message) {
	state, timing := &c.ping, &c.config.Timing
	if timing.IsAdaptive() && state.appendTerm == message.Term && c.now.Raw.Sub(state.appendTime) > timing.HeartbeatInterval+timing.MinElectionTimeout/lateAppendDivisor {
		state.reportUntil = c.now.Raw.Add(pingInterval)
	}
	state.appendTime, state.appendTerm, state.leaderLatency = c.now.Raw, message.Term, message.Append.Latency
	c.setLatencyRequested(message.Append.Latency != 0 || c.now.Raw < state.reportUntil)
}

func (c *Core) setLatencyRequested(isRequested bool) {
	if isRequested && !c.isLatencyRequested() {
		c.ping.roundTrip, c.ping.sendTime = latencyMeter{}, c.now.Raw
	}
	c.follower.isLatencyRequested = isRequested
}

func (c *Core) isLatencyRequested() bool {
	if c.leader != nil {
		request := c.leader.latency.request
		return request.LeaderLatency != 0 && request.Follower == None
	}
	return c.follower.isLatencyRequested && c.isPromised()
}

// getLatencyTestTime returns when this node writes an empty batch to measure its disk.
func (c *Core) getLatencyTestTime() clock.Instant {
	if c.isWriting || !c.isLatencyRequested() {
		return clock.Never
	}
	return c.writeStart.Add(latencyTestInterval)
}

// advanceLatency sends the pings that are due, and returns when a ping or a disk test next is.
func (c *Core) advanceLatency() clock.Instant {
	if !c.isWriting {
		c.diskLatency.completeOperation(c.now.Raw)
	}
	c.measurePause()
	c.sendCheckAnswers()
	if c.leader != nil {
		c.leader.sendChecks()
	} else if c.config.Timing.IsAdaptive() && c.GetLeader() != None && c.now.Raw.Sub(c.ping.appendTime) >= c.getSilenceTimeout() {
		c.setLatencyRequested(true)
	}
	if c.leader != nil || !c.isLatencyRequested() {
		return c.getLatencyTestTime()
	}
	if c.now.Raw >= c.ping.sendTime {
		c.sendPings()
	}
	return min(c.ping.sendTime, c.getLatencyTestTime())
}

func (c *Core) sendPings() {
	state := &c.ping
	if !state.roundTrip.isRunning {
		state.number, state.responders = state.number+1, state.responders[:0]
		state.roundTrip.startOperation(state.sendTime)
	}
	state.sendTime = c.now.Raw.Add(pingInterval)
	for _, member := range c.log.getMembership() {
		if member.ID != c.config.ID && !member.IsLearner && !state.responders.containsNode(member.ID) {
			c.sendMessage(Message{Type: MessagePing, To: member.ID, Ping: &Ping{Nonce: state.number}})
		}
	}
}

// handlePing handles a ping or its response.
func (c *Core) handlePing(message *Message) {
	switch state, nonce := &c.ping, decodeCheckNonce(message.Ping.Nonce); {
	case !c.isLoaded || c.state.IsRecovering:
	case nonce.kind != checkKindNone:
		c.handleCheck(message, nonce)
	case message.Type == MessagePing:
		c.sendMessage(Message{Type: MessagePingResponse, To: message.From, Ping: &Ping{Nonce: message.Ping.Nonce}})
	case state.roundTrip.isRunning && message.Ping.Nonce == state.number:
		if state.responders.addNode(message.From, c.now.Raw); c.hasQuorum(state.responders, beginning) {
			// The first report waits for no heartbeat, because the leader may be about to pause again.
			c.follower.isResponseDue = c.follower.isResponseDue || state.roundTrip.last == 0 && c.isLatencyRequested()
			state.roundTrip.completeOperation(c.now.Raw)
			state.sendTime = max(state.sendTime, c.now.Raw)
		}
	}
}

// attachLatency adds the measurements to an AppendResponse, once a majority has answered a ping.
func (c *Core) attachLatency(response *AppendResponse) {
	if c.isLatencyRequested() && c.ping.roundTrip.last != 0 && c.now.Raw >= c.ping.withheldUntil {
		response.RoundTrip = max(c.ping.roundTrip.getLatency(c.now.Raw), c.ping.pauses.getRecentPause(c.now.Raw))
		response.Latency = max(response.RoundTrip, c.diskLatency.getLatency(c.now.Raw))
	}
	if c.ping.isDiskStalled {
		response.Latency = maxLatency
	}
}

func readLatency(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadBounded(uint64(maxLatency)))
}
