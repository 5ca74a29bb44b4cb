package supervisor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	membersFileName    = "members.json"
	memberPollInterval = 500 * time.Millisecond
	// pollsPerSelection is the number of polls that go to the same two nodes, and reuse their connections.
	pollsPerSelection = 10
	// removalDelay is the time for which a removed node still redirects its clients.
	removalDelay = 2 * time.Second
)

// GetMembersFile returns the path of the layouts that a release up to 0.5.0 has stored before the cluster was adopted.
func (d Directory) GetMembersFile() string { return d.joinPath(membersFileName) }

// nodeSet starts and stops node processes as the members change.
type nodeSet struct {
	*supervisor
	group              *errgroup.Group
	stopFunctions      map[raft.NodeID]context.CancelFunc
	groupStopFunctions map[groupNodeKey]context.CancelFunc
	reconciler         *runningReconciler
}

// selectNodes returns the nodes of cluster that this supervisor runs.
func (s *supervisor) selectNodes(cluster *topology.Cluster) []topology.Node {
	if s.machineName == "" {
		return cluster.Nodes
	}
	return cluster.GetMachineNodes(s.machineName)
}

func (s *nodeSet) startNode(ctx context.Context, node topology.Node) {
	nodeContext, stop := context.WithCancel(ctx)
	s.stopFunctions[node.ID] = stop
	s.group.Go(func() error {
		if err := s.superviseNode(nodeContext, node); nodeContext.Err() == nil {
			return err
		}
		return nil
	})
}

// selectPolledNodes alternates between the supervisor's own nodes and the others, so that it also learns
// of changes while it has no nodes, or only nodes that are cut off or lack the document.
func (s *supervisor) selectPolledNodes(cluster *topology.Cluster, pollIndex int) []topology.Node {
	own := s.selectNodes(cluster)
	if len(own) == len(cluster.Nodes) || pollIndex%2 == 0 && len(own) > 0 {
		return own
	}
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node topology.Node) bool { return node.Machine == s.machineName })
}

// followMembers polls the nodes for new documents until ctx is done.
func (s *nodeSet) followMembers(ctx context.Context) {
	s.group.Go(func() error {
		s.dismissSavedWrites(ctx)
		return nil
	})
	var lastWarningTime time.Time
	var gatewayPort int
	selector := rand.Int()
	for pollIndex := 0; ctx.Err() == nil; pollIndex++ {
		current, hasDocument := s.cluster.Load(), s.document.Load() != nil
		nodes, interval := s.selectPolledNodes(current, pollIndex), memberPollInterval
		polled := nodes[selector%len(nodes)]
		if hasDocument {
			interval = documentPollInterval
		}
		haveResponded, err := s.pollDocument(ctx, polled, !hasDocument || pollIndex%4 < 2, selector)
		if !hasDocument || !haveResponded || pollIndex%pollsPerSelection == 0 {
			selector = rand.Int()
		}
		if s.cluster.Load().Incarnation != current.Incarnation {
			continue // The layouts of the new incarnation are not known yet.
		}
		// The port changes when another machine of this host retires.
		if port, _ := s.cluster.Load().FindGatewayPort(s.machineName); port != gatewayPort {
			gatewayPort = port
			s.gateways.requestUpdate(s.machineName)
		}
		err = errors.Join(err, s.updateIdleMonitor(ctx), s.startMonitors(ctx))
		if err != nil && ctx.Err() == nil && time.Since(lastWarningTime) >= progressInterval {
			lastWarningTime = time.Now()
			s.Logger.Warn("cannot update the members", "cause", err)
		}
		select {
		case <-time.After(interval):
		case <-s.pollRequests:
		case <-ctx.Done():
		}
	}
}

// updateLocalFiles keeps the cluster file and the certificates of RunLocal current.
func (s *supervisor) updateLocalFiles(cluster *topology.Cluster) error {
	if s.machineName != "" {
		return nil
	}
	return errors.Join(cluster.UpdateClusterFile(s.clusterFile), issueCertificates(cluster))
}

func (s *nodeSet) updateProcesses(ctx context.Context, cluster *topology.Cluster) {
	s.cluster.Store(cluster)
	s.startGateways(ctx)
	s.updateGroupNodes(ctx)
	nodes := s.selectNodes(cluster)
	for id, stop := range s.stopFunctions {
		if !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.ID == id }) {
			s.Logger.Info("stopping a removed node; its directory may be deleted", "node", id, "data_dir", s.Directory.GetNodeDirectory(id))
			time.AfterFunc(removalDelay, func() {
				stop()
				s.Directory.releaseSharedLogs(id)
			})
			delete(s.stopFunctions, id)
		}
	}
	document := s.document.Load()
	for _, node := range nodes {
		if s.stopFunctions[node.ID] == nil && (document == nil || document.FindLayout(node.Shard).FindNode(node.ID) != nil) {
			s.Logger.Info("starting a new node", "node", node.ID, "shard", node.Shard)
			s.startNode(ctx, node)
		}
	}
}
