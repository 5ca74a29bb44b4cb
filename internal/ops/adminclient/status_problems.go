package adminclient

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CanRead reports whether a member answers reads.
func (s ShardStatus) CanRead() bool {
	return slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return health.CanRead(member.Status) })
}

// CanWrite reports whether a member commits writes.
func (s ShardStatus) CanWrite() bool {
	return slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return health.CanWrite(member.Status) })
}

// MarshalJSON adds the health of the shard to its fields.
func (s ShardStatus) MarshalJSON() ([]byte, error) {
	type fields ShardStatus
	return json.Marshal(struct {
		CanRead  bool            `json:"can_read"`
		CanWrite bool            `json:"can_write"`
		Problems health.Problems `json:"problems,omitempty"`
		fields
	}{s.CanRead(), s.CanWrite(), s.ListProblems(), fields(s)})
}

// ListProblems merges the findings of all members.
func (s ShardStatus) ListProblems() (problems health.Problems) {
	if s.IsStarting {
		return nil
	}
	// Of two reports of one problem the first is kept, and the leader's has more detail.
	if leader := s.FindLeaderMember(); leader != nil {
		problems = health.ListProblems(leader.Status)
	}
	runningCount := 0
	for _, member := range s.Members {
		if member.Status == nil {
			problems.AddProblem(health.Down, member.ID, "node %d is unreachable (%s)", member.Error)
			continue
		}
		if !member.Status.IsLoading() && !member.Status.Replica.IsEmpty {
			runningCount++
		}
		if cause := s.describeExclusion(member.Status); cause != "" && !member.Status.IsLoading() {
			problems.AddExclusion(member.ID, cause)
		}
		problems = append(problems, health.ListProblems(member.Status).SelectNode(member.ID)...)
		if !s.CanWrite() && s.isUnheard(member.ID) {
			problems.AddProblem(health.Unresponsive, member.ID, "no message of node %d reaches a peer")
		}
	}
	// The only running member has no peer to hear.
	problems = problems.SelectProblems(func(problem health.Problem) bool { return problem.Kind != health.Isolated || runningCount > 1 })
	problems.AssignMachines(s.findMachine)
	return problems.SelectCauses()
}

// isUnheard reports whether two other members receive messages, but no member receives one from id. It finds
// the failed side of a one-way link while there is no leader to report it.
func (s ShardStatus) isUnheard(id raft.NodeID) bool {
	receiverCount := 0
	for _, member := range s.Members {
		if member.Status == nil || member.ID == id {
			continue
		}
		conditions := member.Status.Conditions
		if !conditions.NeedsPeers || slices.Contains(conditions.HeardPeers, id) {
			return false
		}
		if len(conditions.HeardPeers) > 0 && conditions.IsLeaderSilent {
			receiverCount++
		}
	}
	return receiverCount > 1
}

func (s ShardStatus) findMachine(id raft.NodeID) string {
	for _, member := range s.Members {
		if member.ID == id {
			return member.Machine
		}
	}
	return ""
}

// omittedKinds repeat what explainMissingLease says, stay after the shard has recovered, or affect no request yet.
var omittedKinds = []health.Kind{health.NoLeader, health.NoLease, health.Conflict, health.RecoveryIgnored, health.WritesReplaced, health.MemoryNearLimit}

// DescribeProblems says why the shard is not serving and lists its problems, except those that only cost time.
// It returns an empty string for a healthy shard.
func (s ShardStatus) DescribeProblems() string {
	return s.joinProblems(s.ListProblems().SelectProblems(func(problem health.Problem) bool {
		return problem.Kind.GetClass() != health.ClassDegraded && !slices.Contains(omittedKinds, problem.Kind)
	}))
}

// DescribeHealth is DescribeProblems, and first says which requests fail.
func (s ShardStatus) DescribeHealth() string {
	description := s.DescribeProblems()
	switch {
	case s.IsStarting:
	case !s.CanRead():
		return "no reads or writes: " + description
	case !s.CanWrite():
		return "no writes: " + description
	}
	return description
}

func (s ShardStatus) joinProblems(problems health.Problems) string {
	if s.IsStarting {
		return "starting, without slots"
	}
	descriptions := s.describeRefusals()
	for _, problem := range problems {
		descriptions = append(descriptions, problem.String())
	}
	if !s.IsServing {
		descriptions = s.explainMissingLease(descriptions)
	}
	return strings.Join(descriptions, "; ")
}

// explainMissingLease adds the cause and the remedy to the problems of the members.
func (s ShardStatus) explainMissingLease(problems []string) []string {
	emptyCount, recoveringCount, obsoleteCount := 0, 0, 0
	var maxLastIndex, maxKnownCommitIndex raft.Index
	for _, member := range s.Members {
		if member.Status == nil {
			continue
		}
		state := &member.Status.Replica
		maxLastIndex, maxKnownCommitIndex = max(maxLastIndex, state.LastIndex), max(maxKnownCommitIndex, state.KnownCommitIndex)
		switch {
		case member.Status.IsLoading() || s.describeExclusion(member.Status) != "":
		case state.IsEmpty:
			emptyCount++
			recoveringCount++
		case state.IsRecovering || state.IsSuperseded || state.IsRollbackSuspected:
			recoveringCount++
		case state.IsLogObsolete:
			obsoleteCount++
		case state.KnownCommitIndex > 0:
			problems = append(problems, fmt.Sprintf("node %d votes only for a log with the committed index %d", member.ID, state.KnownCommitIndex))
		}
	}
	cause := "no node holds a lease"
	switch {
	case emptyCount == len(s.Members):
		return []string{"every node is empty: run leasekv init for a new cluster, or leasekv restore if the shard has lost its data"}
	case 2*recoveringCount >= len(s.Members):
		cause = "too many nodes are empty or recovering to form a majority: see leasekv recover"
	case 2*obsoleteCount > len(s.Members):
		cause = "leasekv restore or recover is in progress, or was interrupted and must be run again"
	case maxLastIndex < maxKnownCommitIndex:
		cause = "no responding node holds the committed entries: wait for a node that does, or see leasekv recover"
	}
	return slices.Insert(problems, 0, cause)
}
