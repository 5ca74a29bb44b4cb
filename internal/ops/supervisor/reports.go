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
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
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
			Revision: document.Revision, SpareMemoryBytes: math.MaxInt64, AvailableDiskBytes: int64(adminapi.ReadDiskSpace(string(s.Directory)).AvailableBytes),
		}
		limits, _ := reader.ReadLimits() // The nodes report the error.
		for _, limit := range limits {
			report.SpareMemoryBytes = min(report.SpareMemoryBytes, replica.MemoryLimit(limit).ComputeSpareSize())
		}
		cluster, names := s.cluster.Load(), []string{s.machineName}
		if s.machineName == "" {
			names = slices.DeleteFunc(cluster.GetMachineNames(), func(name string) bool { return s.EnableFaults && s.Directory.isMachineHeld(name) })
		}
		group := document.BuildGroup(cluster)
		for _, name := range names {
			report.Machine, report.HasObsoleteDirectories = name, !s.deleteObsoleteDirectories(document, name)
			sendContext, cancel := context.WithTimeout(ctx, adminapi.MachineReportInterval)
			err := s.client.WithCluster(group).SendMachineReport(sendContext, group.Nodes[index%len(group.Nodes)], report)
			if cancel(); err != nil {
				break // The next reports go to another node.
			}
		}
	}
}

func (d Directory) getMachineHoldFile(name string) string {
	return d.joinPath(holdDirectoryName, "machine-"+name)
}

// HoldMachine stops the reports of a machine of RunLocal until ReleaseMachine, as if its supervisor were down. It needs faults enabled.
func (d Directory) HoldMachine(name string) error {
	return os.WriteFile(d.getMachineHoldFile(name), nil, fileMode)
}

// ReleaseMachine ends the effect of HoldMachine, if any.
func (d Directory) ReleaseMachine(name string) error { return os.RemoveAll(d.getMachineHoldFile(name)) }

func (d Directory) isMachineHeld(name string) bool {
	_, err := os.Lstat(d.getMachineHoldFile(name))
	return err == nil
}

// deleteObsoleteDirectories reports whether none of those that document lists for the named machine is left.
func (s *supervisor) deleteObsoleteDirectories(document *configuration.Document, machineName string) (isComplete bool) {
	isComplete = true
	for _, node := range document.Healing.ObsoleteNodes {
		if node.Machine != machineName || !node.IsDeletable {
			continue
		}
		path := s.Directory.GetNodeDirectory(node.ID)
		if entries, err := os.ReadDir(path); err != nil || slices.ContainsFunc(entries, hasSavedWrites) {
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

// hasSavedWrites reports whether entry holds writes that may have been acknowledged, which only an operator deletes.
func hasSavedWrites(entry os.DirEntry) bool {
	_, isSaved := storage.ParseTruncatedName(entry.Name())
	return isSaved
}

func (s *supervisor) hasProcess(id raft.NodeID) bool {
	for node := range s.listingDocuments.Range {
		if node.(*topology.Node).ID == id {
			return true
		}
	}
	return false
}
