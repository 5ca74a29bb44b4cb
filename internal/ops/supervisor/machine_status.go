package supervisor

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// processName identifies a node, or with raft.None the gateway of a machine.
type processName struct {
	machine string
	node    raft.NodeID
}

type processFailure struct {
	cause string
	time  time.Time
}

func (s *supervisor) recordFailure(name processName, exit processExit) {
	if !exit.wasSignaled {
		s.failures.Store(name, processFailure{exit.cause.Error(), time.Now()})
	}
}

func (s *supervisor) getMachineStatus(machineName string) adminapi.MachineStatus {
	cluster := s.cluster.Load()
	status := adminapi.MachineStatus{ClusterID: cluster.ID, Name: machineName, Disk: adminapi.ReadDiskSpace(string(s.Directory))}
	status.UsersRevision = s.findLowestUsersRevision()
	if runner, found := s.gateways.findRunner(machineName); found {
		status.Gateway = runner.getStatus()
	}
	const maxListedNodeCount = 4
	nodes := cluster.GetMachineNodes(machineName)
	status.Nodes = nodes[:min(len(nodes), maxListedNodeCount)]
	if document := s.document.Load(); document != nil {
		const maxLeaderAge = 10 * time.Second
		leaderTime := s.groupLeaderTime.Load()
		status.HasGroupLeader = new(leaderTime != nil && time.Since(*leaderTime) < maxLeaderAge)
		status.HealingWaits = document.Healing.Waits
		for _, plan := range document.ListRunningPlans() {
			if plan.IsHealing() {
				status.HealingPlanCount++
			}
		}
		nodes = append(nodes, document.BuildGroup(cluster).GetMachineNodes(machineName)...)
	}
	for _, node := range append(nodes, topology.Node{ID: raft.None}) {
		if value, found := s.failures.Load(processName{machineName, node.ID}); found {
			failure := value.(processFailure)
			status.Failures = append(status.Failures, adminapi.ProcessFailure{Node: node.ID, Cause: failure.cause, Age: time.Since(failure.time)})
		}
	}
	return status
}
