package replica

import "time"

// A restart replays the log after the snapshot, on one CPU. Snapshots keep that below a bound, which grows with the
// state, because their size does (journal/restart-time.md). The time is an estimate from counts, because a measured
// one would include pauses and the cold caches of a lightly loaded node.

const (
	// The bound is a second for each smallStateRate bytes of memory, from minReplayBound to usualReplayBound.
	// It is at least a second for each largeStateRate bytes.
	smallStateRate, largeStateRate   = 256 << 20, 600 << 20
	minReplayBound, usualReplayBound = time.Second, 2500 * time.Millisecond
	// A snapshot starts at startShare of the bound, times snapshotter.thresholdFactor, and is paced to be complete at the bound.
	// One that starts within the last 1/lateStartDivisor, as after a restart, writes at least lateRate bytes a second.
	startShare       = 0.55
	lateStartDivisor = 8
	lateRate         = 16 << 20
	// Such snapshots cover at most maxStateRate bytes of memory a second, and their jobs run for at most 1/diskTimeDivisor of
	// the time. A bulk load exceeds the bound while it lasts, instead of giving half of the CPU or the disk to snapshots.
	maxStateRate    = 128 << 20
	diskTimeDivisor = 4

	// These are the costs of the log itself. kv.State.GetApplyCost has those of its commands.
	replayEntryCost   = time.Microsecond
	replayLogByteCost = time.Nanosecond
)

// divideStateSize returns the time for the memory of the state at rate bytes a second.
func (r *Replica) divideStateSize(rate float64) time.Duration {
	return time.Duration(float64(r.measureCopySize()) / rate * float64(time.Second))
}

func (r *Replica) computeReplayBound() time.Duration {
	return max(min(r.divideStateSize(smallStateRate), usualReplayBound), r.divideStateSize(largeStateRate), minReplayBound)
}

// estimateReplayTime returns the time that a restart would need for the log after the adopted snapshot.
func (r *Replica) estimateReplayTime() time.Duration {
	applied, _ := r.core.GetUnappliedRange()
	entryCount := applied - min(applied, r.snapshots.newestIndex)
	return r.snapshots.earlierApplyCost + r.state.GetApplyCost() + time.Duration(entryCount)*replayEntryCost + time.Duration(r.getLogSize())*replayLogByteCost
}

func (r *Replica) isReplayLong() bool {
	return r.estimateReplayTime() >= time.Duration(float64(r.computeReplayBound())*startShare*r.snapshots.thresholdFactor) &&
		r.now >= r.snapshots.nextReplayTime
}

// chargeDiskTime postpones the next snapshot for the job of task that has just ended.
func (r *Replica) chargeDiskTime(task *snapshotTask) {
	if task.diskTime += r.options.Clock.Now().Raw.Sub(task.stepStart); task.isPaced {
		r.snapshots.nextReplayTime = max(r.snapshots.nextReplayTime, task.startTime.Add(diskTimeDivisor*task.diskTime))
	}
}

// replayPace spreads a snapshot over the replay time that remained at its start.
type replayPace struct {
	startTime, remainingTime time.Duration
	stateSize                int64
	// minRate is in bytes a second.
	minRate float64
}

func (r *Replica) newReplayPace() replayPace {
	startTime, bound := r.estimateReplayTime(), r.computeReplayBound()
	pace := replayPace{startTime, bound - startTime, r.measureCopySize(), minSnapshotRate}
	if pace.remainingTime < bound/lateStartDivisor {
		pace.remainingTime, pace.minRate = bound/lateStartDivisor, lateRate
	}
	return pace
}

// computeDueSize returns the bytes of the snapshot that must be written at replayTime.
func (p *replayPace) computeDueSize(replayTime time.Duration) int64 {
	return int64(float64(p.stateSize) * float64(replayTime-p.startTime) / float64(p.remainingTime))
}
