package movehost

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/slotlink"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var testPlan = mover.Plan{ID: 2, Slots: slot.Set{{}}, TargetShard: 1}

// laggingNode has an empty state, although the leader of its shard has begun testPlan.
type laggingNode struct{ Node }

func (laggingNode) GetView() *topology.Cluster {
	return &topology.Cluster{ShardCount: 2, Nodes: []topology.Node{{ID: 1}, {ID: 2, Shard: 1}}, Timing: raft.NewDefaultTiming()}
}

func (laggingNode) DecodeDocument() (*configuration.Document, error) {
	return &configuration.Document{Plans: []configuration.Plan{{Kind: configuration.KindSlots, Moves: []configuration.Move{{Plan: testPlan}}}}}, nil
}

func (laggingNode) UseState(_ context.Context, use func(*kv.State) error) error {
	return use(kv.NewState())
}

type leaderClient struct{ slotlink.Client }

func (leaderClient) CloseIdleConnections() {}

func (leaderClient) GetSlotReport(_ context.Context, node topology.Node) (adminapi.SlotReport, error) {
	report := adminapi.SlotReport{IsLeader: true}
	if report.Runs = []kv.SlotRun{{Range: slot.Range{Last: slot.Count - 1}}}; node.Shard == 0 {
		report.Runs[0].State, report.HighestID = kv.SlotServed, testPlan.ID
		report.Move = kv.Move{ID: testPlan.ID, Phase: kv.PhaseExporting, Slots: testPlan.Slots}
	}
	return report, nil
}

func TestLaggingHostLeavesTheMoveToAnotherNode(t *testing.T) {
	host := New(topology.Node{ID: 1}, laggingNode{}, func(*topology.Cluster, string) slotlink.Client { return leaderClient{} }, slog.New(slog.DiscardHandler))
	defer host.Close()
	host.lagTimeout = 0
	var err error
	for err == nil {
		_, err = host.RunMove(t.Context(), adminapi.MoveRequest{ID: testPlan.ID})
	}
	require.ErrorIs(t, err, errLagging)
}
