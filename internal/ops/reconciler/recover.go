package reconciler

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GroupRecovery says how a configuration group without a majority, or with a fork, can be replaced.
type GroupRecovery struct {
	// IsNeeded is false if the group has a leader, and IsForked is false.
	IsNeeded bool
	// IsForked is true if a machine holds a document that the leader's log lacks. The histories disagree about RemovedUsers.
	IsForked     bool
	RemovedUsers []string
	// SilentMachines may hold a newer document, or run the present group.
	SilentMachines []string
	survey         survey
	document       *configuration.Document
}

// PlanGroupRecovery waits for an election of the group, and otherwise looks for the newest copy of its document. It modifies nothing.
// users, unless nil, replace those of that copy.
func PlanGroupRecovery(ctx context.Context, store *adminclient.DocumentStore, users *security.Users) (recovery GroupRecovery, err error) {
	var fork *adminclient.Fork
	hasLeader, err := waitForGroup(ctx, store)
	if hasLeader {
		fork, err = findFork(ctx, store)
	}
	if err != nil || hasLeader && fork == nil {
		return recovery, err
	}
	if recovery.survey, err = surveyNodes(ctx, store.GetClient()); err != nil {
		return recovery, err
	}
	if errors.Is(recovery.survey.err, adminclient.ErrAccessDenied) { // Those machines are not silent.
		return recovery, recovery.survey.err
	}
	recovery.IsNeeded, recovery.IsForked, recovery.document = true, hasLeader, recovery.survey.client.GetDocument().Clone()
	for _, node := range slices.Concat(recovery.survey.client.GetCluster().Nodes, recovery.document.Group.Nodes) {
		if !node.IsLearner && !slices.Contains(recovery.SilentMachines, node.Machine) && !recovery.survey.isRunning(node.Machine) {
			recovery.SilentMachines = append(recovery.SilentMachines, node.Machine)
		}
	}
	if recovery.IsForked {
		recovery.document = fork.Stored
	}
	switch {
	case !store.GetClient().GetCluster().IsSecured():
	case users != nil:
		users.AdvanceRevision()
		recovery.document.Users = string(users.Format())
	case recovery.IsForked:
		err = recovery.mergeUsers(fork.Others)
	default:
		err = recovery.selectUsers()
	}
	return recovery, err
}

// findFork repeats the examination if the leader changes meanwhile.
func findFork(ctx context.Context, store *adminclient.DocumentStore) (fork *adminclient.Fork, err error) {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		if fork, err = store.FindFork(ctx); err == nil || attemptCount == maxAttemptCount {
			return fork, err
		}
		if _, err := store.ReadDocument(ctx); err != nil {
			return nil, err
		}
	}
}

func waitForGroup(ctx context.Context, store *adminclient.DocumentStore) (hasLeader bool, err error) {
	if store.ConfirmDocument(ctx) == nil {
		return true, nil
	}
	s, err := surveyNodes(ctx, store.GetClient())
	if err == nil {
		err = store.ObserveDocument(s.client.GetDocument())
	}
	if err != nil {
		return false, err
	}
	if s.canElectLeader(ctx, store.GetClient().GetGroupClient()) {
		_, err = store.ReadDocument(ctx)
	} else {
		err = store.ConfirmDocument(ctx)
	}
	if err == nil || ctx.Err() != nil || errors.Is(err, adminclient.ErrAccessDenied) {
		return err == nil, err
	}
	return false, nil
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
func (r GroupRecovery) GetDocument() *configuration.Document { return r.document }

// StartEpoch starts a new group on the running machines, and gives up SilentMachines.
func (r GroupRecovery) StartEpoch(ctx context.Context) (*adminclient.DocumentStore, error) {
	document, err := r.survey.startEpoch(r.GetDocument())
	if err != nil {
		return nil, err
	}
	return r.survey.startGroup(ctx, document, nil)
}
