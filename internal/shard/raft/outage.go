package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Followers cannot vote for an election timeout after their leader has failed, but they can answer reads.
// This file detects that period, and picks the node to which clients go meanwhile. It affects only
// routing: a false report costs reads a round trip, and nothing here changes a term, a vote or a log.

const (
	// A leader is silent after silentHeartbeatCount heartbeat intervals, and no sooner than
	// minSilenceTimeout: a shorter delay is no reason to change the slot map of every client.
	silentHeartbeatCount = 2
	minSilenceTimeout    = 400 * time.Millisecond
	// failureTimeoutFactor gives, from the silence timeout, the time after which slot maps show a follower as failed.
	failureTimeoutFactor = 5
	// silenceResendDivisor gives, from the silence timeout, the interval between two reports of silence.
	silenceResendDivisor = 4
	// roundTripIterationCount is the number of iterations of two lagging event loops in one round trip.
	roundTripIterationCount = 4
	// substituteDelay is how long a majority waits for the reports of the other voters, which may rank higher.
	substituteDelay = 20 * time.Millisecond
	// lateAppendDelay is how long an append from the machine service may trail the loss of its leader's connection.
	lateAppendDelay = 20 * time.Millisecond
)

// Outage describes a shard whose leader is not heard. It is zero otherwise.
type Outage struct {
	// IsLeaderSilent is true if this node or a majority hears no leader, or this leader hears no majority.
	IsLeaderSilent bool
	// IsIsolated is true if this node also reaches no majority that could confirm a read.
	IsIsolated bool
	// Substitute, unless None, is the best-ranked voter that can serve reads, while a majority hears no leader.
	Substitute NodeID
	// ReportedLeader, unless None, is a running leader that this node does not follow, because it is loading or
	// their link is down.
	ReportedLeader NodeID
}

// leaderReport is a message from reporter, at time, which showed that leader was running in term.
type leaderReport struct {
	reporter, leader NodeID
	term             Term
	time             clock.Instant
}

type outageDetector struct {
	Outage
	// leader sent the last append, in term, at contactTime. A lost connection resets contactTime to beginning.
	leader      NodeID
	term        Term
	contactTime clock.Instant
	// Before lateAppendDeadline, an append of term does not show that leader still runs.
	lateAppendDeadline clock.Instant
	// checkTime is when this node, as a leader, last checked for isolation.
	checkTime clock.Instant
	// signalCutoff is the time before which the signals of an outage have expired.
	signalCutoff clock.Instant
	report       leaderReport
	// isHashUnconfirmed is set by SetHashConfirmed.
	isHashUnconfirmed bool
	// isReportingSilence is true from silenceStart, while this node reports a report of silence at each resendTime.
	isReportingSilence       bool
	silenceStart, resendTime clock.Instant
	// hasMajority is true from majorityStart, while a majority suspects the leader.
	hasMajority   bool
	majorityStart clock.Instant
}

// GetOutage returns the result of the last AdvanceTimers. A node that is loading hears no leader.
func (c *Core) GetOutage() Outage {
	if !c.isLoaded {
		return Outage{IsLeaderSilent: true, ReportedLeader: c.getReportedLeader()}
	}
	return c.outage.Outage
}

// ListUnreachable returns, while there is a substitute, the members that take no part in reads, and on a leader its failed followers.
func (c *Core) ListUnreachable() (unreachable []NodeID) {
	if c.leader != nil {
		return c.listFailedFollowers()
	}
	for _, member := range c.log.getMembership() {
		if !c.isReachable(member.ID) {
			unreachable = append(unreachable, member.ID)
		}
	}
	return unreachable
}

// listFailedFollowers measures silence up to the last confirmed round, so that a pause of the leader fails nobody.
func (c *Core) listFailedFollowers() (failed []NodeID) {
	sendTime, found := c.GetConfirmedSendTime()
	for _, follower := range c.leader.followers {
		if found && sendTime.Sub(max(follower.lastResponse, follower.lastProgress)) > failureTimeoutFactor*c.getSilenceTimeout() {
			failed = append(failed, follower.id)
		}
	}
	return failed
}

// ReportDisconnected makes this node suspect its leader at once, if that is peer.
func (c *Core) ReportDisconnected(peer NodeID) {
	if peer == c.outage.leader {
		c.outage.contactTime, c.outage.lateAppendDeadline = beginning, clock.Never
	}
	c.withdrawLeaderReport(peer)
	delete(c.contact.deliveries, peer)
}

// SetHashConfirmed says whether the caller has seen its state agree with a majority's, without which it serves no reads.
func (c *Core) SetHashConfirmed(isConfirmed bool) { c.outage.isHashUnconfirmed = !isConfirmed }

func (c *Core) withdrawLeaderReport(reporter NodeID) {
	if c.outage.report.reporter == reporter {
		c.outage.report = leaderReport{}
	}
}

// exchangeLeaderReports lets a node that follows no leader learn of one: from its appends while the node is loading,
// and otherwise from the denials with which the followers answer a report of silence or a probe.
func (c *Core) exchangeLeaderReports(message *Message) {
	switch {
	case message.Type == MessageAppend && !c.isLoaded:
		c.outage.report = leaderReport{message.From, message.From, message.Term, c.now.Raw}
	case message.Type == MessageLeaderHeard && message.Silence.Leader != None:
		c.outage.report = leaderReport{message.From, message.Silence.Leader, message.Silence.LeaderTerm, c.now.Raw}
	case message.Type == MessageLeaderSilent:
		c.withdrawLeaderReport(message.From)
	case message.Type == MessageProbe && c.canAnswerQueries() && !c.outage.IsLeaderSilent && c.leader == nil && c.GetLeader() != None:
		c.sendLeaderState(message.From, silenceAnswer)
	}
}

func (c *Core) getReportedLeader() NodeID {
	report, lifetime := c.outage.report, max(c.getSilenceTimeout(), c.scaleTimeout(contactWindowDivisor))
	if report.leader == c.config.ID || report.term <= c.release.newest.Term || c.now.Raw.Sub(report.time) > lifetime {
		return None
	}
	return report.leader
}

func (c *Core) canServeReads() bool {
	return c.CanQuery() && !c.outage.isHashUnconfirmed && !c.outage.IsIsolated
}

func (c *Core) getSilenceTimeout() time.Duration {
	return max(silentHeartbeatCount*c.config.Timing.HeartbeatInterval, minSilenceTimeout)
}

func (c *Core) isReachable(id NodeID) bool {
	if id == c.config.ID {
		return c.canServeReads()
	}
	return id != c.outage.leader && c.peers.hasSignal(id, signalServesReads, c.outage.signalCutoff)
}

func (c *Core) recordLeaderContact(leader NodeID) {
	state := &c.outage
	if state.term != c.state.Term {
		c.peers.clearSignal(signalHearsNoLeader)
	} else if c.now.Raw < state.lateAppendDeadline {
		return
	}
	state.leader, state.term, state.contactTime, state.lateAppendDeadline = leader, c.state.Term, c.now.Raw, beginning
}

// handleLeaderState handles a MessageLeaderSilent or a MessageLeaderHeard.
func (c *Core) handleLeaderState(message *Message) {
	state := &c.outage
	isRequest := message.Type == MessageLeaderSilent && message.Silence.Kind == silenceRequest
	// Unlike the repetition of a report of silence, an answer needs no running clock.
	if (isRequest || message.Type == MessageLeaderSilent && !state.isReportingSilence) && c.canAnswerQueries() {
		c.sendLeaderState(message.From, silenceAnswer)
	}
	// A peer that has missed an election still counts for reads.
	if message.Term < state.term && (message.Silence.Kind != silenceAnswer || !state.isReportingSilence) {
		return
	}
	// A request proves only one direction of the link, so it counts only until an answer is due.
	if !isRequest || !state.isReportingSilence || c.now.Raw.Sub(state.silenceStart) < c.getSilenceTimeout() {
		c.setSignal(message.From, signalAnswersQueries, true)
	}
	c.setSignal(message.From, signalHearsNoLeader, message.Type == MessageLeaderSilent)
	c.setSignal(message.From, signalServesReads, !message.Silence.CannotServeReads)
}

// advanceOutage updates the Outage, and returns when it next has to.
func (c *Core) advanceOutage() clock.Instant {
	state, timeout := &c.outage, c.getSilenceTimeout()
	since := c.now.Raw.Add(-timeout)
	state.signalCutoff = since
	// ReportDisconnected has no reading of the clock.
	state.lateAppendDeadline = min(state.lateAppendDeadline, c.now.Raw.Add(lateAppendDelay))
	if c.leader != nil {
		// A leader runs at least once a heartbeat interval. Silence that its own lag explains is no isolation.
		lag := max(0, c.now.Raw.Sub(state.checkTime)-c.config.Timing.HeartbeatInterval)
		state.checkTime = c.now.Raw
		isIsolated := state.term == c.state.Term && !c.hasQuorumSignal(signalResponded, since.Add(-roundTripIterationCount*min(lag, timeout)))
		if !isIsolated {
			c.recordLeaderContact(c.config.ID)
		}
		state.Outage, state.hasMajority = Outage{IsLeaderSilent: isIsolated, IsIsolated: isIsolated}, false
		return c.reportSilence(isIsolated)
	}
	// A leader that hears nobody suspects itself, because its appends may still arrive.
	isSilent := state.leader == None || state.contactTime <= since || c.peers.hasSignal(state.leader, signalHearsNoLeader, since)
	deadline := c.reportSilence(isSilent)
	state.IsIsolated = state.isReportingSilence && c.now.Raw.Sub(state.silenceStart) >= timeout/2 && !c.hasQuorumSignal(signalAnswersQueries, since)
	deadline = min(deadline, c.chooseSubstitute())
	state.IsLeaderSilent, state.ReportedLeader = isSilent || state.hasMajority, None
	if isSilent && !state.hasMajority {
		state.ReportedLeader = c.getReportedLeader()
	}
	if !isSilent {
		deadline = min(deadline, state.contactTime.Add(timeout))
	}
	return deadline
}

// reportSilence repeats a report of silence to all members, and withdraws it once. Only a node whose
// answers to queries count reports one.
func (c *Core) reportSilence(isSilent bool) clock.Instant {
	state := &c.outage
	wasReporting := state.isReportingSilence
	if state.isReportingSilence = isSilent && c.canAnswerQueries(); !state.isReportingSilence {
		if wasReporting {
			state.IsIsolated = false
			c.broadcastLeaderState()
		}
		return clock.Never
	}
	if !wasReporting {
		state.silenceStart, state.resendTime = c.now.Raw, c.now.Raw
	}
	if c.now.Raw >= state.resendTime {
		state.resendTime = c.now.Raw.Add(c.getSilenceTimeout() / silenceResendDivisor)
		c.broadcastLeaderState()
	}
	return state.resendTime
}

func (c *Core) broadcastLeaderState() {
	for _, member := range c.log.getMembership() {
		if member.ID != c.config.ID {
			c.sendLeaderState(member.ID, silenceRequest)
		}
	}
}

// sendLeaderState sends a report of silence, or a denial that names the leader.
func (c *Core) sendLeaderState(peer NodeID, kind SilenceReportKind) {
	message := Message{Type: MessageLeaderSilent, To: peer, Silence: &SilenceReport{Kind: kind, CannotServeReads: !c.canServeReads()}}
	if !c.outage.isReportingSilence {
		message.Type, message.Silence.Leader, message.Silence.LeaderTerm = MessageLeaderHeard, c.GetLeader(), c.state.Term
	}
	c.sendMessage(message)
}

// chooseSubstitute returns the end of substituteDelay if it waits for that, and otherwise clock.Never.
func (c *Core) chooseSubstitute() clock.Instant {
	state, membership := &c.outage, c.log.getMembership()
	reportCount := c.countSignals(signalHearsNoLeader, state.signalCutoff)
	if state.isReportingSilence {
		reportCount += c.countOwnVote()
	}
	if !state.hasMajority {
		state.majorityStart = c.now.Raw
	}
	if state.Substitute, state.hasMajority = None, reportCount >= membership.CountQuorum(); !state.hasMajority {
		return clock.Never
	}
	best, delayEnd := None, state.majorityStart.Add(substituteDelay)
	for _, member := range membership {
		switch {
		case member.IsLearner || member.ID == state.leader:
		case !c.isReachable(member.ID):
			if c.now.Raw < delayEnd {
				return delayEnd
			}
		case best == None || c.computePriority(member.ID) < c.computePriority(best):
			best = member.ID
		}
	}
	state.Substitute = best
	return clock.Never
}
