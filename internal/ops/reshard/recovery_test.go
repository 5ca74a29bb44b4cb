package reshard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestSeedWithoutATableIsDisabled(t *testing.T) {
	for _, versions := range [][]uint64{nil, {0, 0}, {1, 1}} {
		for keyCount := range 2 {
			actual := ListSlotsWithoutTable(&topology.Cluster{ShardCount: 2, SlotVersions: versions}, 0, replica.Status{KeyCount: keyCount})
			require.Equal(t, versions == nil || versions[0] == 0 || keyCount > 0, actual.String() == "0-8191")
		}
	}
}

// Shard 0 has a new epoch, and shard 1 has no leader.
func TestReassignmentOmitsAShardOnlyIfNoOwnerCanChange(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 2, ReplicaCount: 1})
	require.NoError(t, err)
	buildReport := func(first, last int, state kv.SlotState) (report adminapi.SlotReport) {
		report.Runs = []kv.SlotRun{{Range: slot.Range{First: first, Last: last}, State: state}}
		return report
	}
	recovered, intact := buildReport(0, 8191, kv.SlotDisabled), buildReport(8192, 16383, kv.SlotServed)
	for name, test := range map[string]struct {
		leader, follower adminapi.SlotReport
		isOmitted        bool
	}{
		"intact follower":             {recovered, intact, true},
		"empty follower":              {recovered, adminapi.SlotReport{}, true},
		"follower has gained slots":   {recovered, buildReport(8000, 16383, kv.SlotServed), false},
		"follower is importing":       {recovered, buildReport(0, 99, kv.SlotImporting), false},
		"follower has a new epoch":    {recovered, buildReport(8192, 16383, kv.SlotDisabled), false},
		"leader has a copy of others": {buildReport(0, 9000, kv.SlotDisabled), intact, false},
		"leader lacks slots":          {buildReport(0, 8000, kv.SlotDisabled), intact, false},
	} {
		test.leader.IsLeader = true
		s := slotSurvey{
			client: adminclient.NewClient(cluster), reports: []adminapi.SlotReport{test.leader, {}},
			followerReports: map[int][]adminapi.SlotReport{1: {test.follower}},
		}
		err := s.checkRecordedSlots(ReassignmentOptions{})
		require.Equal(t, test.isOmitted, err == nil, "%s: actual error: %v", name, err)
	}
}
