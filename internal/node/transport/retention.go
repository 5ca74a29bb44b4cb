package transport

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// peerRetention is the last request_id_retention that a node of this shard reported. It outlasts the connection.
type peerRetention struct {
	id        raft.NodeID
	retention time.Duration
}

// GetShardRetention returns the longest request_id_retention that a node of this shard is known to have.
func (t *Transport) GetShardRetention() time.Duration {
	longest := t.options.RequestIDRetention
	for _, peer := range t.retentions {
		longest = max(longest, peer.retention)
	}
	return longest
}

func (t *Transport) recordRetention(remote hello) {
	t.forgetRetention(remote.sender.ID)
	if remote.sender.Shard == t.options.Identity.Shard && remote.retention != 0 && remote.retention != t.options.RequestIDRetention {
		t.retentions = append(t.retentions, peerRetention{remote.sender.ID, remote.retention})
		t.options.Logger.Warn("request_id_retention differs within the shard, so the longest applies",
			"peer", remote.sender.ID, "peer_retention", remote.retention, "retention", t.options.RequestIDRetention)
	}
}

func (t *Transport) forgetRetention(id raft.NodeID) {
	t.retentions = slices.DeleteFunc(t.retentions, func(peer peerRetention) bool { return peer.id == id })
}
