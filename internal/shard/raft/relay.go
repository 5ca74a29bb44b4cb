package raft

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// A leader may fail between a commit and its confirmation. So each query and each answer reports how far
// its sender has come, and carries committed entries that the receiver lacks. The remaining nodes thus
// confirm the commit among themselves. These messages renew no promise.

// peerReport is what the queries and answers of a peer have said.
type peerReport struct {
	sender
	commit, commitAck Index
	// hasAnswered is true if the peer has responded since the query was last sent to all.
	hasAnswered bool
	// awaitedAck, unless 0, is the index whose sync the peer is to be told of.
	awaitedAck Index
	// exchangedCommitSum is this node's commit index plus the peer's at the last repetition of a query.
	exchangedCommitSum Index
}

// sendReport completes a query or an answer, with the committed entries after peerCommit.
func (c *Core) sendReport(messageType MessageType, peer NodeID, report CommitReport, peerCommit Index) {
	log, message := &c.log, Message{Type: messageType, To: peer}
	report.Committed, report.CommitAck, report.Confirmed = log.getPosition(log.commit), c.getCommitAck(), log.confirmed
	report.CommitTerm = c.getCommitTerm()
	if c.query.leaderAck.Index > log.confirmed {
		report.LeaderAck = c.query.leaderAck
	}
	report.IsAbstaining, report.FeatureVersion = c.isAbstaining(), log.getRegistry().FeatureVersion
	// The peer may hold the compacted entries without knowing of their commit.
	var reached Position
	if peerCommit < log.base.Index {
		peerCommit, report.Previous = log.base.Index, log.getPosition(log.base.Index)
	} else {
		reached = log.getPosition(min(peerCommit, log.commit))
	}
	if peerCommit < log.commit && c.admitDelivery(peer, reached) {
		entries := log.getEntriesAfter(peerCommit, maxAppendSize)
		report.Previous, message.Entries = log.getPosition(peerCommit), slices.Clone(entries[:min(len(entries), int(log.commit-peerCommit))])
	}
	message.Report = c.outbox.reports.storePayload(report)
	c.sendDelivery(message)
}

func (c *Core) ensureReport(peer NodeID) *peerReport {
	index := slices.IndexFunc(c.reports, func(report peerReport) bool { return report.id == peer })
	if index < 0 {
		// Former members are evicted first.
		c.reports = append(c.reports[max(0, len(c.reports)-2*MaxMemberCount):], peerReport{sender: sender{id: peer}})
		index = len(c.reports) - 1
	}
	return &c.reports[index]
}

// receiveReport handles the part that queries and answers share.
func (c *Core) receiveReport(message *Message) *peerReport {
	received := message.Report
	report := c.ensureReport(message.From)
	report.sender, report.commit, report.commitAck = sender{message.From, message.Generation}, received.Committed.Index, 0
	if c.leader != nil || received.FeatureVersion > c.config.FeatureVersion {
		return report
	}
	// The leader of an earlier term must not overwrite what a later one has committed.
	if received.Committed.Index > c.log.commit && message.Term > c.state.Term && !defect.RelayKeepsTerm {
		c.adoptTerm(message.Term)
	}
	_, isContradicted := c.log.findContradiction(received.Previous, message.Entries)
	if isContradicted || c.log.contradictsCommit(received.Committed) {
		return report
	}
	if !c.state.IsRecovering && !c.IsLogObsolete() && received.Committed.Term.GetEpoch() == c.state.Term.GetEpoch() {
		report.commitAck = received.CommitAck
		previous := c.log.commit
		if c.acceptCommitted(message); c.log.commit > previous {
			c.recordCommitTerm(cmp.Or(received.CommitTerm, message.Term))
		}
		c.recordLeaderAck(received.LeaderAck, c.log.commit)
	}
	return report
}

func (c *Core) acceptCommitted(message *Message) {
	received := message.Report
	if !c.log.containsPosition(received.Previous) {
		c.query.compactedIndex = received.Previous.Index
		return
	}
	if !c.hasLogSpace() {
		c.query.refusedIndex = max(c.query.refusedIndex, received.Committed.Index)
	}
	// Entries from a peer would hide from the leader that a rollback has erased them.
	if len(message.Entries) > 0 && c.query.hasCommitFloor && c.hasLogSpace() {
		last := c.log.getLastPosition()
		c.mergeEntries(message.From, message.Entries)
		if c.log.getLastPosition() != last {
			// A vote counts only for the log that it was granted to.
			c.election.withdrawCandidacy()
			c.emitEvent(EventEntriesRelayed, message.From)
		}
		c.log.advanceCommit(received.Previous.Index + Index(len(message.Entries)))
	}
	if c.log.containsPosition(received.Committed) {
		c.log.advanceCommit(received.Committed.Index)
	}
	c.log.advanceConfirmed(received.Confirmed)
}

// advanceRelay reports the syncs that peers wait for, and confirms what the reports allow.
func (c *Core) advanceRelay() {
	if len(c.reports) == 0 {
		return
	}
	ownAck := c.getCommitAck()
	c.confirmByReports(ownAck)
	c.confirmByReports(min(c.query.leaderAck.Index, c.log.commit))
	for i := range c.reports {
		report := &c.reports[i]
		c.confirmByReports(min(report.commitAck, c.log.commit))
		if report.awaitedAck != 0 && ownAck >= report.awaitedAck {
			report.awaitedAck = 0
			c.sendReport(MessageQueryResponse, report.id, CommitReport{}, c.log.commit)
		}
	}
}

// confirmByReports confirms index, which is committed, if a majority of the membership at index has acknowledged that.
func (c *Core) confirmByReports(index Index) {
	if index <= c.log.confirmed {
		return
	}
	membership, count := c.log.memberships.getValueAt(index), 0
	if c.getCommitAck() >= index && c.isCountedIn(membership, sender{c.config.ID, c.state.Generation}) {
		count++
	}
	ack := c.query.leaderAck
	countsLeader := ack.Index >= index && ack.Leader != c.config.ID && c.isQueryInProgress() && c.isCountedIn(membership, sender{ack.Leader, ack.Generation})
	if countsLeader {
		count++
	}
	for _, report := range c.reports {
		if report.commitAck >= index && c.isCountedIn(membership, report.sender) && (!countsLeader || report.id != ack.Leader) {
			count++
		}
	}
	if count >= membership.CountQuorum() {
		c.log.advanceConfirmed(index)
		c.emitEvent(EventConfirmedByPeers, None)
	}
}
