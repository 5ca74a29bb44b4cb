package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// sharedTerm is the term of every entry of a shared log.
	sharedTerm = 1
	// compactionSegmentCount is the growth of a shared log, in segments, between two compactions.
	compactionSegmentCount = 8
	// sharedSegmentSize is the default. A restarted node reads at least two segments.
	sharedSegmentSize = 4 << 20
)

// ErrSharedLogInUse means that a shared log has admitted another process of the same shard.
var ErrSharedLogInUse = errors.New("a shared log holds only one replica of a shard")

// SharedLog makes the writes of a machine's nodes durable with one sync (journal/shared-log.md). It is a Store
// whose entries are records, and whose snapshot holds the old records that are not obsolete: those of nodes that
// are down or paused. Its methods run on the event loop.
type SharedLog struct {
	store *Store
	nodes map[raft.NodeID]*sharedNode
	// queued holds the records of the next write, and write is the one in flight.
	queued    []raft.Entry
	write     raft.Write
	lastIndex raft.Index
	// done is nil unless a write is in flight. onWritten is finishWrite, allocated once.
	done      func(error)
	onWritten func(error)
	err       error

	// compactionIndex is the end of the next snapshot. It was the end of the log at the previous compaction,
	// so running nodes have had time for a checkpoint.
	compactionIndex raft.Index
	isCompacting    bool
	// snapshot, if not nil, is committed and waits for the next write.
	snapshot *raft.SnapshotMetadata
}

type sharedNode struct {
	isAdmitted bool
	// records are the synced records with the node's newest nonce.
	records []raft.Entry
	nonce   uint64
	// position is that of the last record that this process has synced.
	position SharedPosition
}

func (n *sharedNode) isRelying() bool {
	return len(n.records) > 0 && !isReleaseRecord(n.records[0].Data)
}

func getSharedIdentity(clusterID string) Identity {
	return Identity{ClusterID: clusterID, Node: raft.None}
}

func newSharedEntry(index raft.Index, record []byte) raft.Entry {
	return raft.Entry{Index: index, Term: sharedTerm, Type: raft.EntryCommands, Data: bytes.Clone(record)}
}

// OpenSharedLog opens or creates the log of options.Identity.ClusterID. It blocks. A log that is damaged
// or copied gets a new ID, which puts the nodes that rely on the old one into recovery.
func OpenSharedLog(options Options) (*SharedLog, error) {
	options.Identity = getSharedIdentity(options.Identity.ClusterID)
	options.SegmentSize = cmp.Or(options.SegmentSize, sharedSegmentSize)
	store, err := Open(options)
	if err != nil {
		return nil, err
	}
	l := &SharedLog{store: store, nodes: map[raft.NodeID]*sharedNode{}}
	l.onWritten, store.log.minSegmentSize = l.finishWrite, options.SegmentSize
	if err := l.loadRecords(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return l, nil
}

func (l *SharedLog) loadRecords() error {
	var retained []raft.Entry
	var damage error
	contents, err := l.store.LoadContents(func(chunk []byte) error {
		entry, err := decodeSharedChunk(chunk)
		retained, damage = append(retained, entry), cmp.Or(damage, err)
		return nil
	})
	if err != nil {
		return err
	}
	if contents.Snapshot.Index == 0 {
		retained, damage = nil, nil
	}
	if damage = cmp.Or(damage, l.retainRecords(retained), l.retainRecords(contents.Entries)); damage != nil {
		// The next start finds an empty log with a new ID.
		return errors.Join(damage, l.store.InvalidateFrom(1, damage.Error()))
	}
	l.lastIndex, l.compactionIndex = contents.getLastIndex(), contents.getLastIndex()
	return nil
}

func (l *SharedLog) getNode(id raft.NodeID) *sharedNode {
	node := l.nodes[id]
	if node == nil {
		node = &sharedNode{}
		l.nodes[id] = node
	}
	return node
}

// retainRecords returns an error for a record that was damaged in memory.
func (l *SharedLog) retainRecords(entries []raft.Entry) error {
	for _, entry := range entries {
		header, fields := readSharedHeader(entry.Data)
		if fields.Err() != nil {
			return fmt.Errorf("record %d: %w", entry.Index, fields.Err())
		}
		node := l.getNode(header.node)
		if header.nonce != node.nonce {
			clear(node.records)
			node.records, node.nonce = node.records[:0], header.nonce
		}
		node.records, node.position = append(node.records, entry), SharedPosition{entry.Index, l.store.log.getActive().sequence}
	}
	return nil
}

// GetID returns the ID for a SharedLogReference.
func (l *SharedLog) GetID() DirectoryID { return l.store.GetDirectoryID() }

// GetRepairCause returns, until the first write, why the log lost its previous ID, or "".
func (l *SharedLog) GetRepairCause() string {
	if cause := l.store.GetRecoveryCause(); cause != errEmpty.Error() {
		return cause
	}
	return ""
}

// CheckDirectory returns an error if a restarted node would take the log for lost or copied, as after mv or
// chmod -R. It blocks, and may run off the event loop.
func (l *SharedLog) CheckDirectory() (err error) {
	reader := &Store{options: l.store.options}
	if reader.directory, err = reader.options.FS.OpenDirectory(reader.options.Directory); err != nil {
		return err
	}
	defer reader.directory.Close()
	// The segments are omitted, because they may be recycled meanwhile.
	return reader.checkStamps(&manifest{stampChangeTime: l.store.manifest.Load().stampChangeTime})
}

// AdmitNode lets node add records until RemoveNode. It returns ErrSharedLogInUse if node is admitted, or if
// another of its shard's members is admitted or still relies on its records: one lost log would lose two replicas.
func (l *SharedLog) AdmitNode(node raft.NodeID, members []raft.NodeID) error {
	for _, id := range append([]raft.NodeID{node}, members...) {
		if other := l.nodes[id]; other != nil && (other.isAdmitted || id != node && other.isRelying()) {
			return fmt.Errorf("%w: node %d uses it", ErrSharedLogInUse, id)
		}
	}
	l.getNode(node).isAdmitted = true
	return nil
}

// RemoveNode ends the effect of AdmitNode. The node's records stay.
func (l *SharedLog) RemoveNode(node raft.NodeID) { l.getNode(node).isAdmitted = false }

// AddRecord copies a record of an admitted node into the next write.
func (l *SharedLog) AddRecord(node raft.NodeID, record []byte) error {
	entry := newSharedEntry(l.lastIndex+1, record)
	header, fields := readSharedHeader(entry.Data)
	if header.node != node {
		fields.Fail("record is from node %d, expected node %d", header.node, node)
	}
	if fields.Err() == nil {
		l.queued, l.lastIndex = append(l.queued, entry), entry.Index
	}
	return fields.Err()
}

// CountQueuedRecords returns the number of records that wait for WriteRecords.
func (l *SharedLog) CountQueuedRecords() int { return len(l.queued) }

// IsWriting reports whether a WriteRecords is in flight.
func (l *SharedLog) IsWriting() bool { return l.done != nil }

// WriteRecords makes the queued records durable, and then calls done. There must be at least one, and
// no write in flight. An error is final.
func (l *SharedLog) WriteRecords(done func(error)) {
	clear(l.write.Entries)
	l.write, l.queued = raft.Write{Entries: l.queued, Snapshot: l.snapshot}, l.write.Entries[:0]
	l.done, l.snapshot = done, nil
	l.store.AppendWrite(&l.write, l.onWritten)
	if defect.SharedAckBeforeSync {
		for _, entry := range l.write.Entries {
			header, _ := readSharedHeader(entry.Data)
			l.getNode(header.node).position.Index = entry.Index
		}
		done(nil)
	}
}

// GetPosition returns the position of the last durable record of node.
func (l *SharedLog) GetPosition(node raft.NodeID) SharedPosition { return l.getNode(node).position }

func (l *SharedLog) finishWrite(err error) {
	done := l.done
	if l.done, l.err = nil, cmp.Or(l.err, err, l.retainRecords(l.write.Entries)); l.err == nil {
		l.advanceCompaction(l.store.log.lastIndex)
	}
	done(l.err)
}

// advanceCompaction waits until the log has grown by the last snapshot's size too, so that the records of
// absent nodes at most double the bytes written.
func (l *SharedLog) advanceCompaction(syncedIndex raft.Index) {
	store := l.store
	switch {
	case l.write.Snapshot != nil || l.compactionIndex <= store.log.snapshot.Index:
		l.isCompacting, l.compactionIndex = false, syncedIndex
	case !l.isCompacting && store.GetLogSize() >= max(compactionSegmentCount*store.options.SegmentSize, store.GetSnapshotSize()):
		l.isCompacting = true
		metadata := raft.SnapshotMetadata{Position: raft.Position{Index: l.compactionIndex, Term: sharedTerm}}
		retained := l.listRetainedRecords(metadata.Index)
		store.options.Executor.Run(func() error { return l.writeSnapshot(metadata, retained) }, func(err error) {
			if l.err = cmp.Or(l.err, err); l.err == nil {
				l.snapshot = &metadata
			}
		})
	}
}

// listRetainedRecords returns the records up to lastIndex that are not obsolete, by node and index.
func (l *SharedLog) listRetainedRecords(lastIndex raft.Index) (retained []raft.Entry) {
	for _, id := range slices.Sorted(maps.Keys(l.nodes)) {
		for _, entry := range l.nodes[id].records {
			if entry.Index <= lastIndex && !defect.SharedRecordsDropped {
				retained = append(retained, entry)
			}
		}
	}
	return retained
}

func (l *SharedLog) writeSnapshot(metadata raft.SnapshotMetadata, retained []raft.Entry) error {
	writer, err := l.store.CreateSnapshot(metadata)
	if err != nil {
		return err
	}
	defer writer.AbortSnapshot()
	var chunk []byte
	for index := range retained {
		chunk = appendSharedChunk(chunk[:0], &retained[index])
		if err := writer.WriteChunk(chunk); err != nil {
			return err
		}
	}
	return writer.CommitSnapshot()
}

// Close seals and closes the log, as Store.SealDirectory and Store.Close do.
func (l *SharedLog) Close() error { return errors.Join(l.store.SealDirectory(), l.store.Close()) }
