package supervisor

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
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
	return s.adoptMembers(keepConfirmedLayouts(s.client.GetCluster(), current))
}

// adoptMembers replaces the layouts before any node has started.
func (s *supervisor) adoptMembers(current *topology.Cluster) error {
	s.client, s.nodes = s.client.WithCluster(current), s.selectNodes(current)
	return current.SaveMembersFile(s.Directory.GetMembersFile())
}
