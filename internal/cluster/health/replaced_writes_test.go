package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestReplacedWritesAreDismissedOnlyByAWitnessInEveryMajority(t *testing.T) {
	first := raft.Position{Term: 2, Index: 100}
	newVoter := func(start raft.Position) *adminapi.NodeStatus {
		status := &adminapi.NodeStatus{}
		status.Conditions.Observation = raft.Observation{Start: start, VoterCount: 5, CommitTerm: 3}
		return status
	}
	for name, test := range map[string]struct {
		changeWitness func(*adminapi.NodeStatus)
		expected      bool
	}{
		"three witnesses":           {func(*adminapi.NodeStatus) {}, false},
		"restart in the same term":  {func(s *adminapi.NodeStatus) { s.Conditions.Observation.Start = first }, true},
		"restart in a later term":   {func(s *adminapi.NodeStatus) { s.Conditions.Observation.Start = raft.Position{Term: 3, Index: 90} }, true},
		"release without the field": {func(s *adminapi.NodeStatus) { s.Conditions.Observation = raft.Observation{} }, true},
		"other members":             {func(s *adminapi.NodeStatus) { s.Conditions.Observation.VoterCount = 7 }, true},
		"other history":             {func(s *adminapi.NodeStatus) { s.Conditions.Observation.CommitTerm = 4 }, true},
		"conflict":                  {func(s *adminapi.NodeStatus) { s.Replica.HasConflict = true }, true},
	} {
		holder, early := newVoter(raft.Position{Term: 3, Index: 200}), raft.Position{Term: 2, Index: 99}
		voters := []*adminapi.NodeStatus{holder, nil, newVoter(early), newVoter(early), newVoter(early)}
		test.changeWitness(voters[4])
		require.Equal(t, test.expected, MayHaveBeenAcknowledged(first, holder, voters), name)
	}
}
