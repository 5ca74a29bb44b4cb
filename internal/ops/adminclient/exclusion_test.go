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
