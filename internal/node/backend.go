package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

var instanceID = rand.Text()

// adminBackend implements adminserver.Backend. It runs on the admin server's goroutines, and reaches the
// node through the event loop.
type adminBackend struct{ node *node }

func (b adminBackend) GetStatus(ctx context.Context) (adminapi.NodeStatus, error) {
	n := b.node
	status := adminapi.NodeStatus{InstanceID: instanceID, Identity: n.identity.getStatus(), Configuration: n.documents.getStatus(n.documents.getHeld())}
	var counterSets map[string]any
	if err := n.loop.Call(ctx, func() {
		status.Replica, status.Loop, status.Metrics = n.replica.GetStatus(), n.loop.GetStats(), n.meter.getMetrics()
		status.IsStopping, status.IsDiskStalled = n.stopper != nil, n.diskMonitor.isStalled(time.Now())
		status.Conditions, status.Metrics.Latencies = n.getConditions(), n.server.GetLatencies()
		status.LeaderAge = n.server.GetLeaderAge()
		status.Counters = map[string]uint64{"peer_invalid_frames": n.network.invalidFrameCount, "memory_limit_bytes": uint64(n.members.view.Load().MemoryLimit)}
		counterSets = map[string]any{"": n.server.GetTotalCounters(), "peer_": n.network.transport.GetCounters(), "hint_": n.network.gossip.GetCounters()}
	}); err != nil {
		return adminapi.NodeStatus{}, err
	}
	for prefix, counterSet := range counterSets {
		if err := addCounters(status.Counters, prefix, counterSet); err != nil {
			return adminapi.NodeStatus{}, fmt.Errorf("convert %T: %w", counterSet, err)
		}
	}
	return status, nil
}

// addCounters adds the fields of the struct counterSet to counters, under their JSON names.
func addCounters(counters map[string]uint64, prefix string, counterSet any) error {
	data, err := json.Marshal(counterSet)
	if err != nil {
		return err
	}
	var values map[string]uint64
	if err := json.Unmarshal(data, &values); err != nil {
		return err
	}
	for name, value := range values {
		counters[prefix+name] = value
	}
	return nil
}

func (b adminBackend) PrepareInit(ctx context.Context, ids []storage.DirectoryID) error {
	return b.runOperation(ctx, func(done func(error)) { b.node.replica.PrepareInit(ids, done) })
}

func (b adminBackend) TransferLeadership(ctx context.Context, target raft.NodeID) error {
	return b.runOperation(ctx, func(done func(error)) { done(b.node.replica.TransferLeadership(target)) })
}

func (b adminBackend) GetFaults(ctx context.Context) (faultapi.Status, error) {
	return fetchResult(ctx, b, func(done func(faultapi.Status, error)) { done(b.node.faults.GetStatus(), nil) })
}

func (b adminBackend) SetFaults(ctx context.Context, settings faultapi.Settings) error {
	err := b.node.faults.SetSettings(ctx, settings)
	if err == nil {
		b.node.reportFaults(settings)
	}
	return err
}

// fetchResult calls start on the loop, and waits for the result that it passes to done.
func fetchResult[Result any](ctx context.Context, b adminBackend, start func(done func(Result, error))) (zero Result, err error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	if err := b.node.loop.Call(ctx, func() { start(func(result Result, err error) { outcomes <- outcome{result, err} }) }); err != nil {
		return zero, err
	}
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// runOperation is fetchResult for an operation whose only result is an error.
func (b adminBackend) runOperation(ctx context.Context, start func(done func(error))) error {
	_, err := fetchResult(ctx, b, func(done func(struct{}, error)) { start(func(err error) { done(struct{}{}, err) }) })
	return err
}
