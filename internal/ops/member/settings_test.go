package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSilentMachineOfAnUnfinishedUpgradeBlocksReplaceAfter(t *testing.T) {
	var running adminapi.NodeStatus
	status := adminclient.ClusterStatus{Shards: []adminclient.ShardStatus{{Members: []adminclient.MemberStatus{{Machine: "m1", Status: &running}, {Machine: "m2"}}}}}
	running.Replica.FeatureVersion = raft.FeatureVersionCorrections
	require.ErrorContains(t, checkSilentMachinesAreUpgraded(status), "machine m2 does not respond")
	running.Replica.FeatureVersion = raft.FeatureVersionSelfHealing
	require.NoError(t, checkSilentMachinesAreUpgraded(status))
}
