package node

import (
	"maps"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

var getVersionOnce = sync.OnceValue(adminapi.GetVersion)

// meter counts protocol events and times log writes, on the event loop. It is the store's executor.
type meter struct {
	storage.Executor
	events                  map[raft.EventKind]uint64
	campaigns, electionsWon map[raft.ElectionCause]uint64
	campaignCause           raft.ElectionCause

	syncTimes     eventloop.Histogram
	syncStartTime time.Time
	// pendingDone is nil unless a write is in flight. onWritten is finishWrite, bound once.
	pendingDone, onWritten func(error)
}

func newMeter(executor storage.Executor) *meter {
	m := &meter{
		Executor: executor, events: map[raft.EventKind]uint64{},
		campaigns: map[raft.ElectionCause]uint64{}, electionsWon: map[raft.ElectionCause]uint64{},
	}
	m.onWritten = m.finishWrite
	return m
}

// WriteDurably relies on the store having at most one log write in flight.
func (m *meter) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	if m.pendingDone != nil {
		panic("WriteDurably was called while the previous log write was in flight")
	}
	m.syncStartTime, m.pendingDone = time.Now(), done
	m.Executor.WriteDurably(file, data, offset, m.onWritten)
}

func (m *meter) finishWrite(err error) {
	m.syncTimes.AddSample(time.Since(m.syncStartTime))
	done := m.pendingDone
	m.pendingDone = nil
	done(err)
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
	if m.pendingDone != nil {
		metrics.PendingSyncTime = time.Since(m.syncStartTime)
	}
	return metrics
}
