package node

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// minProbeInterval bounds the entries that any number of health queries can add to the log.
	minProbeInterval = time.Second
	// An iteration enters the mean lag with its share of lagPeriod, and at most with maxLagWeight, so that
	// one short pause is not reported.
	lagPeriod    = 2 * time.Second
	maxLagWeight = 0.125
)

// conditionMeter measures what the replica cannot, because its clocks may be the faulty part. It has no timer.
type conditionMeter struct {
	probe             adminapi.WriteProbe
	probeTerm         raft.Term
	probeStartTime    time.Time
	isProbePending    bool
	meanLoopLag       time.Duration
	lastIterationTime time.Duration
}

// observeIteration runs after the writes of each iteration of the event loop.
func (n *node) observeIteration(endTime, lag time.Duration) {
	n.server.RecordLatencies(lag)
	m := &n.meter.conditions
	weight := min(float64(endTime-m.lastIterationTime)/float64(lagPeriod), maxLagWeight)
	m.meanLoopLag += time.Duration(weight * float64(lag-m.meanLoopLag))
	m.lastIterationTime = endTime
	if m.isProbePending {
		m.updateProbe(n.replica.GetLogStatus())
	}
}

func (m *conditionMeter) updateProbe(status raft.Status) {
	switch {
	case status.Role != raft.RoleLeader || status.Term != m.probeTerm:
		m.probe, m.isProbePending, m.probeStartTime = adminapi.WriteProbe{}, false, time.Time{}
	case m.isProbePending && status.AppliedIndex >= m.probe.Index:
		m.probe.Delay, m.isProbePending = time.Since(m.probeStartTime), false
	}
}

// startWriteProbe times one entry, because heartbeats prove nothing about disks (journal/health.md).
func (n *node) startWriteProbe() {
	m, status := &n.meter.conditions, n.replica.GetLogStatus()
	if m.updateProbe(status); m.isProbePending || time.Since(m.probeStartTime) < minProbeInterval {
		return
	}
	if index := n.replica.ProposeProbe(); index != 0 {
		m.probe.Index, m.probeTerm, m.probeStartTime, m.isProbePending = index, status.Term, time.Now(), true
	}
}

func (n *node) getConditions() adminapi.Conditions {
	m := &n.meter.conditions
	m.updateProbe(n.replica.GetLogStatus())
	conditions := adminapi.Conditions{Conditions: n.replica.GetConditions(), WriteProbe: m.probe, MeanLoopLag: m.meanLoopLag}
	if m.isProbePending {
		conditions.WriteProbe.Delay = max(m.probe.Delay, time.Since(m.probeStartTime))
	}
	conditions.MemberMachines = map[raft.NodeID]string{}
	for _, member := range n.members.view.Load().GetShardNodes(n.self.Shard) {
		conditions.MemberMachines[member.ID] = member.Machine
	}
	return conditions
}
