package reshard

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// ListSlotsWithoutTable returns the slots of which a replica of shard has a copy if its log has no slot table. That log precedes
// the first move, or is empty.
func ListSlotsWithoutTable(cluster *topology.Cluster, shard int, status replica.Status) slot.Set {
	isEmpty := status.KeyCount == 0 && status.RequestIDCount == 0
	if shard >= cluster.GetInitialShardCount() || isEmpty && isSlotTableRecorded(cluster, shard) {
		return nil
	}
	return slot.NewEvenMap(cluster.GetInitialShardCount()).GetSlots(shard)
}

// isSlotTableRecorded reports whether the document of cluster keeps the nodes of shard from serving without a slot table.
func isSlotTableRecorded(cluster *topology.Cluster, shard int) bool {
	return shard < len(cluster.SlotVersions) && cluster.SlotVersions[shard] > 0
}

// slotSurvey holds what the shards and the configuration know about the slots.
type slotSurvey struct {
	// client has the newest document that was found, if any.
	client *adminclient.Client
	// store is nil unless the configuration group has confirmed that document.
	store *adminclient.DocumentStore
	// isSettled means that no plan has moved slots during the survey.
	isSettled bool
	// reports is indexed by shard. followerReports holds those of the responding nodes of each shard without a leader.
	reports         []adminapi.SlotReport
	followerReports map[int][]adminapi.SlotReport
	// leaderErr names the shards without a leader.
	leaderErr error
}

func surveySlots(ctx context.Context, client *adminclient.Client) slotSurvey {
	s := slotSurvey{client: client, followerReports: map[int][]adminapi.SlotReport{}}
	if store, err := adminclient.NewDocumentStore(client); err == nil {
		if store.ConfirmDocument(ctx) == nil {
			s.store = store
		}
		s.client = store.GetClient()
	}
	s.reports, s.leaderErr = s.client.CollectSlotReports(ctx)
	document := s.client.GetDocument()
	s.isSettled = s.store != nil && document.FindSlotPlan() == nil && s.store.ConfirmDocument(ctx) == nil && s.store.GetClient().GetDocument().LastPlanID == document.LastPlanID
	var mutex sync.Mutex
	_ = adminclient.ForEachNode(s.client.GetCluster().Nodes, func(node topology.Node) error { // checkSilentMachines covers the others.
		if !s.isLeaderless(node.Shard) {
			return nil
		}
		report, err := s.client.GetSlotReport(ctx, node)
		mutex.Lock()
		defer mutex.Unlock()
		s.followerReports[node.Shard] = append(s.followerReports[node.Shard], report)
		return err
	})
	return s
}

func (s *slotSurvey) isLeaderless(shard int) bool {
	return !s.reports[shard].IsLeader && !s.client.GetCluster().IsShardStarting(shard)
}

// describeReassignmentCause ignores the shards without a leader.
func (s *slotSurvey) describeReassignmentCause() string {
	cluster, needsSlotTables := s.client.GetCluster(), s.isSettled && adminclient.HasBegunMove(s.reports)
	for shard, report := range s.reports {
		switch {
		case !report.IsLeader || len(report.Runs) == 0 && !isSlotTableRecorded(cluster, shard) && !needsSlotTables:
		case len(report.Runs) == 0 || len(report.ListSlots(kv.SlotDisabled)) > 0:
			return fmt.Sprintf("shard %d has a new epoch, and serves no slot", shard)
		case report.Move.Phase == kv.PhaseFenced || s.isSettled && report.Move.Phase != kv.PhaseIdle:
			return fmt.Sprintf("shard %d is in move %d, which no plan has", shard, report.Move.ID)
		case s.isSettled && !slices.Equal(report.ListSlots(kv.SlotServed), cluster.Slots[shard]):
			return fmt.Sprintf("shard %d serves other slots than the configuration records", shard)
		}
	}
	return ""
}

// mayHideCause reports whether the next leader of a shard may show a cause that describeReassignmentCause does not find.
func (s *slotSurvey) mayHideCause() bool {
	for _, reports := range s.followerReports {
		if slices.ContainsFunc(reports, func(report adminapi.SlotReport) bool { return !report.IsInitial() }) {
			return true
		}
	}
	document := s.client.GetDocument()
	return s.leaderErr != nil && document != nil && document.LastMoveID > 0
}

// checkRecordedSlots returns an error unless each shard is known to hold exactly the slots that the configuration records. A
// reassignment then changes no owner, so it needs neither the configuration group nor the shards without a leader.
func (s *slotSurvey) checkRecordedSlots(options ReassignmentOptions) error {
	if document := s.client.GetDocument(); document != nil && document.FindSlotPlan() != nil {
		return fmt.Errorf("plan %d is moving slots", document.FindSlotPlan().ID)
	}
	slotMap := s.client.GetCluster().BuildSlotMap()
	for shard, report := range s.reports {
		recorded := slotMap.GetSlots(shard)
		held := report.ListSlots(kv.SlotServed, kv.SlotDisabled, kv.SlotReleased, kv.SlotImporting)
		if len(report.Runs) == 0 || options.StartsEmpty {
			held = held.ComputeUnion(recorded)
		}
		if report.IsLeader && (!slices.Equal(held, recorded) || report.Move.Phase != kv.PhaseIdle && report.Move.Phase != kv.PhaseFenced) {
			return fmt.Errorf("shard %d holds other slots than the configuration records", shard)
		}
		for _, follower := range s.followerReports[shard] {
			if !recorded.ContainsAll(follower.ListSlots(kv.SlotServed)) || len(follower.ListSlots(kv.SlotDisabled, kv.SlotReleased, kv.SlotImporting)) > 0 {
				return fmt.Errorf("a node of shard %d holds slots that need a reassignment", shard)
			}
		}
	}
	return nil
}

// checkSilentMachines returns an error if machines that do not respond may know of a move that the survey lacks. It returns
// the client of a newer document, if a machine has one.
func (s *slotSurvey) checkSilentMachines(ctx context.Context, removedMachines []string) (*adminclient.Client, error) {
	// Only the first group has seen every move: a later one may have started without the newest document.
	if s.store != nil && (s.leaderErr == nil || s.client.GetDocument().Revision.Epoch == configuration.FirstEpoch) {
		return s.client, nil
	}
	document, silentMachines, err := reconciler.SurveyMachines(ctx, s.client)
	if err != nil {
		return s.client, err
	}
	if known := s.client.GetDocument().GetRevision(); known.IsBefore(document.GetRevision()) {
		client, _ := s.client.WithDocument(document) // SurveyMachines has applied it too.
		return client, fmt.Errorf("a machine has the later revision %v of the configuration", document.Revision)
	}
	silentMachines = slices.DeleteFunc(silentMachines, func(name string) bool { return slices.Contains(removedMachines, name) })
	// If every known shard has a leader, only an unknown one can have got slots, which needs the machines of a majority.
	if len(silentMachines) == 0 || s.leaderErr == nil && document != nil && len(silentMachines) < raft.ComputeQuorum(s.client.GetCluster().ReplicaCount) {
		return s.client, nil
	}
	return s.client, fmt.Errorf("machines that do not respond (%s) may know of a slot move that the others lack: start them, on empty directories if "+
		"their disks are lost; --remove-unreachable exempts them only if the same command removes them from a shard", strings.Join(silentMachines, ", "))
}
