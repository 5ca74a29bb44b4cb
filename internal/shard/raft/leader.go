package raft

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// ErrNotLeader means that the operation needs a leader and was not started.
var ErrNotLeader = errors.New("this node is not the leader")

// leaderHost is what a leaderState needs of the Core.
type leaderHost interface {
	appendEntry(entryType EntryType, data []byte) Index
	recordPeerClock(follower *progress, response *AppendResponse)
	sendMessage(message Message)
}

// leaderState exists while a node leads its current term. It replicates the log, commits it and renews the lease.
// It cannot change the term or step down.
type leaderState struct {
	*localNode
	host       leaderHost
	delegation *delegation
	outbox     *outbox

	followers []*progress
	// firstIndex is the first entry of the term.
	firstIndex Index
	// undelegableIndex is the last entry that no machine service may carry.
	undelegableIndex Index
	// followsTransfer is true if the previous leader named a successor.
	followsTransfer bool
	// failedTakeoverCount is the number of earlier terms in the log that are not known to have committed anything.
	failedTakeoverCount int
	// isStateUnconfirmed is set by SetStateConfirmed.
	isStateUnconfirmed bool

	// round is the newest round that was sent. sendTimes holds the clock readings before the
	// last len(sendTimes) rounds.
	round     Round
	sendTimes []sendTime
	// confirmedRound is the newest round that a majority has acknowledged.
	confirmedRound Round
	lease          lease
	quorum         quorumCheck
	request        promiseRequest
	// Rounds before firstLeaseRound yield no lease, because the clocks have stood still since.
	firstLeaseRound Round
	// progressTime is when a voter last came closer to an entry that reads wait for. A majority may
	// acknowledge rounds without being able to sync.
	progressTime  clock.Instant
	heartbeatTime clock.Instant
	// requestedRound is the round that waiting reads need; heartbeatRound is the last one sent to all.
	requestedRound, heartbeatRound Round
	// readRound is requestedRound for the reads whose round need not renew the lease.
	readRound Round

	logClock logClock

	applyProbe applyProbe
	// confirmationStart is since when the oldest unconfirmed commit has been waiting.
	confirmationStart clock.Instant

	commitTimer, confirmationTimer hedgeTimer

	transfer transfer
	latency  leaderLatency
}

func (l *leaderState) findProgress(id NodeID) *progress {
	for _, follower := range l.followers {
		if follower.id == id {
			return follower
		}
	}
	return nil
}

func (c *Core) becomeLeader(result electionResult) {
	timing, cause := c.config.Timing, c.GetElectionCause()
	c.election.cancelCampaign()
	c.restart.endCheck()
	c.observeLeader(c.log.getLastIndex())
	c.promise = promise{leader: c.config.ID, term: c.state.Term, until: clock.Never}
	c.state.Promise = PromiseRecord{Leader: c.config.ID, Term: c.state.Term, Duration: timing.ElectionTimeout, Lock: c.config.Lock}
	c.leader = &leaderState{
		localNode: &c.localNode, host: c, delegation: &c.delegation, outbox: &c.outbox,
		firstIndex:      c.log.getLastIndex() + 1,
		followsTransfer: cause == CauseTransfer,
		quorum:          quorumCheck{time: c.now.Raw},
		request:         newPromiseRequest(result.duration),
		progressTime:    c.now.Raw,
		heartbeatTime:   c.now.Raw.Add(timing.HeartbeatInterval),
		logClock:        logClock{start: c.log.getEntry(c.log.getLastIndex()).Time, reading: c.now},
	}
	c.leader.failedTakeoverCount = c.log.countUncommittedTerms()
	c.leader.updateFollowers()
	if c.log.getMembershipIndex() == 0 {
		// From here on the log defines the membership, whatever the configuration says.
		c.appendEntry(EntryMembership, EncodeMembership(c.log.getMembership()))
	} else {
		c.appendEntry(EntryEmpty, nil)
	}
	if result.isUnverified {
		c.leader.recordUnverifiedTerm()
	}
	c.emitEvent(EventElectionWon, None)
	c.leader.rewindFollowers(result.peerLogs)
}

// ProposeEntry appends an entry of commands, or an empty entry if data is empty, and returns its
// position. The log keeps data.
func (c *Core) ProposeEntry(now clock.Reading, data []byte) (Position, error) {
	c.now = now
	if c.leader == nil {
		return Position{}, ErrNotLeader
	}
	entryType := EntryCommands
	if len(data) == 0 {
		entryType = EntryEmpty
	}
	return c.log.getPosition(c.appendEntry(entryType, data)), nil
}

// IsAcceptingWrites reports whether this node leads, has applied an entry of its term, and is
// not about to hand over.
func (c *Core) IsAcceptingWrites() bool {
	return c.leader != nil && c.log.applied >= c.leader.firstIndex && !c.leader.transfer.isDraining && !c.leader.isStateUnconfirmed
}

// IsFirstEntryUnapplied reports whether the first entry of the current term is committed, and this node
// has not applied it.
func (c *Core) IsFirstEntryUnapplied() bool {
	return c.log.getEntry(c.log.applied).Term < c.state.Term && c.log.getEntry(c.log.commit).Term == c.state.Term
}

func (c *Core) appendEntry(entryType EntryType, data []byte) Index {
	c.delegation.revokePermit()
	c.advanceLogClock()
	index := c.log.getLastIndex() + 1
	entry := Entry{Index: index, Term: c.state.Term, Time: min(c.GetLogTime(c.now), c.GetEntryTimeLimit()), Type: entryType, Data: data}
	c.delegation.prepareEntries(entry)
	c.log.appendEntries(entry)
	return index
}

func (c *Core) advanceLeader() clock.Instant {
	state := c.leader
	c.leader.updatePromiseRequest()
	isTakeoverStalled := c.log.commit < state.firstIndex && c.now.Raw.Sub(state.progressTime) >= c.leader.getTakeoverTimeout() && state.round >= minUnconfirmedRoundCount
	if (c.now.Raw >= c.leader.getQuorumDeadline() || isTakeoverStalled || c.leader.isConfirmationStalled()) && c.log.getMembership().CountQuorum() > c.countOwnVote() {
		c.stepDown(None, EventReleaseWithoutQuorum)
		c.election.postponeCampaign()
		return c.now.Raw
	}
	c.leader.updateCommit()
	c.advanceLogClock()
	c.advanceTransfer()
	if c.leader == nil {
		return c.now.Raw
	}
	deadline := c.leader.replicateLog()
	c.leader.updateLease()
	return min(deadline, c.leader.getQuorumDeadline())
}

// recordProgress is called when peer has synced more entries or a chunk of a snapshot, before its match rises.
func (l *leaderState) recordProgress(peer NodeID) {
	if follower := l.findProgress(peer); follower != nil && follower.isCounted() && follower.match < max(l.firstIndex, l.log.commit) {
		l.progressTime = l.now.Raw
	}
}

// updateCommit commits what a majority has synced, if it ends in an entry of this term.
func (l *leaderState) updateCommit() {
	index := computeQuorumValue(l, l.log.getDurableIndex(), func(follower *progress) Index { return follower.match })
	index = max(index, l.delegation.routing.serviceCommit)
	if l.log.confirmed == l.log.commit {
		l.confirmationStart = l.now.Raw
	}
	if index >= l.firstIndex {
		l.log.advanceCommit(index)
	}
	l.updateConfirmed()
}
