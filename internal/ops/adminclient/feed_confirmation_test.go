package adminclient

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// slotTableTransport confirms the runs of each admin address.
type slotTableTransport map[string][]kv.SlotRun

func (s slotTableTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	report := adminapi.SlotReport{IsConfirmed: true}
	report.Runs = s[request.URL.Host]
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(report)
	return recorder.Result(), err
}

func TestShardsConfirmTheFeedsOnlyIfTheyHoldAllSlots(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 2, ReplicaCount: 1})
	require.NoError(t, err)
	buildRuns := func(lowState, highState kv.SlotState) []kv.SlotRun {
		return []kv.SlotRun{{Range: slot.Range{Last: slot.Count/2 - 1}, State: lowState}, {Range: slot.Range{First: slot.Count / 2, Last: slot.Count - 1}, State: highState}}
	}
	for name, test := range map[string]struct {
		runs        []kv.SlotRun
		lastMoveID  kv.MoveID
		isConfirmed bool
	}{
		"served":                     {buildRuns(kv.SlotAbsent, kv.SlotServed), 9, true},
		"released in a drawn move":   {buildRuns(kv.SlotAbsent, kv.SlotReleased), 9, true},
		"before its first table":     {nil, configuration.AdoptionID, true},
		"disabled by a new epoch":    {buildRuns(kv.SlotAbsent, kv.SlotDisabled), 9, false},
		"restored to before imports": {buildRuns(kv.SlotAbsent, kv.SlotAbsent), 9, false},
	} {
		t.Run(name, func(t *testing.T) {
			client := NewClient(cluster)
			client.document = &configuration.Document{LastMoveID: test.lastMoveID}
			client.pooled.Transport = slotTableTransport{
				cluster.Nodes[0].GetAdminAddress(): buildRuns(kv.SlotServed, kv.SlotAbsent), cluster.Nodes[1].GetAdminAddress(): test.runs,
			}
			err := client.confirmNoLaterMove(t.Context())
			require.Equal(t, test.isConfirmed, err == nil, "actual error: %v", err)
		})
	}
}
