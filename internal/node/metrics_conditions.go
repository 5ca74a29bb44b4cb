package node

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// An iteration enters the mean lag with its share of lagPeriod, and at most with maxLagWeight, so that
// one short pause is not reported.
const (
	lagPeriod    = 2 * time.Second
	maxLagWeight = 0.125
)

// conditionMeter measures what the replica cannot, because its clocks may be the faulty part. It has no timer.
type conditionMeter struct {
	meanLoopLag       time.Duration
	lastIterationTime time.Duration
	diskLatencies     [2]time.Duration
}

func (m *conditionMeter) recordDiskLatency(latency time.Duration) {
	m.diskLatencies = [...]time.Duration{latency, m.diskLatencies[0]}
}

// observeIteration runs after the writes of each iteration of the event loop.
func (n *node) observeIteration(endTime, lag time.Duration) {
	n.server.RecordLatencies(lag)
	n.suspendGrantsUnderLag(endTime, lag)
	m := &n.meter.conditions
	weight := min(float64(endTime-m.lastIterationTime)/float64(lagPeriod), maxLagWeight)
	m.meanLoopLag += time.Duration(weight * float64(lag-m.meanLoopLag))
	m.lastIterationTime = endTime
}

func (n *node) getConditions() adminapi.Conditions {
	m := &n.meter.conditions
	conditions := adminapi.Conditions{
		Conditions: n.replica.GetConditions(), DiskLatency: min(m.diskLatencies[0], m.diskLatencies[1]),
		MeanLoopLag: m.meanLoopLag, Locations: map[raft.NodeID]adminapi.Location{}, AwaitsReassignment: n.slotTracker.awaitsReassignment(),
	}
	for _, member := range n.members.view.Load().GetShardNodes(n.self.Shard) {
		conditions.Locations[member.ID] = adminapi.Location{Machine: member.Machine, Zone: member.Zone}
	}
	return conditions
}

func (b adminBackend) ListHotKeys(ctx context.Context) ([]traffic.HotKey, error) {
	recorders, err := fetchResult(ctx, b, func(done func([]*traffic.Recorder, error)) { done(b.node.server.CopyRecorders(), nil) })
	if err != nil {
		return nil, err
	}
	return traffic.ListHotKeys(recorders...), nil
}
