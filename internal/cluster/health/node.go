package health

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// slowThreshold applies to a disk operation, a round trip and the mean lag of an event loop.
	slowThreshold = 100 * time.Millisecond
	// StallThreshold is the age at which a disk operation is stalled. It is the default request_timeout.
	StallThreshold = 1500 * time.Millisecond
)

// CanRead reports whether the node answers the reads of any client, as a leader or in place of one.
// status is nil for a node that does not respond. A release without conditions is judged by its lease.
func CanRead(status *adminapi.NodeStatus) bool {
	return status != nil && (status.Conditions.CanConfirmReads || status.IsServing() && !status.Conditions.IsIsolated)
}

// CanWrite reports whether the node leads, and commits a write that adds data within request_timeout.
func CanWrite(status *adminapi.NodeStatus) bool {
	return CanRead(status) && isLeader(status) && !isCommitStalled(status) && !isAtMemoryLimit(status) &&
		!status.Conditions.IsMemberOutOfMemory && !status.Replica.MachineMemory.IsRefusingWrites
}

// CheckReady returns nil if a quorum can rely on the node as far as it knows, and otherwise the kind of its problem.
func CheckReady(status *adminapi.NodeStatus) error {
	kind := Down
	if status != nil {
		kind = listOwnProblems(status).SelectCauses().FindUnready()
	}
	if kind == "" {
		return nil
	}
	return errors.New(kind.FormatWords())
}

// ListProblems returns the problems that the status of a node shows: its own and, on a leader, those of its followers.
func ListProblems(status *adminapi.NodeStatus) Problems {
	return append(listOwnProblems(status), listPeerProblems(status)...).SelectCauses()
}

func isLeader(status *adminapi.NodeStatus) bool { return status.Replica.Role == raft.RoleLeader }

func isCommitStalled(status *adminapi.NodeStatus) bool {
	return status.Conditions.WriteProbe.Delay > status.Conditions.RequestTimeout
}

func isAtMemoryLimit(status *adminapi.NodeStatus) bool {
	limit, found := status.Counters["memory_limit_bytes"]
	return found && uint64(status.Replica.MemoryBytes) >= limit
}

func listOwnProblems(status *adminapi.NodeStatus) (problems Problems) {
	problems.addRoleProblem(status)
	problems.addResourceProblems(status)
	if id := status.Replica.ID; isLeader(status) {
		if isCommitStalled(status) {
			problems.AddProblem(CommitStalled, id, "leader %d has waited %v for a majority to commit an entry", roundDuration(status.Conditions.WriteProbe.Delay))
		}
		if isAtMemoryLimit(status) {
			problems.AddProblem(MemoryLimit, id, "leader %d refuses writes that add data, because the shard is at memory_limit_mib")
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
	case state.IsRollbackSuspected:
		p.AddProblem(Recovering, state.ID, "node %d was started with --recover again, and waits for an answer from every voter")
	case state.IsLogObsolete:
		p.AddProblem(OldEpoch, state.ID, "node %d awaits the data of epoch %d", state.Epoch)
	case status.Conditions.NeedsPeers && len(status.Conditions.HeardPeers) == 0:
		p.AddProblem(Isolated, state.ID, "node %d receives no message from any peer")
	case isLeader(status) && (!status.IsServing() || status.Conditions.IsIsolated):
		p.AddProblem(NoLease, state.ID, "leader %d cannot renew its lease")
	case !isLeader(status) && (state.Leader == raft.None || status.Conditions.IsLeaderSilent):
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
	// PendingSyncTime also runs while the clocks of the replica stand still.
	if age := max(conditions.PendingDiskTime, status.Metrics.PendingSyncTime); age >= StallThreshold {
		p.AddProblem(DiskStalled, id, "the disk of node %d has been stalled for %v", roundDuration(age))
	} else if conditions.DiskLatency >= slowThreshold {
		p.AddProblem(DiskSlow, id, "the disk of node %d takes %v for a write", roundDuration(conditions.DiskLatency))
	}
	if isSpaceLow(status.Disk) {
		p.AddProblem(DiskSpaceLow, id, "the disk of node %d has %s", describeSpace(status.Disk))
	}
	if conditions.IsClockStopped {
		p.AddProblem(ClockStopped, id, "a clock of node %d has stopped")
	}
	if conditions.MeanLoopLag >= slowThreshold {
		p.AddProblem(LoopLag, id, "the event loop of node %d lags by %v", roundDuration(conditions.MeanLoopLag))
	}
	if status.Replica.MachineMemory.IsRefusingWrites {
		p.AddProblem(MemoryLow, id, "the machine of node %d is low on memory, so writes that add data are refused")
	}
}

func roundDuration(duration time.Duration) time.Duration {
	if duration >= time.Second {
		return duration.Round(100 * time.Millisecond)
	}
	return duration.Round(time.Millisecond)
}
