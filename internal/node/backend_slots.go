package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// slotBackend implements adminserver.SlotBackend and movehost.Node.
type slotBackend struct{ adminBackend }

func (n *node) buildSlotReport() (adminapi.SlotReport, error) {
	state, route := n.replica.GetState(), n.replica.GetRoute()
	report := adminapi.SlotReport{
		Status: mover.NewStatus(state),
		Term:   route.Term, IsLeader: route.Leader == n.self.ID && !route.IsIsolated, Latencies: n.server.GetLatencies(),
		FeedEnd: state.GetFeedEnd(), LastChangeID: state.GetLastChangeID(), AcceptsTimestamps: true, FeatureVersion: n.replica.GetStatus().FeatureVersion,
	}
	return report, state.CheckIntegrity()
}

func (b slotBackend) GetSlotReport(ctx context.Context) (adminapi.SlotReport, error) {
	return fetchResult(ctx, b.adminBackend, func(done func(adminapi.SlotReport, error)) { done(b.node.buildSlotReport()) })
}

func (b slotBackend) ConfirmSlotReport(ctx context.Context) (adminapi.SlotReport, error) {
	return fetchResult(ctx, b.adminBackend, func(done func(adminapi.SlotReport, error)) {
		finishRead := readCallback(func(readErr error) {
			report, err := b.node.buildSlotReport()
			report.IsConfirmed = readErr == nil && !b.node.slotTracker.awaitsReassignment()
			done(report, err)
		})
		if err := b.node.replica.WaitForQuorumRead(finishRead); err != nil {
			finishRead(err)
		}
	})
}

func (b slotBackend) ProposeMoveSteps(ctx context.Context, steps []kv.MoveStep, mustBePlanned bool) (adminapi.StepResult, error) {
	for index := 0; mustBePlanned && index < len(steps); index++ {
		if err := b.checkPlanned(&steps[index]); err != nil {
			return adminapi.StepResult{}, err
		}
	}
	result, err := fetchResult(ctx, b.adminBackend, func(done func(adminapi.StepResult, error)) {
		complete := func(isApplied bool, err error) {
			report, reportErr := b.node.buildSlotReport()
			result := adminapi.StepResult{SlotReport: report, IsApplied: isApplied}
			if errors.Is(err, replica.ErrImportTooLarge) {
				result.MemoryRefusal, err = err.Error(), nil
			}
			done(result, errors.Join(err, reportErr))
		}
		if maxDataSize := mover.ComputeImportLimit(b.GetView().MemoryLimit); steps[0].IsPaced() {
			b.node.replica.ProposeMoveRun(steps, maxDataSize, complete)
		} else if err := b.node.replica.ProposeMoveStep(steps[0], maxDataSize, complete); err != nil {
			complete(false, err)
		}
	})
	result.AreCPUsBusy = steps[0].IsPaced() && b.node.slotTracker.moveHost.AreCPUsBusy()
	return result, err
}

func (b slotBackend) LimitMovingWrites(ctx context.Context, limit adminapi.WriteLimit) error {
	return b.runOperation(ctx, func(done func(error)) { done(b.node.replica.LimitMovingWrites(limit.ID, limit.Rate)) })
}

// checkPlanned needs no document for a move that the shard has begun, so that it can end while the configuration group is down.
func (b slotBackend) checkPlanned(step *kv.MoveStep) error {
	if step.Kind > kv.StepAdopt && step.Kind <= kv.StepDiscard && step.ID != 0 && uint64(step.ID) == b.node.slotTracker.moveID.Load() {
		return nil
	}
	document, err := b.DecodeDocument()
	if err != nil {
		return err
	}
	return document.CheckMoveStep(b.node.self.Shard, step)
}

func (b slotBackend) DecodeDocument() (*configuration.Document, error) {
	encoded := b.node.documents.getHeld().encoded
	if encoded == nil {
		return nil, errors.New("the node has no configuration document")
	}
	return configuration.DecodeDocument(encoded)
}

func (b slotBackend) RunMove(ctx context.Context, request adminapi.MoveRequest) (adminapi.MoveProgress, error) {
	return b.node.slotTracker.moveHost.RunMove(ctx, request)
}

func (b slotBackend) HasMachine(isMatch func(name string) bool) bool {
	return slices.ContainsFunc(b.GetView().GetShardNodes(b.node.self.Shard), func(member topology.Node) bool { return isMatch(member.Machine) })
}

func (b slotBackend) GetView() *topology.Cluster { return b.node.members.view.Load() }

func (b slotBackend) UseState(ctx context.Context, use func(*kv.State) error) error {
	return b.runOperation(ctx, func(done func(error)) {
		state := b.node.replica.GetState()
		done(errors.Join(use(state), state.CheckIntegrity()))
	})
}

func (b slotBackend) FoundShard(ctx context.Context, request adminapi.FoundingRequest) error {
	document, err := b.DecodeDocument()
	if err != nil {
		return err
	}
	shard := document.FindShard(b.node.self.Shard)
	if shard == nil || !shard.IsStarting() || shard.FoundingEpoch != request.Epoch || shard.Layout.FindNode(b.node.self.ID) == nil {
		return fmt.Errorf("revision %v of the configuration does not start this node in epoch %d", document.Revision, request.Epoch)
	}
	if request.IsSeed {
		b.node.loop.Post(func() { b.node.replica.MarkFounding(request.Epoch) })
		return b.StartEpoch(ctx, adminapi.EpochStart{Epoch: request.Epoch, Members: shard.Layout.GetMembership(), Fenced: shard.Layout.ListVoters()})
	}
	fence := replica.FenceRequest{Epoch: request.Epoch, RequiresNoData: true, History: document.GetFoundingHistory(shard)}
	if own := b.node.store.GetDirectoryID(); slices.Contains(request.DirectoryIDs, own) {
		fence.DirectoryID = own
	}
	return b.FenceEpoch(ctx, fence)
}
