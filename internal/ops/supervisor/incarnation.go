package supervisor

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// keepConfirmedLayouts returns discovered, a result of a discovery with current. If that has
// given it an incarnation, the layouts that it has only inherited from current are unconfirmed.
func keepConfirmedLayouts(current, discovered *topology.Cluster) *topology.Cluster {
	if discovered.Incarnation == current.Incarnation {
		return discovered
	}
	return current.AdoptIncarnation(discovered.Incarnation).MergeLayouts(slices.DeleteFunc(discovered.ListChangedLayouts(), func(layout topology.Layout) bool {
		return layout.Revision == current.Revisions[layout.Shard]
	})...)
}

// updateIncarnation runs after a node has stated another incarnation than that of the supervisor's layouts. The machine's own
// nodes decide, or else its cluster file. Only a machine that has neither takes the incarnation of most running nodes.
func (s *nodeSet) updateIncarnation(ctx context.Context) error {
	current := s.cluster.Load()
	client, nodes := s.client.WithCluster(current), s.selectNodes(current)
	counts, err := countIncarnations(ctx, client, nodes)
	if len(counts) > 0 {
		incarnation, selectionErr := counts.SelectOrigin()
		if selectionErr != nil || incarnation == current.Incarnation || current.Incarnation != 0 && 2*counts[incarnation] <= len(nodes) {
			return selectionErr
		}
		if current.Incarnation == 0 && current.SumRevisions() == 0 {
			s.cluster.Store(current.AdoptIncarnation(incarnation)) // No file has anything to correct.
			return nil
		}
		return s.applyCluster(ctx, current.AdoptIncarnation(incarnation))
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
		return s.applyCluster(ctx, current.AdoptIncarnation(incarnation))
	default:
		// The nodes are empty, and would wait for a leader of the incarnation with which they have started.
		for id, stop := range s.stopFunctions {
			stop()
			delete(s.stopFunctions, id)
		}
		return s.applyCluster(ctx, base.AppendMachines(current.Machines).AdoptIncarnation(incarnation))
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
