package replica

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// logReadSize is about the size of the entries that one job reads for a follower.
const logReadSize = storage.DefaultSegmentSize

// replaySlowdown is the time to apply a byte of log, in the time to transfer and restore a byte of a snapshot.
const replaySlowdown = 16

// EventStoredLogRead reports that entries were read from the disk for a follower.
const EventStoredLogRead raft.EventKind = "stored-log-read"

// logSender reads the stored log for the followers that need entries which are no longer in memory.
type logSender struct {
	// jobs holds the running reads, oldest first.
	jobs []logJob
	// readableIndex is the log's base at the last failed read. No earlier entry is tried again.
	readableIndex raft.Index
}

type logJob struct {
	peer      raft.NodeID
	startTime clock.Instant
}

// canContinueFrom reports whether the logs on disk and in memory hold every entry after index.
func (r *Replica) canContinueFrom(index raft.Index) bool {
	if index >= r.core.GetLogBase() {
		return true
	}
	_, found := r.options.Store.FindEntries(index, r.core.GetLogBase())
	return found && index >= r.logSender.readableIndex
}

// isSnapshotFaster reports whether a follower whose log ends at index had better skip to the adopted snapshot. Entries
// spare the network and the follower's memory, so a long replay counts only if the shard waits for it.
func (r *Replica) isSnapshotFaster(index raft.Index) bool {
	store, adoptedIndex := r.options.Store, r.snapshots.adoptedIndex
	if index >= adoptedIndex || index == 0 {
		return index < adoptedIndex
	}
	if r.hasCurrentMajority() {
		return false
	}
	reader, found := store.FindEntries(index, adoptedIndex)
	return !found || reader.GetSize()*replaySlowdown > store.GetSnapshotSize()
}

// sendStoredLog continues the catch-up of peer from the stored log. It returns false if peer needs a snapshot.
func (r *Replica) sendStoredLog(peer raft.NodeID) bool {
	sender, store := &r.logSender, r.options.Store
	previousIndex, isDue := r.core.GetStoredLogRequest(peer, r.snapshots.adoptedIndex)
	isForPeer := func(job logJob) bool { return job.peer == peer }
	if !isDue || slices.ContainsFunc(sender.jobs, isForPeer) {
		return true
	}
	if previousIndex < sender.readableIndex {
		return false
	}
	reader, found := store.FindEntries(previousIndex, store.GetStoredCommit())
	if !found || r.isSnapshotFaster(previousIndex) {
		return false
	}
	sender.jobs = append(sender.jobs, logJob{peer, r.now})
	term := r.core.GetTerm()
	var previous raft.Position
	var entries []raft.Entry
	r.options.Executor.Run(func() (err error) {
		previous, entries, err = reader.ReadEntries(logReadSize)
		return err
	}, func(err error) {
		sender.jobs = slices.DeleteFunc(sender.jobs, isForPeer)
		switch {
		case r.hasFailed || term != r.core.GetTerm():
		case err == nil:
			r.core.SupplyStoredEntries(peer, previous, entries)
			r.reportEvent(raft.Event{Kind: EventStoredLogRead, Term: term, Peer: peer})
		case r.canContinueFrom(previousIndex):
			// The segment was not recycled meanwhile, so it is damaged.
			r.options.Logger.Warn("the stored log is unreadable, so a follower gets a snapshot; test this node's disk", "peer", peer, "error", err)
			sender.readableIndex = r.core.GetLogBase()
		}
	})
	return true
}
