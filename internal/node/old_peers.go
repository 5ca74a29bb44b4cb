package node

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// checkPeerRelease returns an error if peer may run release 0.4.0, whose hello equals that of 0.5.0. The log then shows that some member
// has never run 0.5.0. The error ends this node, so that the members of the earlier release keep their majority.
func (n *network) checkPeerRelease(peer raft.NodeID) error {
	state := n.node.store.GetHardState()
	shard, _ := n.transport.FindPeerShard(peer)
	if state.IsRecovering || state.FeatureVersion != raft.FeatureVersionTransactions || shard != n.node.self.Shard || n.transport.GetVersion(peer) > raft.OldestProtocolVersion {
		return nil
	}
	return fmt.Errorf("node %d runs an earlier release, and the shard still has the feature version of 0.4.0: %s", peer, adminapi.UpgradeAdvice)
}
