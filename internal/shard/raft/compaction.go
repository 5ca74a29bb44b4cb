package raft

import (
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// For a follower that is catching up, a leader keeps catchUpRetentionFactor times the usual size of the log in memory.
	catchUpRetentionFactor = 16
	// progressTimeout is the time without progress after which no entries are kept for a follower. It
	// covers the final sync of a large snapshot.
	progressTimeout = 30 * time.Second
)

// CompactLog drops applied entries from memory until about retainedSize bytes remain, besides those that are kept for
// followers and those after storedIndex, which the stored log cannot supply yet. The caller must have sent the messages
// of the last TakeMessages.
func (c *Core) CompactLog(retainedSize int, storedIndex Index) {
	// Messages share their entries with the log.
	if len(c.outbox.messages) > 0 {
		return
	}
	log := &c.log
	limit, index := min(log.applied, log.submitted, storedIndex), log.base.Index
	for index < limit && log.measureSize(index, log.getLastIndex()) > retainedSize && !c.isNeededByFollower(index+1, catchUpRetentionFactor*retainedSize) {
		index++
	}
	if c.leader != nil && c.leader.dropStoredEntries() || index > log.base.Index {
		log.dropEntriesUpTo(index)
		c.outbox.dropSentEntries()
	}
}

// DropLoadedEntries drops the entries up to index, which RestoreState has just received as committed, from memory.
func (c *Core) DropLoadedEntries(index Index) {
	if index > c.log.base.Index {
		c.log.dropEntriesUpTo(index)
	}
}

// isNeededByFollower reports whether the entry at index is kept for a follower, which has at most maxSize unsent bytes in memory.
func (c *Core) isNeededByFollower(index Index, maxSize int) bool {
	return c.leader != nil && slices.ContainsFunc(c.leader.followers, func(follower *progress) bool {
		return c.leader.isProgressing(follower) && max(follower.match, follower.snapshotIndex) < index &&
			c.log.measureSize(max(follower.sent, index-1), c.log.getLastIndex()) <= maxSize
	})
}

func (l *leaderState) isProgressing(follower *progress) bool {
	return follower.lastResponse > l.now.Raw.Add(-l.config.Timing.ElectionTimeout) && follower.lastProgress > l.now.Raw.Add(-progressTimeout)
}

// BusySequence is the Sequence of a SnapshotResponse that acknowledges no chunk, and says that a disk job of
// the transfer is running.
const BusySequence = math.MaxInt64

func (c *Core) handleSnapshotResponse(message *Message) {
	switch {
	case c.leader == nil || message.Term != c.state.Term || message.SnapshotResponse.IsRejected:
	case message.SnapshotResponse.Sequence == BusySequence:
		c.ReportSnapshotActivity(message.From)
	default:
		c.leader.recordProgress(message.From)
	}
}

// ReportSnapshotActivity reports work on a snapshot for peer that has delivered nothing yet. It extends
// a takeover, unless a follower reaches a better majority.
func (c *Core) ReportSnapshotActivity(peer NodeID) {
	if c.leader != nil && c.log.commit < c.leader.firstIndex {
		c.leader.recordProgress(peer)
	}
}

// ReportSnapshotProgress reports that peer has stored size more bytes of the snapshot that ends at
// index, or with size 0 that it waits for this node. The entries after index are kept for it.
func (c *Core) ReportSnapshotProgress(peer NodeID, index Index, size int) {
	if follower := c.findFollower(peer); follower != nil {
		follower.snapshotIndex = index
		if follower.lastProgress = c.now.Raw; size > 0 {
			c.leader.recordDelivery(follower, size)
		}
	}
}

// GetDeliveryTime returns when peer, a follower of this node, last acknowledged more entries or more of a snapshot.
func (c *Core) GetDeliveryTime(peer NodeID) clock.Instant { return c.findFollower(peer).delivered.time }

// GetLogBase returns the index of the last entry that is no longer in memory.
func (c *Core) GetLogBase() Index { return c.log.base.Index }

// IsBehindLog reports whether this node leads and peer, which is responsive and has the memory, needs entries
// that are no longer in memory.
func (c *Core) IsBehindLog(peer NodeID) bool {
	progress := c.findFollower(peer)
	return progress != nil && c.leader.isBehindLog(progress) && c.leader.isResponsive(progress) && !c.leader.isWithheld(progress)
}

// CanContinueSnapshot is IsBehindLog for a transfer that has begun. Its chunks delay the heartbeats,
// so peer may be silent for an election timeout or the timeout of a takeover's copy, and a stored chunk counts as a response.
func (c *Core) CanContinueSnapshot(peer NodeID) bool {
	follower := c.findFollower(peer)
	if follower == nil || !c.leader.isBehindLog(follower) || c.leader.isUpgradeRequired(follower) || c.leader.isWithheld(follower) {
		return false
	}
	since := c.now.Raw.Add(-max(c.config.Timing.ElectionTimeout, c.leader.getCopyTimeout()))
	return follower.lastResponse > since || follower.delivered.size > 0 && follower.delivered.time > since
}

// HasPeerSynced reports whether this node leads and peer has synced the log up to index.
func (c *Core) HasPeerSynced(peer NodeID, index Index) bool {
	progress := c.findFollower(peer)
	return progress != nil && progress.match >= index
}

// DescribeApplied returns the metadata for a snapshot of the applied state.
func (c *Core) DescribeApplied() SnapshotMetadata {
	log := &c.log
	return SnapshotMetadata{
		Position:   log.getPosition(log.applied),
		Time:       log.getEntry(log.applied).Time,
		Membership: log.memberships.getValueAt(log.applied),
		Registry:   log.registries.getValueAt(log.applied),
	}
}

// AdoptSnapshot makes a complete snapshot of this node's own state the base of the stored log.
func (c *Core) AdoptSnapshot(snapshot SnapshotMetadata) {
	c.log.pendingSnapshot = &snapshot
	c.emitEvent(EventSnapshotTaken, None)
}

// InstallSnapshot replaces the log with a complete snapshot from the leader of senderTerm. If it returns
// true, the caller replaces its state too. It returns false if the log has reached the snapshot.
func (c *Core) InstallSnapshot(snapshot SnapshotMetadata, senderTerm Term) bool {
	c.delegation.closeGrant()
	if state := &c.follower; state.hasHint && state.hint.Index < snapshot.Index && c.log.containsPosition(snapshot.Position) {
		// Entries were copied from a peer after the hint was set. The leader would otherwise repeat this snapshot forever.
		state.hint = snapshot.Position
	}
	if c.leader != nil || c.election.hasCandidacy() || c.log.containsPosition(snapshot.Position) {
		return false
	}
	c.log.recordTruncation(c.log.commit)
	previous := c.log
	c.log = newLog(snapshot, nil)
	// Until the snapshot is durable, only the committed part of the old log matches it.
	c.log.stable, c.log.writing = min(previous.stable, previous.commit), min(previous.writing, previous.commit)
	c.log.pendingSnapshot, c.log.discardsLog, c.log.truncated = &snapshot, true, previous.truncated
	if c.follower.isResponseDue = true; senderTerm == c.state.Term {
		c.follower.received = max(c.follower.received, snapshot.Index)
	}
	c.emitEvent(EventSnapshotInstalled, None)
	return true
}
