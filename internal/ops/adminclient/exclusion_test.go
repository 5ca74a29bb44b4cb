package adminclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestStatusNamesExcludedMembers(t *testing.T) {
	status := ShardStatus{Leader: 1, IsServing: true}
	for _, member := range []replica.Status{
		{
			ID: 1, Role: raft.RoleLeader, LeaseRemaining: time.Second, FeatureVersion: 1, SupportedFeatureVersion: 1,
			Peers: []raft.PeerStatus{{ID: 2}, {ID: 3, Generation: raft.Generation{Index: 9, Term: 2}}},
		},
		{ID: 2, Role: raft.RoleFollower},
		{ID: 3, Role: raft.RoleFollower, SupportedFeatureVersion: 1},
	} {
		status.Members = append(status.Members, MemberStatus{ID: member.ID, Status: &adminapi.NodeStatus{Replica: member}})
	}
	require.Contains(t, status.DescribeProblems(), "node 2 is excluded (unsupported feature version")
	require.Contains(t, status.DescribeProblems(), "node 3 is excluded (superseded data directory")
	require.NotContains(t, status.DescribeProblems(), "node 1")
}

func newStatusOfReplicas(replicas ...replica.Status) (status ShardStatus) {
	for index, member := range replicas {
		member.ID = raft.NodeID(index + 1)
		status.Members = append(status.Members, MemberStatus{ID: member.ID, Status: &adminapi.NodeStatus{Replica: member}})
	}
	return status
}

func TestStatusOfASupersededMajorityPointsToRecover(t *testing.T) {
	status := newStatusOfReplicas(replica.Status{}, replica.Status{IsSuperseded: true}, replica.Status{IsSuperseded: true})
	require.Contains(t, status.DescribeProblems(), "see leasekv recover")
}

func TestStatusFailsIfAMemberHoldsALaterEpochThanTheLeader(t *testing.T) {
	for lastIndex, hasStarted := range map[raft.Index]bool{9: false, raft.Epoch(5).GetMinIndex(): true} {
		shard := newStatusOfReplicas(replica.Status{Term: 1}, replica.Status{Epoch: 5, LastIndex: lastIndex})
		shard.Leader, shard.IsServing = 1, true
		require.Equal(t, hasStarted, ClusterStatus{Shards: []ShardStatus{shard}}.CheckServing() != nil)
	}
}
