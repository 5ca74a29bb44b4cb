package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// A confirmation requires only that no node of a majority answers a later query with a lower index. So a node that
// cannot store committed entries acknowledges their commit from memory, and adds that index to its answers. After a
// restart it abstains until it has provably regained every earlier commit (journal/bug-unconfirmed-commit-stops-all-reads.md).

// volatileAckProtocolVersion is the first version with Message.VolatileAck.
const volatileAckProtocolVersion ProtocolVersion = 5

// nonceEcho is the nonce of a follower's process, which was running before round was sent.
type nonceEcho struct {
	nonce uint64
	round Round
}

// recordVolatileAck acknowledges the commit of position if the disk is stalled, or the entries need a snapshot.
func (c *Core) recordVolatileAck(position Position) {
	if state := &c.query; !c.isAbstaining() && (!c.canSyncVote() || c.log.commit < state.compactedIndex) {
		state.volatileAck = pickNewer(state.volatileAck, pickNewer(position, c.log.getPosition(c.log.commit)))
	}
}

// hidesVolatileAck reports whether a peer of version would count m as the answer of a lower index.
func (m *Message) hidesVolatileAck(version ProtocolVersion) bool {
	return m.VolatileAck.Index > m.Committed.Index && version < volatileAckProtocolVersion
}

// hasRegainedCommits reports whether the log holds every entry that was committed before this process started.
func (c *Core) hasRegainedCommits() bool {
	return c.restart == nil || c.restart.hasCurrentCommit || defect.UnsyncedCommitAck
}

func (c *Core) recordFollowerNonce(follower *progress, nonce uint64) {
	if follower.echo.nonce != nonce {
		follower.echo = nonceEcho{nonce, c.leader.round + 1}
	}
}

// getEchoedNonce returns 0 until a majority has shown that this node still led after the start of follower.
func (c *Core) getEchoedNonce(follower *progress) uint64 {
	if c.leader.confirmedRound < follower.echo.round {
		return 0
	}
	return follower.echo.nonce
}

// GetVolatileAck returns the highest index whose commit this process has acknowledged from memory.
func (c *Core) GetVolatileAck() Index { return c.query.volatileAck.Index }
