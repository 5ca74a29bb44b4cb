package node

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// handleEvent is replica.Options.OnEvent.
func (n *node) handleEvent(event raft.Event) {
	n.countEvent(event)
	if event.Kind == raft.EventReleaseWithoutQuorum {
		// An observer of events must not call the replica, which a disconnection does.
		n.loop.Post(n.discardBacklogs)
	}
}

// discardBacklogs drops the appends that are queued ahead of a release. On a link that has become narrow
// they can take minutes, and each one renews the follower's promise.
func (n *node) discardBacklogs() {
	for _, member := range n.members.getLayout().Nodes {
		n.network.transport.DiscardBacklog(member.ID)
	}
}
