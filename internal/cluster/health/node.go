package health

import (
	"errors"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// slowThreshold applies to a disk operation, a round trip and the mean lag of an event loop.
const slowThreshold = 100 * time.Millisecond

// memoryWarningPercent leaves space for the doubling of an index, which adds up to a quarter to a shard.
const memoryWarningPercent = 70

// CanRead reports whether the node answers the reads of any client, as a leader or in place of one.
// status is nil for a node that does not respond. A release without conditions is judged by its lease.
func CanRead(status *adminapi.NodeStatus) bool {
	return status != nil && (status.Conditions.CanConfirmReads || status.IsServing()) && !status.Conditions.AwaitsReassignment
}

// CanWrite reports whether the node leads a caught-up majority, and accepts writes that add data.
func CanWrite(status *adminapi.NodeStatus) bool {
	return status != nil && status.IsServing() && ListVoters(status).CountToleratedFailures() >= 0 && !isAtMemoryLimit(status) &&
		!status.Conditions.IsMemberOutOfMemory && !status.Conditions.AwaitsReassignment
}

// CheckReady returns nil if a quorum can rely on the node as far as it knows, and otherwise the kind of its problem.
func CheckReady(status *adminapi.NodeStatus) error {
	if kind := FindUnready(status); kind != "" {
		return errors.New(kind.FormatWords())
	}
	return nil
}

// FindUnready returns the kind of CheckReady's error, or an empty string.
func FindUnready(status *adminapi.NodeStatus) Kind {
	if status == nil {
		return Down
	}
	return listOwnProblems(status).SelectCauses().FindUnready()
}

// IsIsolated reports whether the problem of the node is Isolated, or a recovery that has the same cause. status may be nil.
func IsIsolated(status *adminapi.NodeStatus) bool {
	kind := FindUnready(status)
	return kind == Isolated || kind == Recovering && hearsNoPeer(status)
}

func hearsNoPeer(status *adminapi.NodeStatus) bool {
	return status.Conditions.NeedsPeers && len(status.Conditions.HeardPeers) == 0
}

// ListProblems returns the problems that the status of a node shows: its own and, on a leader, those of its followers.
func ListProblems(status *adminapi.NodeStatus) Problems {
	return append(listOwnProblems(status), listPeerProblems(status)...).SelectCauses()
}

func isLeader(status *adminapi.NodeStatus) bool { return status.Replica.Role == raft.RoleLeader }

// computeMemoryPercent returns the used part of memory_limit_mib, or 0 if the node does not report its limit.
func computeMemoryPercent(status *adminapi.NodeStatus) uint64 {
	if limit := status.Counters["memory_limit_bytes"]; limit > 0 {
		return 100 * uint64(status.Replica.MemoryBytes) / limit
	}
	return 0
}

func isAtMemoryLimit(status *adminapi.NodeStatus) bool { return computeMemoryPercent(status) >= 100 }

func listOwnProblems(status *adminapi.NodeStatus) (problems Problems) {
	problems.addRoleProblem(status)
	problems.addResourceProblems(status)
	problems.addRollbackEvidence(status)
	if id := status.Replica.ID; isLeader(status) {
		if status.IsServing() && ListVoters(status).CountToleratedFailures() < 0 {
			problems.AddProblem(NoCommitQuorum, id, "too few voters are caught up to commit the writes of leader %d")
		}
		if status.IsServing() && status.Conditions.AwaitsReassignment {
			problems.AddProblem(SlotsDisabled, id, "leader %d serves no slot until a reassignment: run leasekv recover --force, or leasekv adopt if the cluster has no configuration group")
		}
		if isAtMemoryLimit(status) {
			problems.AddProblem(MemoryLimit, id, "leader %d refuses writes that add data, because the shard is at memory_limit_mib")
		}
		if percent := computeMemoryPercent(status); percent >= memoryWarningPercent {
			problems.AddProblem(MemoryNearLimit, id, "the shard of leader %d uses %d%% of memory_limit_mib (see docs/sizing.md)", percent)
		}
	}
	return problems
}

func (p *Problems) addRoleProblem(status *adminapi.NodeStatus) {
	switch state := &status.Replica; {
	case status.IsLoading():
		p.AddProblem(Loading, state.ID, "node %d is loading")
	case state.ExclusionCause != "":
		p.AddExclusion(state.ID, state.ExclusionCause)
	case state.IsEmpty:
		p.AddProblem(Empty, state.ID, "node %d is empty")
	case state.IsRecovering:
		p.AddProblem(Recovering, state.ID, "node %d is recovering (%s)", state.RecoveryCause)
	case state.IsSuperseded:
		p.AddProblem(Recovering, state.ID, "node %d has run on another directory, and must recover")
	case state.IsRollbackSuspected:
		p.AddProblem(Recovering, state.ID, "node %d may have been rolled back, and waits for an answer from every voter")
	case state.IsLogObsolete:
		p.AddProblem(OldEpoch, state.ID, "node %d awaits the data of epoch %d", state.Epoch)
	case hearsNoPeer(status):
		p.AddProblem(Isolated, state.ID, "node %d receives no message from any peer")
	case isLeader(status) && !status.IsServing():
		p.AddProblem(NoLease, state.ID, "leader %d cannot renew its lease")
	case !isLeader(status) && state.Leader == raft.None:
		p.AddProblem(NoLeader, state.ID, "node %d hears no leader")
	case state.IsLagging:
		p.AddProblem(Lagging, state.ID, "node %d is lagging")
	}
}

// AddExclusion appends the problem of a node that cannot follow its leader.
func (p *Problems) AddExclusion(node raft.NodeID, cause string) {
	p.AddProblem(Excluded, node, "node %d is excluded (%s)", cause)
}

func (p *Problems) addResourceProblems(status *adminapi.NodeStatus) {
	id, conditions := status.Replica.ID, &status.Conditions
	if status.IsDiskStalled {
		p.AddProblem(DiskStalled, id, "the disk of node %d is stalled")
	} else if conditions.DiskLatency >= slowThreshold {
		p.AddProblem(DiskSlow, id, "the disk of node %d takes %v for a write", roundDuration(conditions.DiskLatency))
	}
	if conditions.IsClockStopped {
		p.AddProblem(ClockStopped, id, "a clock of node %d has stopped")
	}
	if conditions.MeanLoopLag >= slowThreshold {
		p.AddProblem(LoopLag, id, "the event loop of node %d lags by %v", roundDuration(conditions.MeanLoopLag))
	}
	if identity := status.Identity; identity != nil && identity.LogEndError != "" {
		p.AddProblem(IdentityUnwritable, id, "node %d cannot write to its identity directory, and could miss a restore of its data volume (%s)", identity.LogEndError)
	}
	if status.Replica.MachineMemory.IsOutOfMemory {
		p.AddProblem(MemoryLow, id, "the machine of node %d is low on memory, so the node counts as failed, or without a majority that has memory, its shard refuses writes that add data")
	}
}

// addRollbackEvidence appends the signs of a rollback that do not exclude the node.
func (p *Problems) addRollbackEvidence(status *adminapi.NodeStatus) {
	state := &status.Replica
	if len(state.ConflictingPeers) > 0 && !state.LacksCommit {
		p.AddProblem(Conflict, state.ID, "node %d has committed entries that the nodes %v lack", state.ConflictingPeers)
	}
	if state.IgnoredRecoveryID != "" {
		p.AddProblem(RecoveryIgnored, state.ID, "node %d has ignored --recover=%s, which an earlier start applied "+
			"(remove the flag, and if the volume was restored since, run leasekv mark-restored)", state.IgnoredRecoveryID)
	}
	if len(state.TruncatedFiles) > 0 {
		p.AddProblem(WritesReplaced, state.ID, "node %d has saved replaced writes that may have been acknowledged in %s "+
			"(see docs/repair.md#saved-writes)", strings.Join(state.TruncatedFiles, ", "))
	}
}

func roundDuration(duration time.Duration) time.Duration {
	if duration >= time.Second {
		return duration.Round(100 * time.Millisecond)
	}
	return duration.Round(time.Millisecond)
}
