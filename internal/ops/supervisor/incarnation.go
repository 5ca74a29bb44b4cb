package supervisor

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// canJoinIncarnation reports whether the machine has incarnation, or has none, no document and no data of another.
func (s *nodeSet) canJoinIncarnation(ctx context.Context, incarnation raft.HistoryID) bool {
	current := s.cluster.Load()
	if incarnation == current.Incarnation || current.Incarnation != 0 || s.document.Load() != nil {
		return incarnation == current.Incarnation
	}
	counts, err := countIncarnations(ctx, s.client.WithCluster(current), s.selectNodes(current))
	delete(counts, incarnation)
	return err == nil && len(counts) == 0
}

// updateIncarnation runs after a node has stated another incarnation than that of the supervisor's layouts. The identity file decides,
// or else the machine's own nodes, or else its cluster file. Only a machine that has none of them takes the incarnation of most running nodes.
func (s *nodeSet) updateIncarnation(ctx context.Context) error {
	current := s.cluster.Load()
	if incarnation := s.readIncarnation(current, s.machineName); incarnation == current.Incarnation && incarnation != 0 {
		return fmt.Errorf("a node is from another init or restore than this machine, which has incarnation %v: if that has ended, run leasekv machine reset", incarnation)
	} else if incarnation != 0 {
		return s.adoptIncarnation(ctx, incarnation)
	}
	client, nodes := s.client.WithCluster(current), s.selectNodes(current)
	counts, err := countIncarnations(ctx, client, nodes)
	if len(counts) > 0 {
		incarnation, selectionErr := counts.SelectOrigin()
		if selectionErr != nil || incarnation == current.Incarnation || current.Incarnation != 0 && 2*counts[incarnation] <= len(nodes) {
			return selectionErr
		}
		return s.adoptIncarnation(ctx, incarnation)
	}
	if err != nil && current.Incarnation != 0 {
		return err
	}
	base, err := topology.LoadCluster(s.clusterFile)
	if err != nil {
		return err
	}
	switch incarnation := client.DiscoverIncarnation(ctx); {
	case incarnation == 0 || incarnation == current.Incarnation:
		return nil
	case !base.AcceptsIncarnation(incarnation):
		return fmt.Errorf("%s has incarnation %v, but the running nodes have %v from another init or restore: give this machine the current cluster file",
			s.clusterFile, base.Incarnation, incarnation)
	case current.Incarnation == 0 && len(s.stopFunctions) > 0:
		return s.adoptIncarnation(ctx, incarnation)
	default:
		// The nodes are empty, and would wait for a leader of the incarnation with which they have started.
		for id, stop := range s.stopFunctions {
			stop()
			delete(s.stopFunctions, id)
		}
		return s.resetCluster(ctx, base.AppendMachines(current.Machines).AdoptIncarnation(incarnation))
	}
}

// countIncarnations counts those of nodes that hold data, or that an init or restore has reached. The error names the nodes that do not respond.
func countIncarnations(ctx context.Context, client *adminclient.Client, nodes []topology.Node) (adminclient.OriginCounts, error) {
	var mutex sync.Mutex
	counts := adminclient.OriginCounts{}
	err := adminclient.ForEachNode(nodes, func(node topology.Node) error {
		status, err := client.GetStatus(ctx, node)
		if incarnation := status.Replica.GetHistory().Origin; err == nil && (incarnation != 0 || status.Replica.Term > 0) {
			mutex.Lock()
			defer mutex.Unlock()
			counts[incarnation]++
		}
		return err
	})
	return counts, err
}

func (s *nodeSet) adoptIncarnation(ctx context.Context, incarnation raft.HistoryID) error {
	current := s.cluster.Load()
	if current.Incarnation == 0 && s.document.Load() == nil {
		s.cluster.Store(current.AdoptIncarnation(incarnation)) // No file has anything to correct.
		return nil
	}
	return s.resetCluster(ctx, current.AdoptIncarnation(incarnation))
}

// resetCluster runs the nodes of cluster, which has another incarnation, until the document of that arrives.
func (s *nodeSet) resetCluster(ctx context.Context, cluster *topology.Cluster) error {
	err := errors.Join(s.discardDocument(), s.updateLocalFiles(cluster))
	if err == nil {
		s.updateProcesses(ctx, cluster)
	}
	return err
}

// readIncarnation returns that of the identity file of a machine of cluster, or 0. The nodes report an unreadable file.
func (o Options) readIncarnation(cluster *topology.Cluster, machineName string) raft.HistoryID {
	path, err := identityfile.GetPath(o.IdentityDirectory, cluster.ID, machineName)
	if err != nil || o.IdentityDirectory == identityfile.NoDirectory {
		return 0
	}
	machine, _ := path.LoadMachine()
	return machine.Incarnation
}

// applyIdentityFile gives the layouts the machine's incarnation before any node has started. It discards a document of another one.
func (s *supervisor) applyIdentityFile(base *topology.Cluster) error {
	current := s.client.GetCluster()
	incarnation := s.readIncarnation(base, s.machineName)
	if incarnation != 0 && !base.AcceptsIncarnation(incarnation) {
		s.Logger.Warn("the cluster file is from another init or restore, and supplies only addresses: install the current one",
			"file_incarnation", base.Incarnation, "machine_incarnation", incarnation)
	}
	if incarnation == 0 || incarnation == current.Incarnation {
		return nil
	}
	if current.Incarnation != 0 {
		s.client, s.nodes = s.client.WithCluster(base.AdoptIncarnation(incarnation)), s.selectNodes(base)
		return s.discardDocument()
	}
	s.client = s.client.WithCluster(current.AdoptIncarnation(incarnation))
	return nil
}
