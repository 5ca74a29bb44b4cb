package replica

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// sizePerTimeout is the part of a large write for which the shard may take one request_timeout without visible
// progress. No window can divide such a write, and a disk that all shards load with one takes seconds for each operation.
const sizePerTimeout = 4 * minWindowSize

// writeProgress tells a slow shard from one that cannot commit. A write times out only after request_timeout without
// progress: no entry was committed or applied, and no majority advanced toward syncing the next (journal/write-admission.md).
type writeProgress struct {
	lastTime clock.Instant
	// graceEnd is the time up to which the last large write counts as making progress.
	graceEnd    clock.Instant
	disks       []diskProgress
	commitIndex raft.Index
	// snapshotSize is the last written size of the snapshot in progress.
	snapshotSize int64
	// wakeTime is when the next Process is due. hasExcusedPause is true from a pause until the next progress.
	wakeTime        clock.Instant
	hasExcusedPause bool
}

func (p *writeProgress) getTimeoutStart() clock.Instant { return max(p.lastTime, p.graceEnd) }

// diskProgress is the end, on this node's clock, of the last disk operation that a member's log write
// waited for. A write that needs a new segment takes dozens of operations in series.
type diskProgress struct {
	member raft.NodeID
	time   clock.Instant
}

// GetTimeSinceProgress returns the time since the shard last advanced toward a commit.
func (r *Replica) GetTimeSinceProgress() time.Duration {
	now := r.options.Clock.Now().Raw
	r.restartTimeoutAfterPause(now)
	return max(0, now.Sub(r.writes.progress.getTimeoutStart()))
}

// restartTimeoutAfterPause restarts the timeout of a leader that has not run for half of it, and so could not commit. It does
// so once between two advances, or a lagging leader without a majority would never answer.
func (r *Replica) restartTimeoutAfterPause(now clock.Instant) {
	if progress := &r.writes.progress; now.Sub(progress.wakeTime) >= r.options.RequestTimeout/2 && !progress.hasExcusedPause && r.core.IsLeader() && r.writes.waiters.GetLength() > 0 {
		progress.lastTime, progress.hasExcusedPause = now, true
	}
}

// recordCommitProgress counts the commit between the two round trips of a write.
func (r *Replica) recordCommitProgress() {
	progress, commitIndex := &r.writes.progress, r.core.GetStatus().CommitIndex
	if commitIndex > progress.commitIndex && r.core.IsLeader() {
		r.recordProgress(r.now)
	}
	progress.commitIndex = commitIndex
	if r.core.IsLeader() && r.writes.waiters.GetLength() == 0 && r.core.GetBacklogSize() == 0 {
		r.recordThrottlingProgress()
	}
}

// recordThrottlingProgress counts the work for which the window stays closed although nothing awaits its commit: a
// majority that answers while it applies its backlog, and the writes of an overdue snapshot.
func (r *Replica) recordThrottlingProgress() {
	progress := &r.writes.progress
	if answerTime := r.writes.admission.roundTripTime; r.core.IsApplyLagging() && answerTime > progress.lastTime {
		r.recordProgress(answerTime)
	}
	if task := r.snapshots.current; r.isSnapshotOverdue() && task.writtenSize != progress.snapshotSize {
		progress.snapshotSize = task.writtenSize
		r.recordProgress(r.now)
	}
}

func (r *Replica) extendTimeoutForSize(now clock.Instant, size int) {
	if progress := &r.writes.progress; size >= sizePerTimeout {
		progress.graceEnd = max(progress.graceEnd, now.Add(time.Duration(size/sizePerTimeout)*r.options.RequestTimeout))
	}
}

func (r *Replica) recordProgress(progressTime clock.Instant) {
	r.writes.progress.lastTime, r.writes.admission.isStalled = progressTime, false
	r.writes.progress.hasExcusedPause = false
}

// getBatchDeadline does not extend the deadline of a batch that never entered the log.
func (r *Replica) getBatchDeadline(pending *batch) clock.Instant {
	if pending.position == (raft.Position{}) {
		return pending.deadline
	}
	return max(pending.deadline, r.writes.progress.getTimeoutStart().Add(r.options.RequestTimeout))
}

func (p *writeProgress) findDiskIndex(member raft.NodeID) int {
	return slices.IndexFunc(p.disks, func(disk diskProgress) bool { return disk.member == member })
}

func (r *Replica) recordDiskProgress(member raft.NodeID, endTime clock.Instant) {
	progress := &r.writes.progress
	if index := progress.findDiskIndex(member); index >= 0 {
		progress.disks[index].time = endTime
	} else {
		progress.disks = append(progress.disks, diskProgress{member, endTime})
	}
	for _, candidate := range progress.disks {
		hasProgress := func(voter raft.NodeID) bool {
			index := progress.findDiskIndex(voter)
			return index >= 0 && progress.disks[index].time >= candidate.time
		}
		if candidate.time > progress.lastTime && r.core.IsCommitAdvancing(hasProgress) {
			r.recordProgress(candidate.time)
		}
	}
}

func (r *Replica) attachDiskProgress(message *raft.Message) {
	if message.Type != raft.MessageAppendResponse {
		return
	}
	if index := r.writes.progress.findDiskIndex(r.options.ID); index >= 0 {
		if age := r.now.Sub(r.writes.progress.disks[index].time); age < r.options.RequestTimeout {
			message.AppendResponse.DiskProgressAge = max(age, 1)
		}
	}
}

func (r *Replica) receiveDiskProgress(response *raft.Message) {
	if response.AppendResponse.DiskProgressAge > 0 {
		r.recordDiskProgress(response.From, r.options.Clock.Now().Raw.Add(-response.AppendResponse.DiskProgressAge))
	}
}
