package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestOnlyDelaysAndRestartsAllowTheLongestElectionTimeout(t *testing.T) {
	newSpan := func(start, end int) Span {
		return Span{time.Duration(start) * time.Second, time.Duration(end) * time.Second}
	}
	for name, test := range map[string]struct {
		fault           Fault
		expectedSeconds int
	}{
		"cut":                           {Fault{Span: newSpan(20, 30)}, 1},
		"delay of the leader":           {Fault{Span: newSpan(10, 18), RoundTripDelay: time.Second, Nodes: []raft.NodeID{1}}, 10},
		"delay of a follower":           {Fault{Span: newSpan(10, 18), RoundTripDelay: time.Second, Nodes: []raft.NodeID{2}}, 1},
		"delay of both followers":       {Fault{Span: newSpan(10, 18), RoundTripDelay: time.Second, Nodes: []raft.NodeID{2, 3}}, 10},
		"short delay of the leader":     {Fault{Span: newSpan(10, 18), RoundTripDelay: 100 * time.Millisecond, Nodes: []raft.NodeID{1}}, 2},
		"short delay of both followers": {Fault{Span: newSpan(10, 18), RoundTripDelay: 200 * time.Millisecond, Nodes: []raft.NodeID{2, 3}}, 3},
		"earlier delay":                 {Fault{Span: newSpan(10, 14), RoundTripDelay: time.Second, Nodes: []raft.NodeID{1}}, 1},
		"restart":                       {Fault{Span: newSpan(10, 15), RestartsNodes: true, Nodes: []raft.NodeID{1, 2}}, 10},
		"restart of one node":           {Fault{Span: newSpan(10, 15), RestartsNodes: true, Nodes: []raft.NodeID{1, 7}}, 1},
		"node that stays down":          {Fault{Span: newSpan(20, 23), RestartsNodes: true, Nodes: []raft.NodeID{1, 2}}, 1},
	} {
		test.fault.Shards = []int{0}
		shard := Shard{Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}}, ServingIntervals: []ServingInterval{{Span: newSpan(0, 20), Node: 1}}}
		run := &Run{ElectionTimeout: time.Second, MaxElectionTimeout: 10 * time.Second, HasServingIntervals: true, Shards: []Shard{shard}, Faults: []Fault{test.fault}}
		checker := shardChecker{report: &Report{Run: run}}
		require.Equal(t, time.Duration(test.expectedSeconds)*time.Second, checker.findElectionTimeout(newSpan(20, 25)), name)
	}
}

func TestSlightlyDelayedFollowerExcusesNoSlowFailover(t *testing.T) {
	gap := Span{20 * time.Second, 25 * time.Second}
	shard := Shard{Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}}, ServingIntervals: []ServingInterval{{Span: Span{0, gap.Start}, Node: 1}}}
	run := &Run{ElectionTimeout: time.Second, MaxElectionTimeout: 10 * time.Second, HasServingIntervals: true, Shards: []Shard{shard}, Faults: []Fault{
		{Span: gap, Shards: []int{0}, Nodes: []raft.NodeID{1}},
		{Span: gap, Shards: []int{0}, Nodes: []raft.NodeID{2}, RoundTripDelay: 10 * time.Millisecond},
	}}
	checker := shardChecker{report: &Report{Run: run}}
	require.Equal(t, 1100*time.Millisecond, checker.findElectionTimeout(gap))
}
