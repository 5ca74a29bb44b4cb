package sim

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	pathGrantsReopened Path = "service/grants-reopened-under-load"
	pathReaderRound    Path = "service/reader-round-confirmed"
)

// offeredGrant is what the checker knows of a grant.
type offeredGrant struct {
	process *process
	term    raft.Term
}

// serviceClaims holds what services have stated for one process while it was not inside an iteration. Its next
// message must agree with that. Like CheckLeaseOverlap, these checks do not wait for a client to see the consequence.
type serviceClaims struct {
	synced    raft.Position
	commitAck raft.Index
	// wakeCount counts the signals from services.
	wakeCount int
}

// checkServiceMessage observes a message that a service of n sends.
func (c *cluster) checkServiceMessage(n *node, message *grant.Message) {
	offered := n.offeredGrants[message.FollowerGrant]
	if message.Kind == grant.MessageAppend {
		offered = n.offeredGrants[message.LeaderGrant]
	}
	if offered.process == nil || !n.isLoaded() {
		return
	}
	p, status := n.process, n.process.replica.GetStatus()
	switch isCurrent := p == offered.process && status.Term == offered.term; {
	case !isCurrent && message.Match > status.LastIndex:
		c.reportViolation(CheckDurability, "a service acknowledges index %d of term %d, but %v has moved on with last index %d", message.Match, offered.term, n, status.LastIndex)
	case !isCurrent && message.Kind == grant.MessageAck && message.Round != 0 && status.Term > offered.term:
		c.reportViolation(CheckLinearizability, "a service answers round %d of term %d, but %v is in term %d", message.Round, offered.term, n, status.Term)
	case !isCurrent:
	case n.isLeader() && message.Commit > status.AppliedIndex && !p.replica.HasPendingEntries():
		c.reportViolation(CheckConfirmation, "a service announces commit %d, which is neither applied nor pending on its leader %v", message.Commit, n)
	case message.Kind == grant.MessageAck && c.now > max(p.pausedUntil, p.busyUntil):
		p.claims.synced, p.claims.commitAck = raft.Position{Index: message.Match, Term: offered.term}, message.CommitAck
	}
}

// checkServiceClaims observes a message that n sends itself.
func (c *cluster) checkServiceClaims(n *node, message *raft.Message) {
	switch claims := &n.process.claims; message.Type {
	case raft.MessageProbe, raft.MessageProbeResponse, raft.MessagePreVote, raft.MessageVote:
		if message.GetPosition().IsBefore(claims.synced) {
			c.reportViolation(CheckDurability, "the log of %v ends at %+v, but its service has acknowledged %+v", n, message.GetPosition(), claims.synced)
		}
	case raft.MessageQueryResponse:
		if message.Report.Committed.Index < claims.commitAck {
			c.reportViolation(CheckConfirmation, "%v answers with commit %d, but its service has acknowledged commit %d", n, message.Report.Committed.Index, claims.commitAck)
		}
	}
}

// awaitedRound is a grant.ReaderRound that was requested when newestTerm was the highest that had been won.
type awaitedRound struct {
	rounds           *grant.ReaderRounds
	round            grant.ReaderRound
	term, newestTerm raft.Term
}

// checkReaderRounds requires that no round confirms a leader that had a successor at the request. It sometimes requests the next.
func (s *serviceProcess) checkReaderRounds() {
	n, c := s.node, s.node.cluster
	if commit := s.commits.FindCommit(s.newestGrant); commit != nil && s.awaited.rounds != &commit.Rounds && !n.isForeign && c.random.drawBool(0.1) {
		round, _ := commit.Rounds.RequestRound()
		s.awaited = awaitedRound{&commit.Rounds, max(round, 1), n.offeredGrants[s.newestGrant].term, c.newestTerm}
	}
	if awaited := s.awaited; awaited.rounds != nil && awaited.rounds.GetConfirmedRound() >= awaited.round {
		c.countPath(pathReaderRound)
		if s.awaited.rounds = nil; awaited.newestTerm > awaited.term && awaited.newestTerm.GetEpoch() == awaited.term.GetEpoch() && !c.hasForked {
			c.reportViolation(CheckLinearizability, "the service of %v confirms term %d for a read that arrived after term %d was won", n, awaited.term, awaited.newestTerm)
		}
	}
}

// checkGrantsReopen requires that, after all faults, steady writes come to wake no follower, and the leader once each after its proposal.
func (c *cluster) checkGrantsReopen() {
	const (
		writeCount = 10
		// This exceeds the longest delay before a grant or a route is tried again.
		timeout = 12 * time.Second
	)
	interval := 2 * c.computeCommitTime()
	if interval > 100*time.Millisecond {
		// Such a disk can be too slow for the timeout of a grant.
		return
	}
	for _, n := range c.nodes {
		// An injected disk error may have failed the last start, or fail this one.
		for n.getService() == nil || n.getService().logBlockCount < largeLogBlockCount {
			n.startServiceWithLog(largeLogBlockCount)
		}
	}
	// The reads that follow each write then wake the leader too.
	usesRounds := c.settings.IsQuorumRead || c.settings.RequiresClientLease || c.settings.Timing.IsAdaptive()
	var wakeCounts map[raft.NodeID]int
	for w, deadline := (workload{cluster: c}), c.now+timeout; c.now < deadline; interval = min(2*interval, 100*time.Millisecond) {
		leader := c.findLeader()
		if leader == nil {
			c.runFor(interval)
			continue
		}
		for _, n := range c.nodes {
			if n.process != nil {
				n.process.claims.wakeCount = 0
			}
		}
		ackCount := c.paths[pathServiceAck]
		for range writeCount {
			w.sendWrite(&writeAttempt{write: w.registerWrite(newSetCommand("y", fmt.Appendf(nil, "steady-%d", len(c.writes)))), node: leader, onReply: func(outcome, error) {}})
			c.runFor(interval)
		}
		if !leader.isLeader() {
			continue
		}
		voters, _ := c.splitFollowers(leader)
		wakeCounts = map[raft.NodeID]int{}
		for _, n := range append(voters, leader) {
			if n.process != nil && n.process.claims.wakeCount > 0 {
				wakeCounts[n.id] = n.process.claims.wakeCount
			}
		}
		if len(wakeCounts) == 1 && (wakeCounts[leader.id] == writeCount || usesRounds && wakeCounts[leader.id] > writeCount) &&
			c.paths[pathServiceAck]-ackCount >= writeCount*len(voters) {
			c.countPath(pathGrantsReopened)
			return
		}
	}
	c.reportViolation(CheckLiveness, "after %v of writes, %d more cause the wake-ups %v, expected one of the leader each:%s", timeout, writeCount, wakeCounts, c.describeNodes())
}
