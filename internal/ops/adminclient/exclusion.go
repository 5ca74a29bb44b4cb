package adminclient

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// describeExclusion says why a member cannot follow the leader, or returns an empty string.
func (s ShardStatus) describeExclusion(member *adminapi.NodeStatus) string {
	// An older build reports no cause of its own until it has received the leader's version.
	if leader := s.FindLeaderMember(); leader != nil {
		if err := member.Replica.SupportedFeatureVersion.CheckSupport(leader.Status.Replica.FeatureVersion); err != nil {
			return err.Error()
		}
		// Nor does a process whose handshakes are refused while its replacement is connected.
		for _, peer := range leader.Status.Replica.Peers {
			if err := member.Replica.Generation.CheckCurrent(peer.ID, peer.Generation); err != nil && peer.ID == member.Replica.ID && !peer.IsRecovering {
				return err.Error()
			}
		}
	}
	return member.Replica.ExclusionCause
}
