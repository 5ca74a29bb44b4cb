package replica

import (
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// maxThresholdFactor bounds snapshotter.thresholdFactor, which is at least 1.
	maxThresholdFactor = 1.5
	// A snapshot has fixed costs, so within minSnapshotInterval of the previous one the least log
	// size is frequentSnapshotFactor times Options.SnapshotLogSize.
	minSnapshotInterval    = time.Second
	frequentSnapshotFactor = 16

	// A snapshot that nothing waits for writes snapshotPaceFactor bytes for each byte of log, and
	// minSnapshotRate bytes a second besides. So it takes a bounded share of a disk that many nodes
	// use, and the log grows by a bounded fraction meanwhile (journal/snapshot-pacing.md).
	snapshotPaceFactor = 4
	minSnapshotRate    = 256 << 10
	// retainedSizeDivisor gives, from the size of the state, the obsolete data that a paced snapshot may retain.
	retainedSizeDivisor = 16
)

// snapshotter takes this node's own snapshots.
type snapshotter struct {
	// adoptedIndex is the snapshot that the stored log is based on; newestIndex is ahead of it
	// while an adoption is being written.
	adoptedIndex, newestIndex raft.Index
	// thresholdFactor is drawn for each snapshot, so that nodes take theirs at different times.
	thresholdFactor float64
	adoptionTime    clock.Instant
	// isRequested is true if a follower or a backup needs a newer snapshot than the adopted one.
	isRequested bool
	current     *snapshotTask
}

type snapshotTask struct {
	job
	metadata raft.SnapshotMetadata
	source   *kv.Snapshot
	chunk    []byte
	verifier kv.SnapshotVerifier
	file     snapshotFile
	// onDurable runs once the file is complete.
	onDurable func()

	// isPaced is false if something waits for the snapshot. The pace counts from startTime and
	// startLogSize.
	isPaced                   bool
	startTime                 clock.Instant
	startLogSize, writtenSize int64
}

// snapshotFile writes a snapshot chunk by chunk. Its methods block.
type snapshotFile struct {
	writer *storage.SnapshotWriter
}

func (f *snapshotFile) writeChunk(store *storage.Store, metadata raft.SnapshotMetadata, chunk []byte, isLast bool) (err error) {
	if f.writer == nil {
		if f.writer, err = store.CreateSnapshot(metadata); err != nil {
			return err
		}
	}
	if len(chunk) > 0 {
		err = f.writer.WriteChunk(chunk)
	}
	if err != nil || !isLast {
		return err
	}
	return f.writer.CommitSnapshot()
}

func (f *snapshotFile) abortFile() {
	if f.writer != nil {
		f.writer.AbortSnapshot()
	}
}

func (s *snapshotter) completeAdoption(index raft.Index, now clock.Instant, random *rand.Rand) {
	s.adoptedIndex, s.newestIndex, s.adoptionTime = index, max(s.newestIndex, index), now
	s.thresholdFactor, s.isRequested = 1+random.Float64()*(maxThresholdFactor-1), false
}

// getReplaySize returns the size of the stored log, plus the weight of the values that its commands copy.
func (r *Replica) getReplaySize() int64 {
	return r.options.Store.GetLogSize() + int64(kv.WeighCopy(r.state.GetCopiedSize()))
}

// isSnapshotDue waits until the log is as large as the last snapshot, so that snapshots at most
// double the bytes written, whatever the size of the data.
func (r *Replica) isSnapshotDue() bool {
	state, store := &r.snapshots, r.options.Store
	if state.newestIndex != state.adoptedIndex || r.core.GetStatus().AppliedIndex <= state.adoptedIndex || r.receiver.current != nil {
		return false
	}
	minLogSize := r.options.SnapshotLogSize
	if r.now.Sub(state.adoptionTime) < minSnapshotInterval {
		minLogSize *= frequentSnapshotFactor
	}
	threshold := float64(max(minLogSize, store.GetSnapshotSize())) * state.thresholdFactor
	return state.isRequested || float64(r.getReplaySize()) >= threshold
}

// beginSnapshot starts a snapshot of the current state. None may be in progress.
func (r *Replica) beginSnapshot(metadata raft.SnapshotMetadata, onDurable func()) {
	task := &snapshotTask{metadata: metadata, source: r.state.BeginSnapshot(), onDurable: onDurable}
	task.cleanUp = task.file.abortFile
	r.snapshots.current = task
}

// startPacing counts a log beyond the highest threshold as growth, so that restarts, each of which
// abandons a snapshot, cannot postpone compaction without limit.
func (r *Replica) startPacing(task *snapshotTask) {
	store := r.options.Store
	maxThreshold := int64(float64(max(r.options.SnapshotLogSize, store.GetSnapshotSize())) * maxThresholdFactor)
	task.isPaced, task.startTime, task.startLogSize = true, r.now, min(r.getReplaySize(), maxThreshold)
}

// getChunkTime returns when task may begin its next chunk if the log does not grow until then.
func (r *Replica) getChunkTime(task *snapshotTask) clock.Instant {
	excessSize := task.writtenSize - snapshotPaceFactor*(r.getReplaySize()-task.startLogSize)
	if !task.isPaced || r.snapshots.isRequested || excessSize <= 0 || r.isRetainingTooMuch(task) {
		return beginning
	}
	return task.startTime.Add(time.Duration(excessSize) * (time.Second / minSnapshotRate))
}

// isRetainingTooMuch reports whether task must ignore its pace to free memory. Deletes and expiry
// make much data obsolete with little log.
func (r *Replica) isRetainingTooMuch(task *snapshotTask) bool {
	return task.source.GetRetainedSize() > r.state.GetMemoryUsage()/retainedSizeDivisor
}

// advanceSnapshot encodes the next few records, and returns when it can encode more.
func (r *Replica) advanceSnapshot() clock.Instant {
	state := &r.snapshots
	if state.current == nil && r.isSnapshotDue() {
		metadata := r.core.DescribeApplied()
		r.beginSnapshot(metadata, func() {
			state.newestIndex = metadata.Index
			r.core.AdoptSnapshot(metadata)
		})
		r.startPacing(state.current)
	}
	task := state.current
	if task == nil || task.isBusy {
		return clock.Never
	}
	if chunkTime := r.getChunkTime(task); r.now < chunkTime {
		return chunkTime
	}
	var isLast bool
	if task.chunk, isLast = task.source.AppendChunk(task.chunk); !isLast && len(task.chunk) < r.options.SnapshotChunkSize {
		return r.now
	}
	var damage error
	r.runStep(&task.job, func() error {
		if damage = task.verifier.VerifyChunk(task.chunk); damage != nil {
			return damage
		}
		return task.file.writeChunk(r.options.Store, task.metadata, task.chunk, isLast)
	}, func(err error) {
		task.writtenSize += int64(len(task.chunk))
		task.chunk = task.chunk[:0]
		if !r.checkMemoryFailure(damage) && !r.checkFailure(err) && isLast {
			r.endSnapshot()
			task.onDurable()
		}
	})
	return clock.Never
}

// endSnapshot ends the snapshot in progress, complete or not.
func (r *Replica) endSnapshot() {
	if task := r.snapshots.current; task != nil {
		task.source.Close()
		r.endJob(&task.job)
		r.snapshots.current = nil
	}
}
