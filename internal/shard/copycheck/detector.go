// Package copycheck exposes a block-level copy or rollback that starts on another machine or after a reboot. Each
// member of a shard keeps the last synced batch of every other in memory, as that member's boot record does.
package copycheck

import (
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// ReportInterval is the time from a true result of BeginReport until the host calls EndInterval.
const ReportInterval = time.Second

// syncedBatch states that a process has synced batch number in a directory. The zero value states nothing.
type syncedBatch struct {
	directoryID storage.DirectoryID
	generation  raft.Generation
	// processNonce is random for each process.
	processNonce, number uint64
	// grantIndex is the last entry that was synced under the grant which that batch names, or 0.
	grantIndex raft.Index
}

func (b syncedBatch) String() string {
	if b.grantIndex == 0 {
		return fmt.Sprintf("batch %d", b.number)
	}
	return fmt.Sprintf("batch %d with the shared log up to index %d", b.number, b.grantIndex)
}

func appendSyncedBatch(buffer []byte, batch syncedBatch) []byte {
	buffer = raft.AppendGeneration(append(buffer, batch.directoryID[:]...), batch.generation)
	return wire.AppendUint(wire.AppendUint(buffer, batch.processNonce), batch.number)
}

func readSyncedBatch(reader *wire.Reader) (batch syncedBatch) {
	copy(batch.directoryID[:], reader.ReadFixed(len(batch.directoryID)))
	batch.generation, batch.processNonce, batch.number = raft.ReadGeneration(reader), reader.ReadUint(), reader.ReadUint()
	return batch
}

// isAfter reports whether b is a later batch than other in the same directory, which has not recovered in between.
func (b syncedBatch) isAfter(other syncedBatch) bool {
	return b.directoryID == other.directoryID && b.generation == other.generation &&
		(b.number > other.number || b.number == other.number && b.grantIndex > other.grantIndex)
}

// provesCopy reports whether a process that started at initial and has reached current lacks b. A clone of its
// memory has its processNonce.
func (b syncedBatch) provesCopy(initial, current syncedBatch) bool {
	return b.isAfter(current) || b.isAfter(initial) && b.processNonce != initial.processNonce
}

// Replica is the part of replica.Replica that a Detector uses.
type Replica interface {
	IsLoaded() bool
	GetGeneration(id raft.NodeID) raft.Generation
	RequireRecovery(cause error)
}

// Detector produces and evaluates the reports of one process.
type Detector struct {
	id    raft.NodeID
	store *storage.Store
	// initial is the end of this node's log at the start of the process.
	initial syncedBatch
	peers   map[raft.NodeID]syncedBatch
	// replayChecks repeat the checks of the reports that arrived before initial.grantIndex was known.
	replayChecks []func()
	// reported is from the start of the last interval.
	reported     syncedBatch
	isInInterval bool
}

// NewDetector must precede the load of store, which may replace the directory ID. processNonce must differ between starts.
func NewDetector(id raft.NodeID, store *storage.Store, processNonce uint64) *Detector {
	initial := syncedBatch{store.GetDirectoryID(), store.GetHardState().Generation, processNonce, store.GetSyncedBatch(), math.MaxInt64}
	d := &Detector{id: id, store: store, initial: initial, peers: map[raft.NodeID]syncedBatch{}}
	store.ObserveReplay(d.finishReplay)
	return d
}

func (d *Detector) getSyncedBatch(replica Replica) syncedBatch {
	if !replica.IsLoaded() {
		return syncedBatch{}
	}
	return syncedBatch{d.store.GetDirectoryID(), replica.GetGeneration(d.id), d.initial.processNonce, d.store.GetSyncedBatch(), d.store.GetSyncedGrantIndex()}
}

// BeginReport reports whether the host must now send EncodeReport to every peer.
// It follows each iteration of the replica, which has then consumed what the machine service has synced.
func (d *Detector) BeginReport(replica Replica) bool {
	if d.isInInterval {
		return false
	}
	current := d.getSyncedBatch(replica)
	d.reported, d.isInInterval = current, current != d.reported
	return d.isInInterval
}

// EndInterval allows the next report.
func (d *Detector) EndInterval() { d.isInInterval = false }

// EncodeReport returns the last synced batches of this node and of peer. A report must precede the Raft messages
// of a new connection, so that an outdated copy answers none as a voter.
func (d *Detector) EncodeReport(replica Replica, peer raft.NodeID) []byte {
	own, known := d.getSyncedBatch(replica), d.peers[peer]
	report := appendSyncedBatch(appendSyncedBatch(nil, own), known)
	if !defect.ReportOmitsSharedLog {
		report = wire.AppendUint(wire.AppendUint(report, own.grantIndex), known.grantIndex)
	}
	return report
}

// ReceiveReport makes replica recover if peer knows a batch or an entry that it lacks.
func (d *Detector) ReceiveReport(replica Replica, peer raft.NodeID, report []byte) error {
	reader := wire.NewReader(report)
	sender, own := readSyncedBatch(&reader), readSyncedBatch(&reader)
	if reader.Len() > 0 {
		sender.grantIndex, own.grantIndex = raft.Index(reader.ReadBounded(math.MaxInt64)), raft.Index(reader.ReadBounded(math.MaxInt64))
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if sender.number != 0 && !d.peers[peer].isAfter(sender) {
		d.peers[peer] = sender
	}
	if d.checkReport(replica, peer, own); !replica.IsLoaded() {
		d.replayChecks = append(d.replayChecks, func() { d.checkReport(replica, peer, own) })
	}
	return nil
}

func (d *Detector) checkReport(replica Replica, peer raft.NodeID, own syncedBatch) {
	if own.provesCopy(d.initial, d.getSyncedBatch(replica)) && own.generation == replica.GetGeneration(d.id) && !defect.BatchReportIgnored {
		replica.RequireRecovery(fmt.Errorf("the data directory is a copy or was rolled back: node %d knows the synced %v, which it lacks", peer, own))
	}
}

func (d *Detector) finishReplay(grantIndex raft.Index) {
	d.initial.grantIndex = grantIndex
	for _, check := range d.replayChecks {
		check()
	}
	d.replayChecks = nil
}
