package slotlink

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// leaderStub records the last step.
type leaderStub struct {
	Client
	report adminapi.SlotReport
	step   kv.MoveStep
}

func (s *leaderStub) GetSlotReport(context.Context, topology.Node) (adminapi.SlotReport, error) {
	return s.report, nil
}

func (s *leaderStub) ProposeMoveStep(_ context.Context, _ topology.Node, step kv.MoveStep) (adminapi.StepResult, error) {
	s.step = step
	return adminapi.StepResult{SlotReport: s.report}, nil
}

func TestOnlyALeaderOfThePreviousReleaseGetsNoTimestamp(t *testing.T) {
	for acceptsTimestamps, expected := range map[bool]kv.Timestamp{false: 0, true: 7} {
		leader := &leaderStub{report: adminapi.SlotReport{IsLeader: true, AcceptsTimestamps: acceptsTimestamps}}
		link := New(t.Context(), leader, 0, func(int) []topology.Node { return []topology.Node{{ID: 1}} })
		_, err := link.ProposeStep(kv.MoveStep{Kind: kv.StepActivate, Timestamp: 7})
		require.NoError(t, err)
		require.Equal(t, expected, leader.step.Timestamp)
	}
}
