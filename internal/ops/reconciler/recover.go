package reconciler

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GroupRecovery says how a configuration group without a majority can be replaced.
type GroupRecovery struct {
	// IsNeeded is false if the group has a leader.
	IsNeeded bool
	// SilentMachines may hold a newer document, or run the present group.
	SilentMachines []string
	survey         survey
}

// PlanGroupRecovery waits for an election of the group, and otherwise looks for the newest copy of its document. It modifies nothing.
func PlanGroupRecovery(ctx context.Context, store *adminclient.DocumentStore) (recovery GroupRecovery, err error) {
	if store.ConfirmDocument(ctx) == nil {
		return recovery, nil
	}
	if recovery.survey, err = surveyNodes(ctx, store.GetClient()); err == nil {
		err = store.ObserveDocument(recovery.survey.client.GetDocument())
	}
	if err != nil {
		return recovery, err
	}
	if recovery.survey.canElectLeader(ctx, store.GetClient().GetGroupClient()) {
		_, err = store.ReadDocument(ctx)
	} else {
		err = store.ConfirmDocument(ctx)
	}
	if err == nil || ctx.Err() != nil || errors.Is(err, adminclient.ErrAccessDenied) {
		return recovery, err
	}
	recovery.IsNeeded = true
	recovery.survey, err = surveyNodes(ctx, store.GetClient())
	for _, node := range slices.Concat(recovery.survey.client.GetCluster().Nodes, recovery.GetDocument().Group.Nodes) {
		if !node.IsLearner && !slices.Contains(recovery.SilentMachines, node.Machine) && !recovery.survey.isRunning(node.Machine) {
			recovery.SilentMachines = append(recovery.SilentMachines, node.Machine)
		}
	}
	return recovery, err
}

// canElectLeader saves the wait for an election if most voters lack an intact log or a running machine.
func (s survey) canElectLeader(ctx context.Context, group *adminclient.Client) bool {
	voterCount := group.GetCluster().GetLayout(0).CountVoters()
	possibleCount := voterCount
	for _, member := range group.GetShardStatus(ctx, 0).Members {
		isLost := !s.isRunning(member.Machine)
		if member.Status != nil {
			isLost = member.Status.Replica.IsEmpty || member.Status.Replica.IsRecovering
		}
		if !member.IsLearner && isLost {
			possibleCount--
		}
	}
	return possibleCount >= raft.ComputeQuorum(voterCount)
}

// GetDocument returns the copy from which the new group continues.
func (r GroupRecovery) GetDocument() *configuration.Document { return r.survey.client.GetDocument() }

// StartEpoch starts a new group on the running machines, and gives up SilentMachines.
func (r GroupRecovery) StartEpoch(ctx context.Context) (*adminclient.DocumentStore, error) {
	document, err := r.survey.startEpoch(r.GetDocument())
	if err != nil {
		return nil, err
	}
	return r.survey.startGroup(ctx, document, nil)
}
