package supervisor

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// loadStoredCluster returns base if the stored file is damaged. It is only a copy of what other machines hold.
func (o Options) loadStoredCluster(base *topology.Cluster) (cluster *topology.Cluster, document *configuration.Document, isDamaged bool, err error) {
	cluster, document, err = LoadMachineCluster(base, o.Directory.GetDocumentCache(), o.Directory.GetMembersFile())
	if errors.Is(err, topology.ErrDamagedMembersFile) || errors.Is(err, configuration.ErrInvalidDocument) {
		o.Logger.Warn("rebuilding a damaged members file", "cause", err)
		return base, nil, true, nil
	}
	if err := document.CheckFileSettings(base); err != nil {
		o.Logger.Warn("ignoring an edited setting", "cause", err)
	}
	return cluster, document, false, err
}

// saveMembersFile stores the layouts of a machine that has no usable document.
func (s *supervisor) saveMembersFile(cluster *topology.Cluster) error {
	if err := cluster.SaveMembersFile(s.Directory.GetMembersFile()); err != nil {
		return err
	}
	return s.discardDocument()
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
	return s.saveMembersFile(current)
}
