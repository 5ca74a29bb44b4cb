package node

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// backlogTimeoutDivisor gives, from the election timeout, the time in which the last entries of a transfer may still be delivered.
const backlogTimeoutDivisor = 10

// releaseAckTimeout exceeds a round trip between two lagging event loops (F1).
const releaseAckTimeout = 1500 * time.Millisecond

// handleEvent is replica.Options.OnEvent.
func (n *node) handleEvent(event raft.Event) {
	n.countEvent(event)
	if timeout, isRelease := getBacklogTimeout(event.Kind, n.options.Cluster.Timing.ElectionTimeout); isRelease {
		// An observer of events must not call the replica, which a disconnection does.
		n.loop.NewTimer(n.discardBacklogs).Reset(timeout)
		n.loop.NewTimer(func() { n.resetUnreleasedPeers(event.Term) }).Reset(timeout + releaseAckTimeout)
	}
}

// getBacklogTimeout returns for how long after a release of the given kind its queued appends are kept.
func getBacklogTimeout(kind raft.EventKind, electionTimeout time.Duration) (timeout time.Duration, isRelease bool) {
	switch kind {
	case raft.EventReleaseWithoutQuorum, raft.EventReleaseOnRemoval, leadership.EventReleaseOnStop:
		return 0, true
	case raft.EventReleaseForTransfer, raft.EventReleaseOnHigherTerm, leadership.EventReleaseOnCommitStall:
		return electionTimeout / backlogTimeoutDivisor, true
	}
	return 0, false
}

// discardBacklogs drops the appends that are queued ahead of a release. On a link that has become narrow
// they can take minutes, and each one renews the follower's promise.
func (n *node) discardBacklogs() {
	if n.replica.IsLeader() {
		return
	}
	for _, member := range n.members.getLayout().Nodes {
		n.resetPeer(member.ID, n.network.transport.DiscardBacklog)
	}
}

// resetUnreleasedPeers covers a backlog beyond this machine, as in a proxy. A later term shows that an election has begun.
func (n *node) resetUnreleasedPeers(releasedTerm raft.Term) {
	for _, member := range n.members.getLayout().Nodes {
		if n.replica.GetRoute().Term == releasedTerm && n.replica.IsReleasePending(member.ID) {
			n.resetPeer(member.ID, n.network.transport.ResetConnection)
		}
	}
}

// resetPeer calls resetConnection, and records the time if that ends the connection to peer.
func (n *node) resetPeer(peer raft.NodeID, resetConnection func(raft.NodeID)) {
	wasConnected := n.network.getConnectionAge(peer) > 0
	resetConnection(peer)
	if wasConnected && n.network.getConnectionAge(peer) == 0 {
		n.network.resetTimes[peer] = time.Now()
	}
}

// isReleaseInTransit reports whether a voter has not acknowledged this node's release and can still receive it,
// because it is connected or this node has reset its connection within releaseAckTimeout.
func (n *node) isReleaseInTransit(now time.Time) bool {
	for _, member := range n.members.getLayout().Nodes {
		isReachable := n.network.getConnectionAge(member.ID) > 0 || now.Sub(n.network.resetTimes[member.ID]) < releaseAckTimeout
		if !member.IsLearner && isReachable && n.replica.IsReleasePending(member.ID) {
			return true
		}
	}
	return false
}
