package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Raft needs no durable commit index, but the comparison of conflict.go does: a node that forgot the commit of its last
// entries would let a rolled-back leader replace them. A majority acknowledges each commit before a client sees it,
// so it suffices that each node keeps its own acknowledgement.

// commitWriteDelay is the time without a write after which a commit gets a batch of its own. It exceeds the interval
// between the batches of a deferred follower, so a busy shard writes no such batch.
const commitWriteDelay = 200 * time.Millisecond

// GetAcknowledgedCommit returns the last entry that this node has synced and knows to be committed, or zero.
func (c *Core) GetAcknowledgedCommit() Position {
	if index := c.getCommitAck(); index >= c.log.base.Index {
		return c.log.getPosition(index)
	}
	return Position{}
}

// RestoreCommit follows RestoreState with the index of the last stored GetAcknowledgedCommit.
func (c *Core) RestoreCommit(index Index) {
	if !c.IsLogObsolete() && !defect.RestartForgetsCommit {
		c.log.advanceCommit(index)
	}
}

// getCommitWriteTime returns when a batch is due only because committed commands or members are not stored as such.
func (c *Core) getCommitWriteTime() clock.Instant {
	if c.isWriting || min(c.getCommitAck(), c.log.lastChangeIndex) <= c.log.storedCommit || defect.IdleCommitUnstored {
		return clock.Never
	}
	writeTime := max(c.writeStart, c.delegation.entryTime).Add(commitWriteDelay)
	if c.getCommitAck() <= c.delegation.publishedCommit {
		// The service stores this commit, so the batch can wait for the entries that the next heartbeat finds.
		writeTime = max(writeTime, c.delegation.entryTime.Add(c.config.Timing.HeartbeatInterval*5/4))
	}
	return writeTime
}

// recordTruncation adds the entries after index to the next Write.Truncated.
func (l *raftLog) recordTruncation(index Index) {
	l.truncated = slices.Concat(l.truncated, l.entries[index-l.base.Index:max(index, l.submitted)-l.base.Index])
}
