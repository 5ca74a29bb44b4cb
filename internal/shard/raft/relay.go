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
func (q *querier) sendReport(messageType MessageType, peer NodeID, report CommitReport, peerCommit Index) {
	log, message := &q.log, Message{Type: messageType, To: peer}
	report.Committed, report.CommitAck, report.Confirmed = log.getPosition(log.commit), q.getCommitAck(), log.confirmed
	report.CommitTerm = q.getCommitTerm()
	if q.leaderAck.Index > log.confirmed {
		report.LeaderAck = q.leaderAck
	}
	report.IsAbstaining, report.FeatureVersion = q.isAbstaining(), log.getRegistry().FeatureVersion
	// The peer may hold the compacted entries without knowing of their commit.
	var reached Position
	if peerCommit < log.base.Index {
		peerCommit, report.Previous = log.base.Index, log.getPosition(log.base.Index)
	} else {
		reached = log.getPosition(min(peerCommit, log.commit))
	}
	if peerCommit < log.commit && q.deliveries.admitDelivery(peer, reached) {
		entries := log.getEntriesAfter(peerCommit, maxAppendSize)
		report.Previous, message.Entries = log.getPosition(peerCommit), slices.Clone(entries[:min(len(entries), int(log.commit-peerCommit))])
	}
	message.Report = q.outbox.reports.storePayload(report)
	q.deliveries.sendDelivery(message)
}

func (q *querier) ensureReport(peer NodeID) *peerReport {
	index := slices.IndexFunc(q.reports, func(report peerReport) bool { return report.id == peer })
	if index < 0 {
		// Former members are evicted first.
		q.reports = append(q.reports[max(0, len(q.reports)-2*MaxMemberCount):], peerReport{sender: sender{id: peer}})
		index = len(q.reports) - 1
	}
	return &q.reports[index]
}

// receiveReport handles the part that queries and answers share.
func (q *querier) receiveReport(message *Message) *peerReport {
	received := message.Report
	report := q.ensureReport(message.From)
	report.sender, report.commit, report.commitAck = sender{message.From, message.Generation}, received.Committed.Index, 0
	if q.host.IsLeader() || received.FeatureVersion > q.config.FeatureVersion {
		return report
	}
	// The leader of an earlier term must not overwrite what a later one has committed.
	if received.Committed.Index > q.log.commit && message.Term > q.state.Term && !defect.RelayKeepsTerm {
		q.host.adoptTerm(message.Term)
	}
	_, isContradicted := q.log.findContradiction(received.Previous, message.Entries)
	if isContradicted || q.log.contradictsCommit(received.Committed) {
		return report
	}
	if !q.state.IsRecovering && !q.IsLogObsolete() && received.Committed.Term.GetEpoch() == q.state.Term.GetEpoch() {
		report.commitAck = received.CommitAck
		previous := q.log.commit
		if q.acceptCommitted(message); q.log.commit > previous {
			q.recordCommitTerm(cmp.Or(received.CommitTerm, message.Term))
		}
		q.recordLeaderAck(received.LeaderAck, q.log.commit)
	}
	return report
}

func (q *querier) acceptCommitted(message *Message) {
	received := message.Report
	if !q.log.containsPosition(received.Previous) {
		q.compactedIndex = received.Previous.Index
		return
	}
	if !q.hasLogSpace() {
		q.refusedIndex = max(q.refusedIndex, received.Committed.Index)
	}
	// Entries from a peer would hide from the leader that a rollback has erased them.
	if len(message.Entries) > 0 && q.hasCommitFloor && q.hasLogSpace() {
		last := q.log.getLastPosition()
		q.host.mergeEntries(message.From, message.Entries)
		if q.log.getLastPosition() != last {
			// A vote counts only for the log that it was granted to.
			q.host.withdrawCandidacy()
			q.emitEvent(EventEntriesRelayed, message.From)
		}
		q.log.advanceCommit(received.Previous.Index + Index(len(message.Entries)))
	}
	if q.log.containsPosition(received.Committed) {
		q.log.advanceCommit(received.Committed.Index)
	}
	q.log.advanceConfirmed(received.Confirmed)
}

// advanceRelay reports the syncs that peers wait for, and confirms what the reports allow.
func (q *querier) advanceRelay() {
	if len(q.reports) == 0 {
		return
	}
	ownAck := q.getCommitAck()
	q.confirmByReports(ownAck)
	q.confirmByReports(min(q.leaderAck.Index, q.log.commit))
	for i := range q.reports {
		report := &q.reports[i]
		q.confirmByReports(min(report.commitAck, q.log.commit))
		if report.awaitedAck != 0 && ownAck >= report.awaitedAck {
			report.awaitedAck = 0
			q.sendReport(MessageQueryResponse, report.id, CommitReport{}, q.log.commit)
		}
	}
}

// confirmByReports confirms index, which is committed, if a majority of the membership at index has acknowledged that.
func (q *querier) confirmByReports(index Index) {
	if index <= q.log.confirmed {
		return
	}
	membership, count := q.log.memberships.getValueAt(index), 0
	if q.getCommitAck() >= index && q.isCountedIn(membership, sender{q.config.ID, q.state.Generation}) {
		count++
	}
	ack := q.leaderAck
	countsLeader := ack.Index >= index && ack.Leader != q.config.ID && q.isQueryInProgress() && q.isCountedIn(membership, sender{ack.Leader, ack.Generation})
	if countsLeader {
		count++
	}
	for _, report := range q.reports {
		if report.commitAck >= index && q.isCountedIn(membership, report.sender) && (!countsLeader || report.id != ack.Leader) {
			count++
		}
	}
	if count >= membership.CountQuorum() {
		q.log.advanceConfirmed(index)
		q.emitEvent(EventConfirmedByPeers, None)
	}
}
