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
		n.network.transport.DiscardBacklog(member.ID)
	}
}

// resetUnreleasedPeers covers a backlog beyond this machine, as in a proxy. A later term shows that an election has begun.
func (n *node) resetUnreleasedPeers(releasedTerm raft.Term) {
	for _, member := range n.members.getLayout().Nodes {
		if n.replica.GetRoute().Term == releasedTerm && n.replica.IsReleasePending(member.ID) {
			n.network.transport.ResetConnection(member.ID)
		}
	}
}
