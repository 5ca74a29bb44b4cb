package raft

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Any node can answer a read without a leader, a lease or a clock. After the read has arrived, it asks
// the voters for their commit indexes. Once a majority has answered with no more than its own applied
// index, its state holds every entry that any node had applied by then (journal/leaderless-reads.md).
// If they have answered with no more than its commit index, the query is bounded: the state is current for
// each key that no unapplied entry up to that index affects, even if those entries cannot be confirmed.

// QueryNumber numbers the queries of one process, from 1.
type QueryNumber uint64

// queryState holds the newest query. Concurrent reads share one, and the next starts when it is bounded.
type queryState struct {
	sent, bounded, answered, requested QueryNumber
	// answers holds the first answer of each voter to query sent. Later ones could rise forever.
	answers []queryAnswer
	// deadline is when the last read that requested a query times out.
	resendTime, deadline clock.Instant

	// A restart or a recovery loses the commit index. The node abstains until it has commitFloor, the end
	// of its log when a leader first caught it up, and until its commit index has reached that again.
	commitFloor    Index
	hasCommitFloor bool
	// compactedIndex is an entry that this node lacks, and that a peer has applied and can no longer relay.
	compactedIndex Index
	// refusedIndex is a commit that a peer has relayed while this node had no log space.
	refusedIndex Index
	// leaderAck is the highest that this node has received.
	leaderAck LeaderAck
}

type queryAnswer struct {
	sender
	commit Position
}

// sender identifies the directory that an answer came from. It may prove superseded afterwards.
type sender struct {
	id         NodeID
	generation Generation
}

func (c *Core) isCountedIn(membership Membership, from sender) bool {
	return (membership.IsVoter(from.id) || defect.LearnerAnswerCounts) && !c.isSuperseded(from.id, from.generation)
}

// CanQuery reports whether this node's answers count, and it needs no snapshot or sync to reach the commits of its peers.
func (c *Core) CanQuery() bool {
	return c.canAnswerQueries() && c.log.commit >= c.query.compactedIndex && (c.log.commit >= c.query.refusedIndex || c.hasLogSpace())
}

// canAnswerQueries reports whether this node has forgotten no commit, and all members confirm their commits.
func (c *Core) canAnswerQueries() bool {
	return !c.isAbstaining() && c.log.registries.getValueAt(c.log.applied).FeatureVersion >= FeatureVersionConfirmedCommits
}

// RequestQuery schedules a query that has not been sent yet, and returns its number.
func (c *Core) RequestQuery(now clock.Reading) QueryNumber {
	state := &c.query
	state.requested, state.deadline = state.sent+1, now.Raw.Add(c.config.RequestTimeout)
	return state.requested
}

// GetAnsweredQuery returns the newest query whose reads may be answered from the applied state.
func (c *Core) GetAnsweredQuery() QueryNumber {
	state := &c.query
	if state.answered < state.sent && c.hasMajorityUpTo(c.log.applied) {
		state.answered, state.bounded = state.sent, state.sent
	}
	return state.answered
}

// GetBoundedQuery returns the newest query before which no node had applied an entry after this node's commit index.
func (c *Core) GetBoundedQuery() QueryNumber {
	state := &c.query
	if c.GetAnsweredQuery(); state.bounded < state.sent && c.hasMajorityUpTo(c.log.commit) {
		state.bounded = state.sent
	}
	return state.bounded
}

// hasMajorityUpTo reports whether a majority of the voters at limit has answered with commits up to limit.
func (c *Core) hasMajorityUpTo(limit Index) bool {
	if !c.CanQuery() {
		return false
	}
	membership, count := c.log.memberships.getValueAt(limit), 0
	if defect.QueryUsesOldMembers {
		membership = c.log.memberships[0].value
	}
	for _, answer := range c.query.answers {
		isCovered := answer.commit.Index <= limit && !c.log.contradictsCommit(answer.commit)
		if (isCovered || defect.QueryIgnoresCommits) && c.isCountedIn(membership, answer.sender) {
			count++
		}
	}
	return count >= membership.CountQuorum()
}

func (c *Core) isQueryInProgress() bool {
	return c.query.answered < c.query.sent && c.now.Raw < c.query.deadline
}

// isAbstaining reports whether this node may have acknowledged a commit that it has forgotten.
func (c *Core) isAbstaining() bool {
	if defect.RecoveringNodeAnswers && c.state.IsRecovering {
		return false
	}
	if !c.isLoaded || c.isRemoved || c.state.IsRecovering || c.IsLogObsolete() || c.hasConflict() || c.isSuspended() || c.directory.successor != (Generation{}) {
		return true
	}
	return (!c.query.hasCommitFloor || c.log.commit < c.query.commitFloor) && !defect.RestartedNodeAnswers
}

func (c *Core) updateCommitFloor() {
	state := &c.query
	switch {
	case c.state.IsRecovering || c.state.IsRollbackSuspected || c.IsLogObsolete() || c.log.getLastPosition().IsBefore(c.state.KnownCommit):
		state.hasCommitFloor = false
	case state.hasCommitFloor:
		state.commitFloor = min(state.commitFloor, c.log.getLastIndex())
	case c.hasCaughtUpWithLeader():
		state.commitFloor, state.hasCommitFloor = c.log.getLastIndex(), true
	}
}

// advanceQuery starts or repeats a query, and returns when it next has to.
func (c *Core) advanceQuery() clock.Instant {
	state := &c.query
	c.updateCommitFloor()
	c.advanceRelay()
	if c.now.Raw >= state.deadline || !c.CanQuery() {
		return clock.Never
	}
	if c.GetBoundedQuery() == state.sent && state.requested > state.sent {
		if state.answered < state.sent {
			// A stream of bounded queries must not starve the confirmation.
			c.exchangeCommits()
		}
		state.sent, state.answers, state.resendTime = state.requested, state.answers[:0], beginning
	}
	if state.answered == state.sent {
		return clock.Never
	}
	if c.now.Raw >= state.resendTime {
		state.resendTime = c.now.Raw.Add(c.getResendInterval())
		for i := range c.reports {
			c.reports[i].hasAnswered, c.reports[i].exchangedCommitSum = false, 0
		}
		if !c.isAbstaining() {
			c.recordAnswer(queryAnswer{sender{c.config.ID, c.state.Generation}, c.log.getPosition(c.log.commit)})
		}
		for _, member := range c.log.memberships.getValueAt(c.log.commit) {
			if member.ID != c.config.ID && !member.IsLearner {
				c.sendQuery(member.ID, c.log.commit)
			}
		}
	}
	c.exchangeCommits()
	return state.resendTime
}

// exchangeCommits brings this node and each peer that has answered to one commit index, which another
// peer's answer may have raised since. An exchange is repeated only after progress.
func (c *Core) exchangeCommits() {
	for i := range c.reports {
		report := &c.reports[i]
		isNeeded := report.hasAnswered && report.commit != c.log.commit && c.log.confirmed < max(c.log.commit, report.commit)
		if sum := c.log.commit + report.commit; isNeeded && sum > report.exchangedCommitSum {
			report.exchangedCommitSum = sum
			c.sendQuery(report.id, report.commit)
		}
	}
}

// sendQuery also relays the committed entries after peerCommit.
func (c *Core) sendQuery(peer NodeID, peerCommit Index) {
	c.sendReport(MessageQuery, peer, CommitReport{Nonce: c.nonce, Query: c.query.sent}, peerCommit)
}

func (c *Core) recordAnswer(answer queryAnswer) {
	state := &c.query
	index := slices.IndexFunc(state.answers, func(other queryAnswer) bool { return other.id == answer.id })
	if index < 0 {
		state.answers = append(state.answers, answer)
	} else if state.answers[index].generation.IsBefore(answer.generation) {
		state.answers[index] = answer
	}
}

func (c *Core) handleQuery(message *Message) {
	report := c.receiveReport(message)
	c.sendReport(MessageQueryResponse, message.From, CommitReport{Nonce: message.Report.Nonce, Query: message.Report.Query}, message.Report.Committed.Index)
	if c.getCommitAck() < c.log.commit {
		report.awaitedAck = c.log.commit
	}
}

func (c *Core) handleQueryResponse(message *Message) {
	report := c.receiveReport(message)
	if !message.Report.IsAbstaining {
		c.setSignal(message.From, signalAnswersQueries, true)
	}
	if !c.isQueryInProgress() {
		return
	}
	report.hasAnswered = true
	if message.Report.Nonce == c.nonce && (message.Report.Query == c.query.sent || defect.EarlierQueryCounts) && !message.Report.IsAbstaining {
		c.recordAnswer(queryAnswer{sender{message.From, message.Generation}, message.Report.Committed})
	}
}
