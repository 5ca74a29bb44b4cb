package hints

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// fallbackDelay is the time without a connection after which an overlay peer gets a fallback. It exceeds a restart.
	fallbackDelay = 3 * time.Second
	// fallbackInterval separates the checks of the connections, and is the time in which the first fallback must connect.
	fallbackInterval = time.Second
)

// Fallbacks replaces each overlay peer that stays disconnected with another member of its shard. The overlay
// follows from the layouts that it spreads, so a node with an outdated layout could otherwise stay cut off.
type Fallbacks struct {
	// links is indexed by the disconnected overlay peer.
	links     map[raft.NodeID]fallbackLink
	isSettled bool
	checkTime time.Time
}

type fallbackLink struct {
	// peer is None before the first attempt.
	peer         raft.NodeID
	attemptCount int
	deadline     time.Time
}

// RequestCheck must be called when a connection ends or the cluster changes.
func (f *Fallbacks) RequestCheck() { f.isSettled = false }

// IsSettled reports whether UpdateLinks needs no call before the next RequestCheck.
func (f *Fallbacks) IsSettled() bool { return f.isSettled }

// UpdateLinks reports whether ListPeers has changed, and returns the time until its next call.
func (f *Fallbacks) UpdateLinks(cluster *topology.Cluster, id raft.NodeID, now time.Time, isConnected func(raft.NodeID) bool) (isChanged bool, sleep time.Duration) {
	if now.Before(f.checkTime) {
		return false, f.checkTime.Sub(now)
	}
	links := map[raft.NodeID]fallbackLink{}
	for _, peerID := range ListOverlayPeers(cluster, id) {
		link, found := f.links[peerID]
		switch {
		case isConnected(peerID):
			isChanged = isChanged || link.peer != raft.None
			continue
		case !found:
			link.deadline = now.Add(fallbackDelay)
		case !isConnected(link.peer) && !now.Before(link.deadline):
			peer, _ := cluster.FindNode(peerID)
			members := cluster.GetShardNodes(peer.Shard)
			// Later passes over the members allow for a slow handshake.
			link.deadline = now.Add(min(time.Duration(1+link.attemptCount/len(members))*fallbackInterval, fallbackDelay))
			link.attemptCount++
			link.peer, isChanged = members[(peer.Replica+link.attemptCount)%len(members)].ID, true
		}
		links[peerID] = link
	}
	f.links, f.isSettled, f.checkTime = links, len(links) == 0, now.Add(fallbackInterval)
	return isChanged, fallbackInterval
}

// ListPeers returns ListOverlayPeers, and their fallbacks that are nodes of cluster.
func (f *Fallbacks) ListPeers(cluster *topology.Cluster, id raft.NodeID) []raft.NodeID {
	peers := ListOverlayPeers(cluster, id)
	for _, peerID := range peers {
		if fallback, found := cluster.FindNode(f.links[peerID].peer); found {
			peers = append(peers, fallback.ID)
		}
	}
	return peers
}
