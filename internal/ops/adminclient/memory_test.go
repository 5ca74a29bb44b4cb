package adminclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestShardAtItsMemoryLimitHasAProblem(t *testing.T) {
	leader := &adminapi.NodeStatus{Counters: map[string]uint64{"memory_limit_bytes": 100}}
	shard := ShardStatus{Leader: 1, IsServing: true, Members: []MemberStatus{{ID: 1, Status: leader}}}
	leader.Replica.ID, leader.Replica.Role = 1, raft.RoleLeader
	leader.Replica.MemoryBytes = 99
	require.Empty(t, shard.DescribeProblems())
	leader.Replica.MemoryBytes = 100
	require.Contains(t, shard.DescribeProblems(), "memory_limit_mib")
}
