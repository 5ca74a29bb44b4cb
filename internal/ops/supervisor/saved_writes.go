package supervisor

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const savedWritesCheckInterval = 2 * time.Second

// dismissSavedWrites deletes, until ctx is done, the files of replaced writes that the shard's other voters prove unacknowledged.
func (s *supervisor) dismissSavedWrites(ctx context.Context) {
	for clock.SleepUntilDone(ctx, savedWritesCheckInterval) {
		cluster := s.cluster.Load()
		for _, node := range s.selectNodes(cluster) {
			directory := s.Directory.GetNodeDirectory(node.ID)
			entries, _ := os.ReadDir(directory) // The node reports an unreadable directory.
			for _, entry := range entries {
				s.dismissSavedFile(ctx, cluster, node, filepath.Join(directory, entry.Name()))
			}
		}
	}
}

func (s *supervisor) dismissSavedFile(ctx context.Context, cluster *topology.Cluster, node topology.Node, path string) {
	first, isSaved := storage.ParseTruncatedName(filepath.Base(path))
	if !isSaved {
		return
	}
	var holder *adminapi.NodeStatus
	var voters []*adminapi.NodeStatus
	for _, member := range s.client.WithCluster(cluster).GetShardStatus(ctx, node.Shard).Members {
		if member.ID == node.ID {
			holder = member.Status
		}
		if listed, found := cluster.FindNode(member.ID); found && !listed.IsLearner {
			voters = append(voters, member.Status)
		}
	}
	if holder != nil && !health.MayHaveBeenAcknowledged(first, holder, voters) {
		s.Logger.Info("deleting saved writes that were never acknowledged", "file", path, "error", os.Remove(path))
	}
}
