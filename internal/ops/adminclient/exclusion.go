package adminclient

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// describeExclusion says why a member cannot follow the leader, or returns an empty string.
func (s ShardStatus) describeExclusion(member *adminapi.NodeStatus) string {
	// A build without feature versions reports no cause of its own.
	if leader := s.FindLeaderMember(); leader != nil {
		if err := member.Replica.SupportedFeatureVersion.CheckSupport(leader.Status.Replica.FeatureVersion); err != nil {
			return err.Error()
		}
		// Nor does a process whose handshakes are refused while its replacement is connected.
		for _, peer := range leader.Status.Replica.Peers {
			if err := member.Replica.Generation.CheckCurrent(peer.ID, peer.Generation); err != nil && peer.ID == member.Replica.ID && !peer.IsRecovering {
				if member.Replica.SupportedFeatureVersion < raft.FeatureVersionRegistry {
					return "the node has recovered under a newer release, and its build cannot tell its directories apart: run that release on it"
				}
				return err.Error()
			}
		}
	}
	return member.Replica.ExclusionCause
}
