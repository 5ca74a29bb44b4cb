package adminclient

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// busyGroupTransport is a configuration group that refuses its first refusalCount requests, and answers the others after delay.
// Requests for anything else fail.
type busyGroupTransport struct {
	group                        *topology.Cluster
	refusalCount                 int64
	delay                        time.Duration
	requestCount, slotQueryCount atomic.Int64
}

func (b *busyGroupTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == adminapi.SlotsPath {
		b.slotQueryCount.Add(1)
	}
	if request.URL.Path != adminapi.ConfigurationPath || !request.URL.Query().Has("confirm") {
		return nil, errors.New("connection refused")
	}
	recorder := httptest.NewRecorder()
	var body any = adminapi.ConfigurationResponse{IsLeader: true, Incarnation: &b.group.Incarnation}
	if b.requestCount.Add(1) <= b.refusalCount {
		recorder.WriteHeader(http.StatusServiceUnavailable)
		body = adminapi.ErrorResponse{Error: "this port has reached its limit of 64 connections"}
	} else {
		time.Sleep(b.delay)
	}
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

func TestBusyGroupConfirmsTheFeedsWithoutAQueryOfEveryNode(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount         int
		refusalCount       int64
		delay              time.Duration
		expectedQueryCount int64
	}{
		"connection limit":              {shardCount: 2, refusalCount: 2},
		"slow group of a large cluster": {shardCount: 90, delay: 2 * hedgeDelay},
		"slow group of a small cluster": {shardCount: 2, delay: 2 * hedgeDelay, expectedQueryCount: 2},
		"slower than maxHedgeDelay":     {shardCount: 90, delay: maxHedgeDelay + time.Millisecond, expectedQueryCount: 90},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: test.shardCount, ReplicaCount: 1})
				require.NoError(t, err)
				document, err := configuration.NewDocument(cluster, "")
				require.NoError(t, err)
				document.LastMoveID = 9
				transport := &busyGroupTransport{group: document.BuildGroup(cluster), refusalCount: test.refusalCount, delay: test.delay}
				client := NewClient(cluster)
				client.pooled.Transport = transport
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err = client.ConfirmFeeds(ctx, cluster, document)
				require.NoError(t, err)
				require.Equal(t, test.expectedQueryCount, transport.slotQueryCount.Load())
			})
		})
	}
}
