package gateway

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// maxMappedTableCount tables take 80 TiB of the process's 128 TiB of addresses.
const maxMappedTableCount = 300

var mappedTableCount atomic.Int64

// tableMapping is the key table that a leader of this machine has offered. All workers share it.
type tableMapping struct {
	offer    *sharedread.Offer
	shard    int
	identity routing.Identity
	// usage points into usageSegment.
	segment, usageSegment *shm.Segment
	usage                 *traffic.SharedReads
	// record is nil unless the node accepts faults.
	record *fault.ServingRecord
	// mutex guards usage.Recorder and record.
	mutex sync.Mutex
	// workerCount workers may still use the mappings.
	workerCount atomic.Int64
}

// localTable is one worker's access to a tableMapping.
type localTable struct {
	*tableMapping
	reader *sharedread.Reader
	// isVerified is true while the gateway would accept a connection to the node.
	isVerified, isRemoved bool
	// unreportedCount answered reads are missing from usage.
	unreportedCount uint64
	// isUsed is true in localReads.usedTables. immediateCount of its reads in this iteration were not held.
	isUsed         bool
	immediateCount int
	lastCheckTime  clock.Instant
}

func (m *tableMapping) recordLatency(kind traffic.Kind, latency time.Duration, requestCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usage.Recorder.RecordLatency(kind, latency, requestCount)
}

func (b *backend) verifyLocalTables() {
	for shard, table := range b.local.tablesByShard {
		if table.reader.IsClosed() { // A former leader has replaced its state.
			b.local.removeTable(table)
		}
		table.isVerified = b.tracker != nil && b.verifyIdentity(table.identity, shard) == nil
	}
	b.local.queue.ProbeClock()
}

// tableReceiver implements servicelink.Handler. It passes the offers of one node to the workers.
type tableReceiver struct {
	gateway *gateway
	owner   *shm.OwnerView
	// current is nil, or has an entry for each worker.
	current map[*worker]*localTable
}

func (g *gateway) acceptTables(conn *servicelink.Conn) servicelink.Handler {
	return &tableReceiver{gateway: g, owner: conn.Owner}
}

func (t *tableReceiver) HandleMessage(message servicelink.Message) error {
	if message.Kind != sharedread.OfferKind {
		return nil
	}
	t.removeTable()
	if mappedTableCount.Load() >= maxMappedTableCount {
		t.gateway.options.Logger.Warn("reads of a leader go to its node, because too many key tables are mapped", "limit", maxMappedTableCount)
		return nil
	}
	mappedTableCount.Add(1)
	mapping, tables := new(tableMapping), map[*worker]*localTable{}
	err := mapping.mapOffer(message)
	for _, w := range t.gateway.workers {
		if tables[w] = (&localTable{tableMapping: mapping}); err == nil {
			tables[w].reader, err = sharedread.NewReader(mapping.offer, mapping.segment.Data, t.owner.IsAlive, &t.gateway.commits)
		}
	}
	if err != nil {
		mapping.closeMappings()
		return err
	}
	t.current = tables
	mapping.workerCount.Store(int64(len(tables)))
	t.gateway.postToWorkers(func(w *worker) {
		w.backend.local.addTable(tables[w])
		w.backend.verifyLocalTables()
	})
	return nil
}

// mapOffer takes the files of the table, of its usage and, optionally, of its serving record.
func (m *tableMapping) mapOffer(message servicelink.Message) (err error) {
	if len(message.Files) < 2 {
		return fmt.Errorf("the offer of a key table has %d files, expected 2 or 3", len(message.Files))
	}
	if m.offer, err = sharedread.DecodeOffer(message.Payload); err != nil {
		return err
	}
	var errs [5]error
	m.identity, errs[0] = routing.ParseIdentity(resp.Reply{Kind: resp.KindBulk, Bytes: []byte(m.offer.Info)})
	m.shard, errs[1] = strconv.Atoi(nodeInfo(m.offer.Info).getField("shard"))
	m.segment, errs[2] = shm.MapSegment(message.Files[0], false)
	if m.usageSegment, errs[3] = shm.MapSegment(message.Files[1], true); len(message.Files) > 2 {
		m.record, errs[4] = fault.MapServingRecord(message.Files[2])
	}
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if size := len(m.usageSegment.Data); size != traffic.SharedReadsSize {
		return fmt.Errorf("the usage segment of a key table has %d bytes, expected %d", size, traffic.SharedReadsSize)
	}
	m.usage = traffic.MapSharedReads(m.usageSegment.Data)
	return nil
}

func (m *tableMapping) closeMappings() {
	mappedTableCount.Add(-1)
	for _, segment := range []*shm.Segment{m.segment, m.usageSegment} {
		if segment != nil {
			segment.Close()
		}
	}
	if m.record != nil {
		_ = m.record.Close() // It fails only for an invalid mapping.
	}
}

func (t *tableReceiver) HandleClose() { t.removeTable() }

func (t *tableReceiver) removeTable() {
	tables := t.current
	if t.current = nil; tables == nil {
		return
	}
	t.gateway.postToWorkers(func(w *worker) { w.backend.local.removeTable(tables[w]) })
}
