package adminclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestStatusNamesDivergedMember(t *testing.T) {
	leader := replica.Status{ID: 1, Role: raft.RoleLeader, LeaseRemaining: time.Second, Divergences: []replica.Divergence{{Peer: 3, Index: 7}}}
	status := ShardStatus{Leader: 1, IsServing: true, Members: []MemberStatus{{ID: 1, Status: &adminapi.NodeStatus{Replica: leader}}}}
	require.Contains(t, status.DescribeProblems(), "the state of node 3 differs from the leader's since index 7")
}
