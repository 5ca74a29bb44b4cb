package node

import (
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

var getVersionOnce = sync.OnceValue(adminapi.GetVersion)

// meter counts protocol events and times log writes, on the event loop. It is the store's WriteObserver.
type meter struct {
	events                  map[raft.EventKind]uint64
	campaigns, electionsWon map[raft.ElectionCause]uint64
	campaignCause           raft.ElectionCause

	conditions conditionMeter
	syncTimes  eventloop.Histogram
	// syncStartTime is zero unless a write is pending.
	syncStartTime time.Time
	syncEndTime   time.Time
}

func newMeter() *meter {
	return &meter{events: map[raft.EventKind]uint64{}, campaigns: map[raft.ElectionCause]uint64{}, electionsWon: map[raft.ElectionCause]uint64{}}
}

func (m *meter) BeginWrite() { m.syncStartTime = time.Now() }

func (m *meter) EndWrite() {
	m.syncEndTime = time.Now()
	m.syncTimes.AddSample(m.syncEndTime.Sub(m.syncStartTime))
	m.conditions.recordDiskLatency(m.syncEndTime.Sub(m.syncStartTime))
	m.syncStartTime = time.Time{}
}

// countPreviousDivergence counts the divergence that ended the previous process, usually before any scrape.
func (m *meter) countPreviousDivergence(recoveryCause string) {
	if strings.Contains(recoveryCause, replica.DivergenceCause) {
		m.events[replica.EventStateDiverged]++
	}
}

func (n *node) countEvent(event raft.Event) {
	m := n.meter
	m.events[event.Kind]++
	switch event.Kind {
	case raft.EventCampaignStarted:
		m.campaignCause = n.replica.GetElectionCause()
		m.campaigns[m.campaignCause]++
	case raft.EventElectionWon:
		m.electionsWon[m.campaignCause]++
	}
}

func (m *meter) getMetrics() adminapi.NodeMetrics {
	metrics := adminapi.NodeMetrics{
		Version: getVersionOnce(), Events: maps.Clone(m.events),
		Campaigns: maps.Clone(m.campaigns), ElectionsWon: maps.Clone(m.electionsWon), SyncTimes: m.syncTimes,
	}
	if !m.syncStartTime.IsZero() {
		metrics.PendingSyncTime = time.Since(m.syncStartTime)
	}
	return metrics
}
