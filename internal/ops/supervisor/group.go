package supervisor

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/healer"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// GroupNodeCommand is the subcommand that runs a node of the configuration group.
const GroupNodeCommand = "configuration-node"

// groupNodeKey identifies a node of the configuration group across epochs.
type groupNodeKey struct {
	groupID raft.HistoryID
	id      raft.NodeID
}

// updateGroupNodes starts and stops the machine's nodes of the configuration group.
func (s *nodeSet) updateGroupNodes(ctx context.Context) {
	isListed := map[groupNodeKey]bool{}
	if document := s.document.Load(); document != nil {
		for _, node := range s.selectNodes(document.BuildGroup(s.cluster.Load())) {
			key := groupNodeKey{document.GetGroupID(), node.ID}
			if isListed[key] = true; s.groupStopFunctions[key] == nil {
				nodeContext, stop := context.WithCancel(ctx)
				s.groupStopFunctions[key] = stop
				s.group.Go(func() error {
					s.superviseGroupNode(nodeContext, node)
					return nil
				})
			}
		}
	}
	for key, stop := range s.groupStopFunctions {
		if !isListed[key] {
			stop()
			delete(s.groupStopFunctions, key)
		}
	}
}

// superviseGroupNode never gives up, because the shards must run without the group.
func (s *supervisor) superviseGroupNode(ctx context.Context, node topology.Node) {
	var backoff restartBackoff
	for ctx.Err() == nil {
		delay := holdPollInterval
		if !s.EnableFaults || !s.Directory.IsHeld(node.ID) {
			exit := s.runNode(ctx, node, false)
			if delay = backoff.computeDelay(exit); ctx.Err() == nil {
				s.recordFailure(processName{node.Machine, node.ID}, exit)
				s.Logger.Warn("the node of the configuration group exited", "node", node.ID, "cause", exit.cause, "restart_delay", delay)
			}
		}
		clock.SleepUntilDone(ctx, delay)
	}
}

// runningReconciler is the reconciler of a supervisor whose machine leads the group.
type runningReconciler struct {
	machineName string
	groupID     raft.HistoryID
	store       *adminclient.DocumentStore
	stop        context.CancelFunc
}

// updateReconciler runs the reconciler with the certificate of the named machine, or none if that is empty.
func (s *nodeSet) updateReconciler(ctx context.Context, machineName string) error {
	document := s.document.Load()
	if r := s.reconciler; r != nil && document != nil && r.machineName == machineName && r.groupID == document.GetGroupID() {
		return r.store.ObserveDocument(document)
	} else if r != nil {
		r.stop()
		s.reconciler = nil
	}
	if machineName == "" || document == nil {
		return nil
	}
	store, err := adminclient.NewDocumentStore(s.getClient(adminclient.NewMachineClient(s.cluster.Load(), machineName)))
	if err != nil {
		return err
	}
	executors := member.ListExecutors()
	executors[configuration.KindSlots] = func(ctx context.Context, run *reconciler.Run) error {
		if err := reshard.ExecutePlan(ctx, run); err != nil || run.GetPlan().ShardCount >= run.GetPlan().PreviousShardCount {
			return err
		}
		return member.ExecuteChanges(ctx, run)
	}
	ctx, stop := context.WithCancel(ctx)
	s.reconciler = &runningReconciler{machineName, document.GetGroupID(), store, stop}
	s.group.Go(func() error {
		(&reconciler.Reconciler{Store: store, Executors: executors, Logger: s.Logger}).RunPlans(ctx)
		return nil
	})
	s.group.Go(func() error {
		healer.HealCluster(ctx, store, s.Logger)
		return nil
	})
	s.group.Go(func() error {
		reconciler.AdoptSettings(ctx, store)
		return nil
	})
	return nil
}

// adoptLocalCluster gives the cluster of RunLocal a configuration group. The shards serve without one, so a failure is only logged.
func (s *supervisor) adoptLocalCluster(ctx context.Context) {
	const timeout = 30 * time.Second
	if s.document.Load().GetRevision().Index > 0 && (s.document.Load().Users != "" || !s.cluster.Load().IsSecured()) {
		return
	}
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// No command can have a delayed step, because all nodes have just started.
	options := reconciler.AdoptionOptions{IsNewCluster: true, OnOffered: s.requestPoll}
	if err := adminclient.RetryUntilSuccess(attemptContext, func() error {
		store, err := reconciler.AdoptCluster(attemptContext, s.getClient(s.client), options)
		if err == nil {
			err = store.EstablishUsers(attemptContext)
		}
		if errors.Is(err, reconciler.ErrUnsupervised) {
			return adminclient.MarkPermanent(err)
		}
		return err
	}); err != nil && ctx.Err() == nil {
		s.Logger.Warn("the cluster has no configuration group: run leasekv adopt", "cause", err)
	}
}

func (s *supervisor) requestPoll() {
	select {
	case s.pollRequests <- struct{}{}:
	default:
	}
}
