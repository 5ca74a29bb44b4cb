package node

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// batchReportInterval is the least time between two reports of new batches.
const batchReportInterval = time.Second

// syncedBatch states that a process has synced batch number in a directory. The zero value states nothing.
type syncedBatch struct {
	directoryID storage.DirectoryID
	generation  raft.Generation
	// incarnation is random for each process.
	incarnation, number uint64
}

func appendSyncedBatch(buffer []byte, batch syncedBatch) []byte {
	buffer = raft.AppendGeneration(append(buffer, batch.directoryID[:]...), batch.generation)
	return wire.AppendUint(wire.AppendUint(buffer, batch.incarnation), batch.number)
}

func readSyncedBatch(reader *wire.Reader) (batch syncedBatch) {
	copy(batch.directoryID[:], reader.ReadFixed(len(batch.directoryID)))
	batch.generation, batch.incarnation, batch.number = raft.ReadGeneration(reader), reader.ReadUint(), reader.ReadUint()
	return batch
}

// isAfter reports whether b is a later batch than other in the same directory, which has not recovered in between.
func (b syncedBatch) isAfter(other syncedBatch) bool {
	return b.directoryID == other.directoryID && b.generation == other.generation && b.number > other.number
}

// provesCopy reports whether a process that started at initial and has reached current lacks b. A clone of its
// memory has its incarnation.
func (b syncedBatch) provesCopy(initial, current syncedBatch) bool {
	return b.isAfter(current) || b.isAfter(initial) && b.incarnation != initial.incarnation
}

// batchWitness keeps the last synced batch of each member of the shard in memory, as that member's boot record does.
// It exposes a block-level copy or rollback that starts on another machine or after a reboot.
type batchWitness struct {
	node *node
	// initial is the end of this node's log at the start of the process.
	initial        syncedBatch
	reportedNumber uint64
	peers          map[raft.NodeID]syncedBatch
	// isReportDelayed is true for batchReportInterval after a report.
	isReportDelayed bool
	delayTimer      *eventloop.Timer
}

// newBatchWitness must precede the load of the store, which may replace the directory ID.
func newBatchWitness(n *node) *batchWitness {
	w := &batchWitness{node: n, peers: map[raft.NodeID]syncedBatch{}}
	w.initial = syncedBatch{n.store.GetDirectoryID(), n.store.GetHardState().Generation, rand.Uint64(), n.store.GetSyncedBatch()}
	w.delayTimer = n.loop.NewTimer(func() {
		w.isReportDelayed = false
		w.reportNewBatches()
	})
	return w
}

// reportNewBatches runs in every iteration of the loop.
func (w *batchWitness) reportNewBatches() {
	n := w.node
	if w.isReportDelayed || !n.replica.IsLoaded() || n.store.GetSyncedBatch() == w.reportedNumber {
		return
	}
	w.reportedNumber = n.store.GetSyncedBatch()
	for id := range n.network.connectionTimes {
		w.sendReport(id)
	}
	w.isReportDelayed = true
	w.delayTimer.Reset(batchReportInterval)
}

func (w *batchWitness) getSyncedBatch() syncedBatch {
	n := w.node
	if !n.replica.IsLoaded() {
		return syncedBatch{}
	}
	return syncedBatch{n.store.GetDirectoryID(), n.replica.GetGeneration(n.self.ID), w.initial.incarnation, n.store.GetSyncedBatch()}
}

// sendReport must precede the Raft messages of a new connection, so that an outdated copy answers none as a voter.
func (w *batchWitness) sendReport(id raft.NodeID) {
	n := w.node
	if peer, found := n.members.view.Load().FindNode(id); found && peer.Shard == n.self.Shard {
		n.network.sendFrame(id, transport.ChannelBatches, appendSyncedBatch(appendSyncedBatch(nil, w.getSyncedBatch()), w.peers[id]))
	}
}

func (w *batchWitness) receiveReport(id raft.NodeID, payload []byte) error {
	n, reader := w.node, wire.NewReader(payload)
	sender, own := readSyncedBatch(&reader), readSyncedBatch(&reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	if sender.number != 0 && !w.peers[id].isAfter(sender) {
		w.peers[id] = sender
	}
	if own.provesCopy(w.initial, w.getSyncedBatch()) && own.generation == n.replica.GetGeneration(n.self.ID) {
		n.replica.RequireRecovery(fmt.Errorf("the data directory is a copy or was rolled back: node %d knows the synced batch %d, which it lacks", id, own.number))
	}
	return nil
}
