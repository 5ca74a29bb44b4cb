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

// querierHost is what a querier needs of the Core.
type querierHost interface {
	IsLeader() bool
	adoptTerm(term Term)
	hasCaughtUpWithLeader() bool
	mergeEntries(peer NodeID, entries []Entry)
	withdrawCandidacy()
}

// querier holds the newest query. Concurrent reads share one, and the next starts when it is bounded.
type querier struct {
	*localNode
	host       querierHost
	deliveries *deliveryLimiter
	outbox     *outbox

	reports []peerReport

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

func (q *querier) isCountedIn(membership Membership, from sender) bool {
	return (membership.IsVoter(from.id) || defect.LearnerAnswerCounts) && !q.isSuperseded(from.id, from.generation)
}

// CanQuery reports whether this node's answers count, and it needs no snapshot or sync to reach the commits of its peers.
func (c *Core) CanQuery() bool { return c.query.canQuery() }

func (q *querier) canQuery() bool {
	return q.canAnswerQueries() && q.log.commit >= q.compactedIndex && (q.log.commit >= q.refusedIndex || q.hasLogSpace())
}

// canAnswerQueries reports whether this node has forgotten no commit, and all members confirm their commits.
func (q *querier) canAnswerQueries() bool {
	return !q.isAbstaining() && q.log.registries.getValueAt(q.log.applied).FeatureVersion >= FeatureVersionConfirmedCommits
}

// RequestQuery schedules a query that has not been sent yet, and returns its number.
func (c *Core) RequestQuery(now clock.Reading) QueryNumber { return c.query.requestQuery(now) }

func (q *querier) requestQuery(now clock.Reading) QueryNumber {
	q.requested, q.deadline = q.sent+1, now.Raw.Add(q.config.RequestTimeout)
	return q.requested
}

// GetAnsweredQuery returns the newest query whose reads may be answered from the applied state.
func (c *Core) GetAnsweredQuery() QueryNumber { return c.query.getAnswered() }

func (q *querier) getAnswered() QueryNumber {
	if q.answered < q.sent && q.hasMajorityUpTo(q.log.applied) {
		q.answered, q.bounded = q.sent, q.sent
	}
	return q.answered
}

// GetBoundedQuery returns the newest query before which no node had applied an entry after this node's commit index.
func (c *Core) GetBoundedQuery() QueryNumber { return c.query.getBounded() }

func (q *querier) getBounded() QueryNumber {
	if q.getAnswered(); q.bounded < q.sent && q.hasMajorityUpTo(q.log.commit) {
		q.bounded = q.sent
	}
	return q.bounded
}

// hasMajorityUpTo reports whether a majority of the voters at limit has answered with commits up to limit.
func (q *querier) hasMajorityUpTo(limit Index) bool {
	if !q.canQuery() {
		return false
	}
	membership, count := q.log.memberships.getValueAt(limit), 0
	if defect.QueryUsesOldMembers {
		membership = q.log.memberships[0].value
	}
	for _, answer := range q.answers {
		isCovered := answer.commit.Index <= limit && !q.log.contradictsCommit(answer.commit)
		if (isCovered || defect.QueryIgnoresCommits) && q.isCountedIn(membership, answer.sender) {
			count++
		}
	}
	return count >= membership.CountQuorum()
}

func (q *querier) isQueryInProgress() bool {
	return q.answered < q.sent && q.now.Raw < q.deadline
}

// isAbstaining reports whether this node may have acknowledged a commit that it has forgotten.
func (q *querier) isAbstaining() bool {
	if defect.RecoveringNodeAnswers && q.state.IsRecovering {
		return false
	}
	if !q.isLoaded || q.isRemoved || q.state.IsRecovering || q.IsLogObsolete() || q.hasConflict() || q.isSuspended() || q.directory.successor != (Generation{}) {
		return true
	}
	return (!q.hasCommitFloor || q.log.commit < q.commitFloor) && !defect.RestartedNodeAnswers
}

func (q *querier) updateCommitFloor() {
	switch {
	case q.state.IsRecovering || q.state.IsRollbackSuspected || q.IsLogObsolete() || q.log.getLastPosition().IsBefore(q.state.KnownCommit):
		q.hasCommitFloor = false
	case q.hasCommitFloor:
		q.commitFloor = min(q.commitFloor, q.log.getLastIndex())
	case q.host.hasCaughtUpWithLeader():
		q.commitFloor, q.hasCommitFloor = q.log.getLastIndex(), true
	}
}

// advanceQuery starts or repeats a query, and returns when it next has to.
func (q *querier) advanceQuery() clock.Instant {
	q.updateCommitFloor()
	q.advanceRelay()
	if q.now.Raw >= q.deadline || !q.canQuery() {
		return clock.Never
	}
	if q.getBounded() == q.sent && q.requested > q.sent {
		if q.answered < q.sent {
			// A stream of bounded queries must not starve the confirmation.
			q.exchangeCommits()
		}
		q.sent, q.answers, q.resendTime = q.requested, q.answers[:0], beginning
	}
	if q.answered == q.sent {
		return clock.Never
	}
	if q.now.Raw >= q.resendTime {
		q.resendTime = q.now.Raw.Add(q.getResendInterval())
		for i := range q.reports {
			q.reports[i].hasAnswered, q.reports[i].exchangedCommitSum = false, 0
		}
		if !q.isAbstaining() {
			q.recordAnswer(queryAnswer{sender{q.config.ID, q.state.Generation}, q.log.getPosition(q.log.commit)})
		}
		for _, member := range q.log.memberships.getValueAt(q.log.commit) {
			if member.ID != q.config.ID && !member.IsLearner {
				q.sendQuery(member.ID, q.log.commit)
			}
		}
	}
	q.exchangeCommits()
	return q.resendTime
}

// exchangeCommits brings this node and each peer that has answered to one commit index, which another
// peer's answer may have raised since. An exchange is repeated only after progress.
func (q *querier) exchangeCommits() {
	for i := range q.reports {
		report := &q.reports[i]
		isNeeded := report.hasAnswered && report.commit != q.log.commit && q.log.confirmed < max(q.log.commit, report.commit)
		if sum := q.log.commit + report.commit; isNeeded && sum > report.exchangedCommitSum {
			report.exchangedCommitSum = sum
			q.sendQuery(report.id, report.commit)
		}
	}
}

// sendQuery also relays the committed entries after peerCommit.
func (q *querier) sendQuery(peer NodeID, peerCommit Index) {
	q.sendReport(MessageQuery, peer, CommitReport{Nonce: q.nonce, Query: q.sent}, peerCommit)
}

func (q *querier) recordAnswer(answer queryAnswer) {
	index := slices.IndexFunc(q.answers, func(other queryAnswer) bool { return other.id == answer.id })
	if index < 0 {
		q.answers = append(q.answers, answer)
	} else if q.answers[index].generation.IsBefore(answer.generation) {
		q.answers[index] = answer
	}
}

func (q *querier) handleQuery(message *Message) {
	report := q.receiveReport(message)
	q.sendReport(MessageQueryResponse, message.From, CommitReport{Nonce: message.Report.Nonce, Query: message.Report.Query}, message.Report.Committed.Index)
	if q.getCommitAck() < q.log.commit {
		report.awaitedAck = q.log.commit
	}
}

func (q *querier) handleQueryResponse(message *Message) {
	report := q.receiveReport(message)
	if !message.Report.IsAbstaining {
		q.setSignal(message.From, signalAnswersQueries, true)
	}
	if !q.isQueryInProgress() {
		return
	}
	report.hasAnswered = true
	if message.Report.Nonce == q.nonce && (message.Report.Query == q.sent || defect.EarlierQueryCounts) && !message.Report.IsAbstaining {
		q.recordAnswer(queryAnswer{sender{message.From, message.Generation}, message.Report.Committed})
	}
}
