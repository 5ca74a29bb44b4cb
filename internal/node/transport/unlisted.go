package transport

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// An unlisted peer is a node of this cluster that dials this node without being its peer: a new member that
// this node has not heard of, or a node with an outdated cluster file. Refusing it could keep both
// from ever learning the current membership. An unlisted peer is never dialed, and is forgotten once it disconnects.

const maxUnlistedCount = 256

// isUnlisted reports whether the link exists only because its peer dialed.
func (l *link) isUnlisted() bool { return l.peer.Address == "" }

// findLink returns the link for an accepted connection from sender, or nil if there is no space for
// another unlisted peer. The link of a new unlisted peer is registered when its session is established.
func (t *Transport) findLink(sender Identity) *link {
	if existing := t.links[sender.ID]; existing != nil {
		return existing
	}
	unlistedCount := 0
	for _, existing := range t.links {
		if existing.isUnlisted() {
			unlistedCount++
		}
	}
	if unlistedCount >= maxUnlistedCount || sender.ID == raft.None || sender.ID == t.options.Identity.ID {
		return nil
	}
	return newLink(t, Peer{ID: sender.ID, Shard: sender.Shard})
}

// FindPeerShard returns the shard of a connected peer, which may be unlisted.
func (t *Transport) FindPeerShard(id raft.NodeID) (shard int, found bool) {
	if link := t.links[id]; link != nil && link.current != nil {
		return link.peer.Shard, true
	}
	return 0, false
}
