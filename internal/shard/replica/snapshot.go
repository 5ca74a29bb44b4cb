package replica

import (
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

const (
	// maxThresholdFactor bounds snapshotter.thresholdFactor, which is at least 1.
	maxThresholdFactor = 1.5
	// A snapshot has fixed costs, so within minSnapshotInterval of the previous one the least log
	// size is frequentSnapshotFactor times Options.SnapshotLogSize.
	minSnapshotInterval    = time.Second
	frequentSnapshotFactor = 12

	// A snapshot that nothing waits for writes snapshotPaceFactor bytes for each byte of log, and
	// minSnapshotRate bytes a second besides. So it takes a bounded share of a disk that many nodes
	// use, and the log grows by a bounded fraction meanwhile (journal/snapshot-pacing.md).
	snapshotPaceFactor = 4
	minSnapshotRate    = 256 << 10
	// retainedSizeDivisor gives, from the size of the state, the obsolete data that a paced snapshot may retain.
	retainedSizeDivisor = 16

	// A snapshot that is behind its pace writes up to maxChunkCount chunks in one job, and encodes
	// its deficit / deficitDivisor in one step, up to maxEncodeSize.
	maxChunkCount  = 32
	deficitDivisor = 16
	maxEncodeSize  = 1 << 20

	// A snapshot that something waits for encodes lagEncodeRate bytes for each second by which the event loop has delayed
	// its step, up to one job. Its duration is then independent of the lag, to which it adds a few percent.
	lagEncodeRate = 32 << 20
)

// snapshotter takes this node's own snapshots.
type snapshotter struct {
	// adoptedIndex is the snapshot that the stored log is based on; newestIndex is ahead of it
	// while an adoption is being written.
	adoptedIndex, newestIndex raft.Index
	// thresholdFactor is drawn for each snapshot, so that nodes take theirs at different times.
	thresholdFactor float64
	adoptionTime    clock.Instant
	// carriedLogSize is the log that was written during the snapshot at carriedIndex, which Store.GetLogSize omits.
	carriedLogSize int64
	carriedIndex   raft.Index
	// earlierApplyCost is the part of the replay that precedes the last kv.State.BeginSnapshot.
	earlierApplyCost time.Duration
	// nextReplayTime is the earliest start of a snapshot that only the replay time calls for.
	nextReplayTime clock.Instant
	// isRequested is true if a follower or a backup needs a newer snapshot than the adopted one.
	// isAwaited is true if that is a follower.
	isRequested, isAwaited bool
	// damagedIndex is the snapshot in which this process has found damage, or 0. needsReplacement lasts until the next one is durable.
	damagedIndex     raft.Index
	needsReplacement bool
	current          *snapshotTask
}

type snapshotTask struct {
	job
	metadata raft.SnapshotMetadata
	source   *kv.Snapshot
	// sealedSets are those that source names.
	sealedSets []*kv.SealedSet
	// chunks are encoded and not written. Only the last one is incomplete.
	chunks   [][]byte
	verifier kv.SnapshotVerifier
	file     snapshotFile
	// onDurable runs once the file is complete.
	onDurable func()
	// hasAdvanced is true if records were encoded since advanceSenders last ran.
	hasAdvanced bool
	// isCommitting is true from the start of the last job.
	isCommitting bool
	// dueTime is when the next step was due, or clock.Never if the task has waited for its pace or its disk.
	dueTime clock.Instant

	// isPaced is false if something waits for the snapshot. The pace counts from startTime and
	// startLogSize.
	isPaced                   bool
	startTime                 clock.Instant
	startLogSize, writtenSize int64
	// maxLogSize is the size from which the log may grow only at the pace.
	maxLogSize int64
	replayPace replayPace
	// diskTime is the duration of the jobs so far.
	diskTime time.Duration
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
	if len(chunk) > 0 && !kv.IsFileChunk(chunk) {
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
	if index != s.carriedIndex {
		s.carriedLogSize = 0
	}
	s.adoptedIndex, s.newestIndex, s.adoptionTime = index, max(s.newestIndex, index), now
	s.thresholdFactor, s.isRequested, s.isAwaited = 1+random.Float64()*(maxThresholdFactor-1), false, false
}

func (s *snapshotter) isAdoptedDamaged() bool {
	return s.needsReplacement && s.damagedIndex == s.adoptedIndex
}

// getLogSize returns the size of the stored log after the adopted snapshot.
func (r *Replica) getLogSize() int64 {
	return r.options.Store.GetLogSize() + r.snapshots.carriedLogSize
}

// computeThreshold returns the size of the log at which a snapshot of dataSize bytes is due. The factor has less
// effect near smallSize, where partly used segments take the most of five times dataSize, or of 100 MiB.
func (r *Replica) computeThreshold(dataSize int64, factor float64) int64 {
	dataSize = max(dataSize, r.options.SnapshotLogSize)
	smallSize := frequentSnapshotFactor * r.options.SnapshotLogSize
	return min(int64(float64(dataSize)*factor), max(smallSize, 2*dataSize-smallSize))
}

// isSnapshotDue waits until the log takes long to replay, or is as large as the last snapshot. Snapshots for that second
// reason at most double the bytes written, whatever the size of the data.
func (r *Replica) isSnapshotDue() bool {
	state, store := &r.snapshots, r.options.Store
	if state.newestIndex != state.adoptedIndex || r.core.GetStatus().AppliedIndex <= state.adoptedIndex && !state.isAdoptedDamaged() ||
		r.receiver.current != nil || r.isStateDropped {
		return false
	}
	threshold := r.computeThreshold(store.GetSnapshotSize(), state.thresholdFactor)
	if r.now.Sub(state.adoptionTime) < minSnapshotInterval {
		threshold = max(threshold, frequentSnapshotFactor*r.options.SnapshotLogSize)
	}
	return state.isRequested || r.getLogSize() >= threshold || r.isReplayLong() || r.keepsDroppedIDs()
}

// beginSnapshot starts a snapshot of the current state. None may be in progress.
func (r *Replica) beginSnapshot(metadata raft.SnapshotMetadata, onDurable func()) {
	r.snapshots.earlierApplyCost += r.state.GetApplyCost()
	task := &snapshotTask{metadata: metadata, source: r.state.BeginSnapshot(), chunks: make([][]byte, 1), onDurable: onDurable, dueTime: clock.Never}
	task.cleanUp, task.sealedSets = task.file.abortFile, r.state.RetainSealedSets()
	r.pinSnapshot(metadata.Index, task.sealedSets)
	r.snapshots.current = task
}

// startPacing counts a log beyond the highest threshold as growth, so that restarts, each of which
// abandons a snapshot, cannot postpone compaction without limit.
func (r *Replica) startPacing(task *snapshotTask) {
	store := r.options.Store
	maxThreshold := r.computeThreshold(store.GetSnapshotSize(), maxThresholdFactor)
	task.isPaced, task.startTime, task.startLogSize = true, r.now, min(r.getLogSize(), maxThreshold)
	task.replayPace, r.snapshots.nextReplayTime = r.newReplayPace(), r.now.Add(r.divideStateSize(maxStateRate))
	dataThreshold := r.computeThreshold(r.measureCopySize(), maxThresholdFactor)
	task.maxLogSize = max(r.getLogSize(), maxThreshold, dataThreshold, frequentSnapshotFactor*r.options.SnapshotLogSize) + maxWindowSize
}

// getDeficits returns the bytes by which task is behind the paces that the size of the log and its replay time set.
// They are negative if task is ahead.
func (r *Replica) getDeficits(task *snapshotTask) (sizeDeficit, timeDeficit int64) {
	if !task.isPaced {
		return 0, 0
	}
	return snapshotPaceFactor*(r.getLogSize()-task.startLogSize) - task.writtenSize, task.replayPace.computeDueSize(r.estimateReplayTime()) - task.writtenSize
}

// isSnapshotOverdue reports whether writes must wait for the snapshot in progress, to bound the disk space of the log.
func (r *Replica) isSnapshotOverdue() bool {
	task := r.snapshots.current
	return task != nil && task.isPaced && r.getLogSize() > task.maxLogSize+task.writtenSize/snapshotPaceFactor
}

// scheduleChunk returns when task may begin its next chunk if the log does not grow until then, and its deficit. The bounds on
// disk space and memory come first. For any other reason to hurry, task waits for its turn on the host.
func (r *Replica) scheduleChunk(task *snapshotTask) (chunkTime clock.Instant, deficit int64) {
	deficit, timeDeficit := r.getDeficits(task)
	if !r.snapshots.isRequested && timeDeficit <= 0 {
		task.ticket.Release()
	} else if !r.isBulk(task.replayPace.stateSize) || r.snapshots.isAwaited || task.ticket.Submit(r.options.Host, r.describeSnapshot()) == schedule.Admitted {
		return beginning, max(deficit, timeDeficit, r.getRequestedDeficit())
	}
	if deficit >= 0 || r.isRetainingTooMuch(task) {
		return beginning, deficit
	}
	return task.startTime.Add(time.Duration(float64(-deficit) / task.replayPace.minRate * float64(time.Second))), deficit
}

// getRequestedDeficit lets a follower write the snapshot for a backup in the largest jobs. Its steps delay no read.
func (r *Replica) getRequestedDeficit() int64 {
	if !r.snapshots.isRequested || r.core.IsLeader() {
		return 0
	}
	return maxChunkCount * int64(r.options.SnapshotChunkSize)
}

// isRetainingTooMuch reports whether task must ignore its pace to free memory. Deletes and expiry
// make much data obsolete with little log.
func (r *Replica) isRetainingTooMuch(task *snapshotTask) bool {
	return task.source.GetRetainedSize() > r.measureCopySize()/retainedSizeDivisor
}

// advanceSnapshot encodes the next few records, and returns when it can encode more.
func (r *Replica) advanceSnapshot() clock.Instant {
	state := &r.snapshots
	if state.current == nil && r.isSnapshotDue() {
		metadata, startSize := r.core.DescribeApplied(), r.options.Store.GetLogSize()
		r.beginSnapshot(metadata, func() {
			// The replacement of a damaged snapshot may have its index, and then its file name.
			if state.needsReplacement = false; metadata.Index == state.adoptedIndex {
				state.isRequested, state.isAwaited = false, false
				return
			}
			state.newestIndex = metadata.Index
			state.carriedIndex, state.carriedLogSize = metadata.Index, r.options.Store.GetLogSize()-startSize
			r.core.AdoptSnapshot(metadata)
		})
		r.startPacing(state.current)
	}
	task := state.current
	if task == nil || task.isBusy || task.isWaitingForIDFile() {
		return clock.Never
	}
	chunkTime, deficit := r.scheduleChunk(task)
	if r.now < chunkTime {
		return min(chunkTime, task.ticket.GetSubmitTime(r.now))
	}
	lagSize := r.computeLagSize(task)
	isReady, isLast := task.encodeRecords(r.options.SnapshotChunkSize, max(int(min(deficit/deficitDivisor, maxEncodeSize)), lagSize), max(int(deficit), lagSize))
	if task.hasAdvanced, task.dueTime = true, clock.Never; !isReady {
		task.dueTime = r.now
		return r.now
	}
	var damage error
	task.isCommitting = isLast
	r.runStep(&task.job, func() error {
		for index, chunk := range task.chunks {
			if damage = task.verifier.VerifyChunk(chunk); damage != nil {
				return damage
			}
			if err := task.file.writeChunk(r.options.Store, task.metadata, chunk, isLast && index == len(task.chunks)-1); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		for _, chunk := range task.chunks {
			task.writtenSize += int64(len(chunk))
		}
		task.chunks = [][]byte{task.chunks[0][:0]}
		r.chargeDiskTime(task)
		if !r.checkMemoryFailure(damage) && !r.checkFailure(err) && isLast {
			r.endSnapshot()
			state.earlierApplyCost = 0
			task.onDurable()
		}
	})
	return clock.Never
}

// computeLagSize returns the bytes that the next step of task encodes because the event loop has delayed it.
func (r *Replica) computeLagSize(task *snapshotTask) int {
	if task.isPaced && !r.snapshots.isRequested || r.now <= task.dueTime {
		return 0
	}
	return int(min(r.now.Sub(task.dueTime), time.Second).Seconds() * lagEncodeRate)
}

// encodeRecords makes one step of about stepSize bytes, and reports whether the chunks suffice for a job of about jobSize bytes.
func (t *snapshotTask) encodeRecords(chunkSize, stepSize, jobSize int) (isReady, isLast bool) {
	for {
		chunk := &t.chunks[len(t.chunks)-1]
		previousSize := len(*chunk)
		if *chunk, isLast = t.source.AppendChunk(*chunk); isLast {
			return true, true
		}
		addedSize := len(*chunk) - previousSize
		if len(*chunk) >= chunkSize {
			if len(t.chunks) >= min(jobSize/chunkSize, maxChunkCount) {
				return true, false
			}
			t.chunks = append(t.chunks, make([]byte, 0, chunkSize+chunkSize/4))
		}
		if stepSize -= addedSize; stepSize <= 0 || addedSize == 0 {
			return false, false
		}
	}
}

// endSnapshot ends the snapshot in progress, complete or not.
func (r *Replica) endSnapshot() {
	if task := r.snapshots.current; task != nil {
		task.source.Close()
		r.endJob(&task.job)
		r.snapshots.current = nil
	}
}
