package supervisor

import (
	"context"
	"math"
	"os"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/hostmemory"
)

// sendReports tells the configuration group that the machine runs, and how much room it has, until ctx is done.
func (s *supervisor) sendReports(ctx context.Context) {
	reader := hostmemory.NewReader("/")
	for index := 0; clock.SleepUntilDone(ctx, adminapi.MachineReportInterval); index++ {
		document := s.document.Load()
		if document == nil {
			continue
		}
		report := adminapi.MachineReport{
			Machine: s.machineName, Revision: document.Revision, SpareMemoryBytes: math.MaxInt64,
			HasObsoleteDirectories: !s.deleteObsoleteDirectories(document),
			AvailableDiskBytes:     int64(adminapi.ReadDiskSpace(string(s.Directory)).AvailableBytes),
		}
		limits, _ := reader.ReadLimits() // The nodes report the error.
		for _, limit := range limits {
			report.SpareMemoryBytes = min(report.SpareMemoryBytes, replica.MemoryLimit(limit).ComputeSpareSize())
		}
		group := document.BuildGroup(s.cluster.Load())
		sendContext, cancel := context.WithTimeout(ctx, adminapi.MachineReportInterval)
		_ = s.client.WithCluster(group).SendMachineReport(sendContext, group.Nodes[index%len(group.Nodes)], report) // The next one goes to another node.
		cancel()
	}
}

// deleteObsoleteDirectories reports whether none of those that document lists for the machine is left.
func (s *supervisor) deleteObsoleteDirectories(document *configuration.Document) (isComplete bool) {
	isComplete = true
	for _, node := range document.Healing.ObsoleteNodes {
		path := s.Directory.GetNodeDirectory(node.ID)
		if _, err := os.Lstat(path); err != nil || s.machineName != "" && s.machineName != node.Machine {
			continue
		}
		if s.hasProcess(node.ID) || slices.ContainsFunc(s.cluster.Load().Nodes, func(member topology.Node) bool { return member.ID == node.ID }) {
			isComplete = false
		} else if err := os.RemoveAll(path); err != nil {
			isComplete = false
			s.Logger.Warn("cannot delete the directory of a replaced node", "node", node.ID, "cause", err)
		} else {
			s.Directory.releaseSharedLogs(node.ID)
			s.Logger.Info("deleted the directory of a replaced node", "node", node.ID, "data_dir", path)
		}
	}
	return isComplete
}

func (s *supervisor) hasProcess(id raft.NodeID) bool {
	for node := range s.listingDocuments.Range {
		if node.(*topology.Node).ID == id {
			return true
		}
	}
	return false
}
