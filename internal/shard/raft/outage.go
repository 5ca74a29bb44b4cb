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

// outageHost is what an outageDetector needs of the Core.
type outageHost interface {
	GetLeader() NodeID
	IsLeader() bool
	sendMessage(message Message)
}

type outageDetector struct {
	*localNode
	host  outageHost
	query *querier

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
	// isReportingSilence is true from silenceStart, while this node sends a report of silence at each resendTime.
	isReportingSilence       bool
	silenceStart, resendTime clock.Instant
	// hasMajority is true from majorityStart, while a majority hears no leader.
	hasMajority   bool
	majorityStart clock.Instant
}

// GetOutage returns the result of the last AdvanceTimers. A node that is loading hears no leader.
func (c *Core) GetOutage() Outage { return c.outage.getOutage() }

func (d *outageDetector) getOutage() Outage {
	if !d.isLoaded {
		return Outage{IsLeaderSilent: true, ReportedLeader: d.getReportedLeader()}
	}
	return d.Outage
}

// ListUnreachable returns, while there is a substitute, the members that take no part in reads, and on a leader its failed followers.
func (c *Core) ListUnreachable() (unreachable []NodeID) {
	if c.leader != nil {
		return c.leader.listFailedFollowers()
	}
	for _, member := range c.log.getMembership() {
		if !c.outage.isReachable(member.ID) {
			unreachable = append(unreachable, member.ID)
		}
	}
	return unreachable
}

// listFailedFollowers measures silence up to the last confirmed round, so that a pause of the leader fails nobody.
func (l *leaderState) listFailedFollowers() (failed []NodeID) {
	sendTime, found := l.getConfirmedSendTime()
	for _, follower := range l.followers {
		if found && sendTime.Sub(max(follower.lastResponse, follower.lastProgress)) > failureTimeoutFactor*l.getSilenceTimeout() {
			failed = append(failed, follower.id)
		}
	}
	return failed
}

// ReportDisconnected makes this node report its leader as silent at once, if that is peer.
func (c *Core) ReportDisconnected(peer NodeID) {
	c.outage.recordDisconnection(peer)
	c.deliveries.forgetDelivery(peer)
}

func (d *outageDetector) recordDisconnection(peer NodeID) {
	if peer == d.leader {
		d.contactTime, d.lateAppendDeadline = beginning, clock.Never
	}
	d.withdrawLeaderReport(peer)
}

func (d *outageDetector) recordConnection(peer NodeID) {
	if peer == d.leader {
		d.lateAppendDeadline = beginning
	}
}

// isHeartbeatOverdue is true on a follower whose leader can no longer tell it that it lags. It is false
// while a majority hears no leader, because nothing is committed then, and those followers answer the reads.
func (d *outageDetector) isHeartbeatOverdue() bool {
	silenceStart := d.contactTime
	if silenceStart == beginning && d.isReportingSilence {
		silenceStart = d.silenceStart
	}
	return !d.hasMajority && silenceStart < d.now.Raw.Add(-maxLag-d.config.Timing.HeartbeatInterval)
}

// SetHashConfirmed says whether the caller has seen its state agree with a majority's, without which it serves no reads.
func (c *Core) SetHashConfirmed(isConfirmed bool) { c.outage.setHashConfirmed(isConfirmed) }

func (d *outageDetector) setHashConfirmed(isConfirmed bool) { d.isHashUnconfirmed = !isConfirmed }

func (d *outageDetector) withdrawLeaderReport(reporter NodeID) {
	if d.report.reporter == reporter {
		d.report = leaderReport{}
	}
}

// exchangeLeaderReports lets a node that follows no leader learn of one: from its appends while the node is loading,
// and otherwise from the denials with which the followers answer a report of silence or a probe.
func (d *outageDetector) exchangeLeaderReports(message *Message) {
	switch {
	case message.Type == MessageAppend && !d.isLoaded:
		d.report = leaderReport{message.From, message.From, message.Term, d.now.Raw}
	case message.Type == MessageLeaderHeard && message.Silence.Leader != None:
		d.report = leaderReport{message.From, message.Silence.Leader, message.Silence.LeaderTerm, d.now.Raw}
	case message.Type == MessageLeaderSilent:
		d.withdrawLeaderReport(message.From)
	case message.Type == MessageProbe && d.query.canAnswerQueries() && !d.IsLeaderSilent && !d.host.IsLeader() && d.host.GetLeader() != None:
		d.sendLeaderState(message.From, silenceAnswer)
	}
}

func (d *outageDetector) getReportedLeader() NodeID {
	report, lifetime := d.report, max(d.getSilenceTimeout(), d.scaleTimeout(contactWindowDivisor))
	if report.leader == d.config.ID || report.term <= d.release.newest.Term || d.now.Raw.Sub(report.time) > lifetime {
		return None
	}
	return report.leader
}

func (d *outageDetector) canServeReads() bool {
	return d.query.canQuery() && !d.isHashUnconfirmed && !d.IsIsolated
}

func (n *localNode) getSilenceTimeout() time.Duration {
	return max(silentHeartbeatCount*n.config.Timing.HeartbeatInterval, minSilenceTimeout)
}

func (d *outageDetector) isReachable(id NodeID) bool {
	if id == d.config.ID {
		return d.canServeReads()
	}
	return id != d.leader && d.peers.hasSignal(id, signalServesReads, d.signalCutoff)
}

func (d *outageDetector) recordLeaderContact(leader NodeID) {
	if d.term != d.state.Term {
		d.peers.clearSignal(signalHearsNoLeader)
	} else if d.now.Raw < d.lateAppendDeadline {
		return
	}
	d.leader, d.term, d.contactTime, d.lateAppendDeadline = leader, d.state.Term, d.now.Raw, beginning
}

// handleLeaderState handles a MessageLeaderSilent or a MessageLeaderHeard.
func (d *outageDetector) handleLeaderState(message *Message) {
	isRequest := message.Type == MessageLeaderSilent && message.Silence.Kind == silenceRequest
	// Unlike the repetition of a report of silence, an answer needs no running clock.
	if (isRequest || message.Type == MessageLeaderSilent && !d.isReportingSilence) && d.query.canAnswerQueries() {
		d.sendLeaderState(message.From, silenceAnswer)
	}
	// A peer that has missed an election still counts for reads.
	if message.Term < d.term && (message.Silence.Kind != silenceAnswer || !d.isReportingSilence) {
		return
	}
	// A request proves only one direction of the link, so it counts only until an answer is due.
	if !isRequest || !d.isReportingSilence || d.now.Raw.Sub(d.silenceStart) < d.getSilenceTimeout() {
		d.setSignal(message.From, signalAnswersQueries, true)
	}
	d.setSignal(message.From, signalHearsNoLeader, message.Type == MessageLeaderSilent)
	d.setSignal(message.From, signalServesReads, !message.Silence.CannotServeReads)
}

// advanceOutage updates the Outage, and returns when it next has to.
func (d *outageDetector) advanceOutage() clock.Instant {
	timeout := d.getSilenceTimeout()
	since := d.now.Raw.Add(-timeout)
	d.signalCutoff = since
	// ReportDisconnected has no reading of the clock.
	d.lateAppendDeadline = min(d.lateAppendDeadline, d.now.Raw.Add(lateAppendDelay))
	if d.host.IsLeader() {
		// A leader runs at least once a heartbeat interval. Silence that its own lag explains is no isolation.
		lag := max(0, d.now.Raw.Sub(d.checkTime)-d.config.Timing.HeartbeatInterval)
		d.checkTime = d.now.Raw
		isIsolated := d.term == d.state.Term && !d.hasQuorumSignal(signalResponded, since.Add(-roundTripIterationCount*min(lag, timeout)))
		if !isIsolated {
			d.recordLeaderContact(d.config.ID)
		}
		d.Outage, d.hasMajority = Outage{IsLeaderSilent: isIsolated, IsIsolated: isIsolated}, false
		return d.reportSilence(isIsolated)
	}
	// A leader that hears nobody reports itself as silent, because its appends may still arrive.
	isSilent := d.leader == None || d.contactTime <= since || d.peers.hasSignal(d.leader, signalHearsNoLeader, since)
	deadline := d.reportSilence(isSilent)
	d.IsIsolated = d.isReportingSilence && d.now.Raw.Sub(d.silenceStart) >= timeout/2 && !d.hasQuorumSignal(signalAnswersQueries, since)
	deadline = min(deadline, d.chooseSubstitute())
	d.IsLeaderSilent, d.ReportedLeader = isSilent || d.hasMajority, None
	if isSilent && !d.hasMajority {
		d.ReportedLeader = d.getReportedLeader()
	}
	if !isSilent {
		deadline = min(deadline, d.contactTime.Add(timeout))
	}
	return deadline
}

// reportSilence repeats a report of silence to all members, and withdraws it once. Only a node whose
// answers to queries count reports one.
func (d *outageDetector) reportSilence(isSilent bool) clock.Instant {
	wasReporting := d.isReportingSilence
	if d.isReportingSilence = isSilent && d.query.canAnswerQueries(); !d.isReportingSilence {
		if wasReporting {
			d.IsIsolated = false
			d.broadcastLeaderState()
		}
		return clock.Never
	}
	if !wasReporting {
		d.silenceStart, d.resendTime = d.now.Raw, d.now.Raw
	}
	if d.now.Raw >= d.resendTime {
		d.resendTime = d.now.Raw.Add(d.getSilenceTimeout() / silenceResendDivisor)
		d.broadcastLeaderState()
	}
	return d.resendTime
}

func (d *outageDetector) broadcastLeaderState() {
	for _, member := range d.log.getMembership() {
		if member.ID != d.config.ID {
			d.sendLeaderState(member.ID, silenceRequest)
		}
	}
}

// sendLeaderState sends a report of silence, or a denial that names the leader.
func (d *outageDetector) sendLeaderState(peer NodeID, kind SilenceReportKind) {
	message := Message{Type: MessageLeaderSilent, To: peer, Silence: &SilenceReport{Kind: kind, CannotServeReads: !d.canServeReads()}}
	if !d.isReportingSilence {
		message.Type, message.Silence.Leader, message.Silence.LeaderTerm = MessageLeaderHeard, d.host.GetLeader(), d.state.Term
	}
	d.host.sendMessage(message)
}

// chooseSubstitute returns the end of substituteDelay if it waits for that, and otherwise clock.Never.
func (d *outageDetector) chooseSubstitute() clock.Instant {
	membership := d.log.getMembership()
	reportCount := d.countSignals(signalHearsNoLeader, d.signalCutoff)
	if d.isReportingSilence {
		reportCount += d.countOwnVote()
	}
	if !d.hasMajority {
		d.majorityStart = d.now.Raw
	}
	if d.Substitute, d.hasMajority = None, reportCount >= membership.CountQuorum(); !d.hasMajority {
		return clock.Never
	}
	best, delayEnd := None, d.majorityStart.Add(substituteDelay)
	for _, member := range membership {
		switch {
		case member.IsLearner || member.ID == d.leader:
		case !d.isReachable(member.ID):
			if d.now.Raw < delayEnd {
				return delayEnd
			}
		case best == None || d.computePriority(member.ID) < d.computePriority(best):
			best = member.ID
		}
	}
	d.Substitute = best
	return clock.Never
}
