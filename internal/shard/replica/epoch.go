package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// ErrHasData is the refusal to restore a backup over keys or request IDs.
var ErrHasData = errors.New("the node holds data")

// ErrShardResumed is the refusal to fence a node that has followed a leader, or another command, since the plan.
var ErrShardResumed = errors.New("the shard has had a leader or another recover since it was examined")

// FenceRequest holds the parameters of FenceEpoch.
type FenceRequest struct {
	Epoch raft.Epoch `json:"epoch"`
	// DirectoryID is from an Inventory. It keeps a delayed request from making a voter of a node
	// that has since voted in Epoch and lost its disk.
	DirectoryID storage.DirectoryID `json:"directory_id"`
	// RequiresNoData makes a node that holds data refuse.
	RequiresNoData bool `json:"requires_no_data"`
	// History is that of the new epoch. It is zero if the command or a member is of a release without histories.
	History raft.History `json:"history,omitzero"`
	// Observed merges the inventories on which the command has decided. Unless RequiresNoData is set, a node
	// that knows of a later leader refuses. It is zero from a command of an earlier release.
	Observed Leadership `json:"observed,omitzero"`
}

// FenceEpoch ends the earlier epochs on this node, and calls done once that is durable.
func (r *Replica) FenceEpoch(request FenceRequest, done func(error)) {
	if err := r.applyFence(request); err != nil {
		done(err)
		return
	}
	r.syncWaiters = append(r.syncWaiters, done)
}

func (r *Replica) applyFence(request FenceRequest) error {
	if err := r.checkStateLoaded(); err != nil {
		return err
	}
	if actual := r.options.Store.GetDirectoryID(); actual != request.DirectoryID {
		return fmt.Errorf("the directory ID has changed from %v to %v", request.DirectoryID, actual)
	}
	if request.RequiresNoData && r.hasData() {
		return ErrHasData
	}
	if !request.RequiresNoData && request.Observed != (Leadership{}) && r.getLeadership().HasAdvancedSince(request.Observed) {
		return ErrShardResumed
	}
	if local := r.GetHistory(); request.History == (raft.History{}) {
		request.History = raft.History{Origin: local.Origin, InitRecordHash: local.InitRecordHash}
	} else if err := request.History.CheckOrigin(local); err != nil && !r.canReplaceOrigin(request) {
		return err
	}
	if err := r.core.FenceEpoch(request.Epoch, request.History, request.Observed.PromiseDuration); err != nil {
		return err
	}
	r.endReceive()
	return nil
}

// canReplaceOrigin is false for a node that has run with an origin, because it would gossip that cluster's epochs under the new one.
func (r *Replica) canReplaceOrigin(request FenceRequest) bool {
	if r.GetHistory().Origin != 0 && !r.core.IsEmpty() && request.History.Origin != 0 {
		return false
	}
	return request.RequiresNoData || r.core.GetLastPosition().Index == 0
}

// describeEpochStart starts the epoch at minVersion or above. Its leader raises the version only while every member
// responds, and at a lower one than that of imported data, a debit would erase the limit of its balance.
func (r *Replica) describeEpochStart(epoch raft.Epoch, members raft.Membership, fenced []raft.NodeID, minVersion raft.FeatureVersion) (raft.SnapshotMetadata, error) {
	metadata, err := r.core.DescribeEpochStart(epoch, members, fenced)
	metadata.Registry.FeatureVersion = max(metadata.Registry.FeatureVersion, minVersion)
	return metadata, cmp.Or(err, r.checkStateLoaded(), r.options.Store.GetSupportedFeatureVersion().CheckSupport(minVersion))
}

// StartEpoch seeds epoch with this node's whole log. A majority must be fenced. It returns once
// the work has begun; Status.IsLogObsolete is false when it has ended. dropped lists former members that the log may lack.
// Its slots await a reassignment. If it has no slot table, those are disabledSlots, or the epoch starts without a table if there are none.
func (r *Replica) StartEpoch(epoch raft.Epoch, members raft.Membership, fenced []raft.NodeID, minVersion raft.FeatureVersion, dropped raft.Membership, disabledSlots ...slot.Range) error {
	if len(disabledSlots) > 0 {
		minVersion = max(minVersion, raft.FeatureVersionMoves)
	}
	metadata, err := r.describeEpochStart(epoch, members, fenced, minVersion)
	if err != nil {
		return err
	}
	// These writes must not be acknowledged on the strength of a commit by one node.
	r.abandonWrites()
	r.core.CommitObsoleteLog()
	r.applyWholeLog()
	metadata.Time = r.core.DescribeApplied().Time
	r.core.RecordDroppedMembers(&metadata, dropped)
	r.endSnapshot()
	if status := r.state.GetSlotStatus(); r.state.HasSlotTable() {
		if disabledSlots = status.ListSlots(kv.SlotServed); defect.InitialSlotsKept {
			disabledSlots = nil
		}
	}
	if len(disabledSlots) > 0 && r.state.HasInitialSlots() { // The first entry of the epoch disables any other table.
		r.state.WithdrawKeys()
		r.state.DisableRestoredSlots(disabledSlots, nil)
	}
	r.beginSnapshot(metadata, func() {
		if err := r.installEpoch(metadata); err != nil {
			r.options.Logger.Warn("the epoch was not started", "epoch", epoch, "error", err)
		}
	})
	return nil
}

func (r *Replica) installEpoch(metadata raft.SnapshotMetadata) error {
	err := r.core.StartEpoch(r.options.Clock.Now(), metadata)
	if err == nil {
		r.snapshots.newestIndex = metadata.Index
	}
	return err
}
