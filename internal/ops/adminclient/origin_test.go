package adminclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// A restore that has read the cluster file before a concurrent one replaced its incarnation must not reuse the earlier one.
func TestIncarnationThatNoNodeHasIsRefused(t *testing.T) {
	member := MemberStatus{Status: &adminapi.NodeStatus{Replica: replica.Status{Term: 1, History: &raft.History{Origin: 2}}}}
	_, err := ClusterStatus{Incarnation: 1, Shards: []ShardStatus{{Members: []MemberStatus{member}}}}.FindOrigin()
	require.ErrorIs(t, err, ErrOtherIncarnation)
}
