package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

type nodeStatus = adminapi.NodeStatus

// newLeaderStatus returns node 1 with the healthy followers 2 to 5.
func newLeaderStatus() *nodeStatus {
	status := &nodeStatus{Replica: replica.Status{ID: 1, Leader: 1, Role: raft.RoleLeader, LeaseRemaining: time.Second}}
	status.Conditions.Conditions = replica.Conditions{CanConfirmReads: true, MaxClockDrift: 0.005}
	for id := raft.NodeID(2); id <= 5; id++ {
		status.Replica.Peers = append(status.Replica.Peers, raft.PeerStatus{ID: id, IsResponsive: true})
	}
	return status
}

func setDrifts(drifts ...float64) func(*nodeStatus) {
	return func(status *nodeStatus) {
		for index, drift := range drifts {
			status.Replica.Peers[index].ClockDrift = drift
		}
	}
}

func setMemoryPercent(percent int64) func(*nodeStatus) {
	return func(status *nodeStatus) {
		status.Replica.MemoryBytes, status.Counters = percent<<20, map[string]uint64{"memory_limit_bytes": 100 << 20}
	}
}

func formatProblems(problems Problems) string {
	var names []string
	for _, problem := range problems {
		names = append(names, fmt.Sprintf("%s:%d", problem.Kind, problem.Node))
	}
	return strings.Join(names, " ")
}

func TestLeaderStatusYieldsProblemsOfTheNodeAtFault(t *testing.T) {
	for name, testCase := range map[string]struct {
		changeStatus func(*nodeStatus)
		expected     string
		canWrite     bool
	}{
		"earlier release":                  {func(s *nodeStatus) { s.Conditions = adminapi.Conditions{} }, "", true},
		"clocks at opposite bounds":        {setDrifts(0.01, 0.01, 0.01), "", true},
		"fast leader":                      {setDrifts(-0.02, -0.02, -0.02, -0.02), "clock_drift:1", true},
		"fast leader and follower":         {setDrifts(-0.02, -0.02, -0.02), "clock_drift:1 clock_drift:5", true},
		"followers that drift apart":       {setDrifts(0.008, -0.008), "clock_drift:2 clock_drift:3", true},
		"old drift of a dead follower":     {func(s *nodeStatus) { s.Replica.Peers[0] = raft.PeerStatus{ID: 2, ClockDrift: 1} }, "unresponsive:2", true},
		"no caught-up majority":            {func(s *nodeStatus) { s.Replica.Peers = []raft.PeerStatus{{ID: 2}} }, "unresponsive:2 no_commit_quorum:1", false},
		"memory below the warning":         {setMemoryPercent(69), "", true},
		"memory near the limit":            {setMemoryPercent(70), "memory_near_limit:1", true},
		"memory at the limit":              {setMemoryPercent(100), "memory_limit:1", false},
		"unwritable identity volume":       {func(s *nodeStatus) { s.Identity = &adminapi.IdentityStatus{LogEndError: "EROFS"} }, "identity_unwritable:1", true},
		"follower without memory":          {func(s *nodeStatus) { s.Conditions.IsMemberOutOfMemory = true }, "", false},
		"leader of a majority with memory": {func(s *nodeStatus) { s.Replica.MachineMemory.IsOutOfMemory = true }, "memory_low:1", true},
	} {
		status := newLeaderStatus()
		testCase.changeStatus(status)
		require.Equal(t, testCase.expected, formatProblems(ListProblems(status)), name)
		require.Equal(t, testCase.canWrite, CanWrite(status), name)
		require.True(t, CanRead(status), name)
		require.NoError(t, CheckReady(status), name)
	}
}

func TestFollowerThatOnlyLagsIsNotReady(t *testing.T) {
	status := &nodeStatus{Replica: replica.Status{ID: 2, Leader: 1, Role: raft.RoleFollower}}
	require.NoError(t, CheckReady(status))
	status.Replica.IsLagging = true
	require.EqualError(t, CheckReady(status), "lagging")
}

func TestSupervisorReportsSpaceGatewayAndRecentCrashes(t *testing.T) {
	problems := ListMachineProblems(adminapi.MachineStatus{
		Name: "m1", Disk: adminapi.DiskSpace{TotalBytes: 1 << 30}, Gateway: &adminapi.GatewayStatus{},
		Failures: []adminapi.ProcessFailure{{Node: 1, Cause: "old", Age: maxFailureAge}, {Node: 2, Cause: "no space left on device", Age: time.Second}},
	})
	require.Equal(t, "disk_space_low:0 gateway_down:0 crashed:2", formatProblems(problems))
	require.Equal(t, "m1: node 2 failed 1s ago (no space left on device)", problems[2].String())
	require.Empty(t, ListMachineProblems(adminapi.MachineStatus{Disk: adminapi.DiskSpace{AvailableBytes: 1 << 40, TotalBytes: 20 << 40}}))
}

func TestToleranceCountsOnlyAvailableVoters(t *testing.T) {
	var voters Voters
	for index, zone := range []string{"a", "a", "b", "b", "c"} {
		voters = append(voters, Voter{adminapi.Location{Machine: fmt.Sprint("m", index+1), Zone: zone}, true})
	}
	require.Equal(t, []string{"The cluster can lose any one zone.", "The cluster can lose any one machine."}, ComputeTolerance(voters).Describe())
	voters[0].IsAvailable = false
	require.Equal(t, []string{"The cluster cannot lose zone b (2 shards). It can lose a or c.", "The cluster can lose any one machine."}, ComputeTolerance(voters, voters).Describe())
	voters[1].IsAvailable = false
	require.Equal(t, map[string]int{"m1": 0, "m2": 0, "m3": 1, "m4": 1, "m5": 1}, ComputeTolerance(voters).Machines)
}

func TestMachinesWithoutAZoneCountAsOneZone(t *testing.T) {
	var voters Voters
	for index, zone := range []string{"a", "b", "", "", ""} {
		voters = append(voters, Voter{adminapi.Location{Machine: fmt.Sprint("m", index+1), Zone: zone}, true})
	}
	require.Equal(t, "The cluster cannot lose zone (none) (1 shard). It can lose a or b.", ComputeTolerance(voters).Describe()[0])
	require.Empty(t, ComputeTolerance(voters[2:]).Zones)
}
