package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// membersCheckTimeout bounds the delay of a start while other machines do not respond.
	membersCheckTimeout = 500 * time.Millisecond
	// layoutCheckTimeout does the same for checkForeignLayouts, which delays only empty nodes.
	layoutCheckTimeout = 3 * time.Second
)

// mergeMembersFile returns base if the file is damaged. It is only a copy of what the shards' logs hold.
func (o Options) mergeMembersFile(base *topology.Cluster) (cluster *topology.Cluster, isDamaged bool, err error) {
	cluster, err = base.MergeMembersFile(o.Directory.GetMembersFile())
	if errors.Is(err, topology.ErrDamagedMembersFile) {
		o.Logger.Warn("rebuilding a damaged members file", "path", o.Directory.GetMembersFile())
		return base, true, nil
	}
	return cluster, false, err
}

// rebuildMembersFile asks the other machines for the layouts. A machine that the cluster file lists starts
// without an answer too, and then learns them from its own nodes. Any other has nothing to start, and waits.
func (s *supervisor) rebuildMembersFile(ctx context.Context) error {
	var current *topology.Cluster
	var lastWarningTime time.Time
	err := adminclient.RetryUntilSuccess(ctx, func() (err error) {
		if current, err = s.client.DiscoverCluster(ctx); err == nil || len(s.nodes) > 0 {
			return nil
		}
		if time.Since(lastWarningTime) >= progressInterval {
			lastWarningTime = time.Now()
			s.Logger.Warn("cannot rebuild the members file: start a machine that the cluster file lists", "cause", err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.adoptMembers(current)
}

// adoptMembers replaces the layouts before any node has started.
func (s *supervisor) adoptMembers(current *topology.Cluster) error {
	s.client, s.nodes = s.client.WithCluster(current), s.selectNodes(current)
	return current.SaveMembersFile(s.Directory.GetMembersFile())
}

// replaceForeignMembers replaces a members file from another init or restore before a node reads it. Its
// higher revisions would otherwise spread to all machines, and stop their nodes.
func (s *supervisor) replaceForeignMembers(ctx context.Context) error {
	if s.client.GetCluster().LayoutOrigin == 0 {
		return nil
	}
	base, err := topology.LoadCluster(s.clusterFile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, membersCheckTimeout)
	defer cancel()
	stored, current := s.client.GetCluster(), s.client.ReplaceForeignLayouts(ctx, base)
	if current == stored {
		return nil
	}
	s.Logger.Warn("replacing a members file from another init or restore", "origin_id", stored.LayoutOrigin)
	return s.adoptMembers(current)
}

// selectLayouts returns next, unless the supervisor has outlasted the init or restore of its layouts. Then it returns only those
// of the running nodes. It checks before a new node reads the members file, and whenever a supervisor without nodes
// sees another origin, whose lower revisions it would ignore. polledOrigin is that of one node, or 0.
func (s *nodeSet) selectLayouts(ctx context.Context, next *topology.Cluster, polledOrigin raft.HistoryID) (*topology.Cluster, error) {
	current := s.cluster.Load()
	needsCheck := s.hasNewNode(next) && current.LayoutOrigin != 0
	if len(s.stopFunctions) == 0 {
		// This includes the layouts of a cluster without an origin, to which a restore gives one.
		needsCheck = (current.SumRevisions() > 0 || current.LayoutOrigin != 0) &&
			(next != current || polledOrigin != 0 && polledOrigin != current.LayoutOrigin)
	}
	if !needsCheck {
		return next, nil
	}
	base, err := topology.LoadCluster(s.clusterFile)
	if err != nil {
		return nil, err
	}
	replacement := s.client.WithCluster(current).ReplaceForeignLayouts(ctx, base)
	if replacement == current {
		return next, nil
	}
	if merged := *current.MergeLayouts(replacement.ListChangedLayouts()...); reflect.DeepEqual(merged.ListChangedLayouts(), replacement.ListChangedLayouts()) {
		// No layout is discarded, so the order of the machines stays valid. It includes the retired ones.
		merged.LayoutOrigin = replacement.LayoutOrigin
		return &merged, nil
	}
	s.Logger.Warn("replacing a members file from another init or restore", "origin_id", current.LayoutOrigin)
	return replacement, nil
}

// checkForeignLayouts keeps the first nodes of a machine from spreading the layouts of a cluster file from another init or
// restore. Nodes with data are exempt: they may hold the only copy of a recover that has removed a serving leader.
func (s *supervisor) checkForeignLayouts(ctx context.Context, cluster *topology.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, layoutCheckTimeout)
	defer cancel()
	if err := s.client.WithCluster(cluster).CheckRevisions(ctx); err != nil {
		return fmt.Errorf("the members in %s are from another init or restore: %w; replace that file by the current one, delete %s if it exists, and restart this machine",
			s.clusterFile, err, s.Directory.GetMembersFile())
	}
	return nil
}

func (s *supervisor) hasNodeDirectory(node topology.Node) bool {
	_, err := os.Stat(s.Directory.GetNodeDirectory(node.ID))
	return !errors.Is(err, fs.ErrNotExist)
}
