package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	progressInterval  = 5 * time.Second
	exitReportTimeout = 2 * time.Second
)

// RunLocal runs every node of a cluster until ctx is done, and is ready once every shard holds
// a lease. In a new directory it generates the cluster from plan and initializes it. Otherwise
// it reopens the cluster, which the non-zero fields of plan must then match.
func RunLocal(ctx context.Context, options Options, plan topology.Plan) error {
	options.IdentityDirectory = identityfile.NoDirectory
	s, err := newSupervisor(ctx, options)
	if err != nil {
		return err
	}
	defer s.lock.Close()
	s.clusterFile = s.Directory.GetClusterFile()
	cluster, err := topology.LoadCluster(s.clusterFile)
	if errors.Is(err, fs.ErrNotExist) {
		cluster, err = s.createCluster(plan)
	} else if err == nil {
		if err = plan.CheckMatch(cluster); err != nil {
			err = fmt.Errorf("the options contradict %s: %w", s.clusterFile, err)
		}
	}
	if err != nil {
		return err
	}
	cluster, document, isDamaged, err := options.loadStoredCluster(cluster)
	s.document.Store(document)
	if isDamaged { // The cluster file has the same layouts.
		err = s.discardDocument()
	}
	if err != nil {
		return err
	}
	if err := issueCertificates(cluster); err != nil {
		return err
	}
	if s.hasReservedCPUs, err = affinity.ReserveClientCPUs(len(cluster.Nodes)); err != nil {
		return err
	}
	s.client, s.nodes = adminclient.NewClient(cluster), cluster.Nodes
	return s.runNodes(ctx, func(ctx context.Context, statuses adminclient.NodeStatuses) error {
		if err := s.finishInitialization(ctx, statuses); err != nil {
			// If the request failed because a node exited, that node's own error takes precedence.
			clock.SleepUntilDone(ctx, exitReportTimeout)
			return fmt.Errorf("initialize: %w", err)
		}
		if err := s.waitUntilServing(ctx); err != nil {
			return err
		}
		if s.adoptLocalCluster(ctx); cluster.IsSecured() && s.document.Load().ParseUsers() != nil {
			clock.PollUntil(ctx, holdPollInterval, holdPollInterval, s.areUsersConfirmed.Load)
		}
		return context.Cause(ctx)
	})
}

// createCluster writes the marker before the cluster file, so that a directory with a cluster
// file and no marker has always been prepared.
func (s *supervisor) createCluster(plan topology.Plan) (*topology.Cluster, error) {
	if err := s.Directory.checkEntries(uninitializedEntryPattern); err != nil {
		return nil, fmt.Errorf("%w but no %s", err, clusterFileName)
	}
	cluster, err := topology.GenerateCluster(plan)
	if err != nil {
		return nil, err
	}
	if cluster.IsSecured() {
		cluster.BaseDirectory = string(s.Directory)
	}
	if err := vfs.ReplaceFile(s.Directory.joinPath(initPendingName), nil, fileMode); err != nil {
		return nil, err
	}
	if err := vfs.ReplaceFile(s.clusterFile, cluster.Format(), fileMode); err != nil {
		return nil, err
	}
	return cluster, vfs.SyncDirectory(filepath.Dir(string(s.Directory)))
}

// finishInitialization removes the marker before it activates any node. So no shard has accepted
// a write while the marker exists, and a shard that is wiped later is never prepared again.
func (s *supervisor) finishInitialization(ctx context.Context, statuses adminclient.NodeStatuses) error {
	marker := s.Directory.joinPath(initPendingName)
	if _, err := os.Lstat(marker); err == nil {
		if err := s.client.PrepareShards(ctx, statuses); err != nil {
			return err
		}
		if err := os.Remove(marker); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.lock.Sync(); err != nil {
		return err
	}
	_, err := s.client.ActivateShards(ctx, statuses)
	return err
}

// waitUntilServing has no timeout, because the other shards serve meanwhile. It logs the cause.
func (s *supervisor) waitUntilServing(ctx context.Context) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, progressInterval)
		client := s.client.WithCluster(s.cluster.Load())
		err := client.WaitUntilServing(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		s.Logger.Warn("waiting for every shard to hold a lease", "cause", client.GetClusterStatus(ctx).CheckServing())
	}
}
