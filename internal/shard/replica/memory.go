package replica

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// These constants are explained in journal/memory-limits.md.
const (
	// The reserve of a limit is its size divided by reserveDivisor, and at least minReserveSize unless
	// that exceeds its size divided by smallReserveDivisor.
	reserveDivisor      = 16
	smallReserveDivisor = 4
	minReserveSize      = 512 << 20
	maxCriticalSize     = 1 << 30
	// growthDivisor gives, from the size of the state, how much it may grow while memory is low. Over all
	// nodes under a limit, that is at most a quarter of the reserve.
	growthDivisor = 4 * reserveDivisor

	// memoryTimeoutDivisor gives, from the election timeout, the time that a leader has for its handover, and the
	// bound of the first delay after an abandoned snapshot. That bound doubles up to maxReceiveDelayShift times.
	memoryTimeoutDivisor = 4
	maxReceiveDelayShift = 5

	// collectionInterval separates the garbage collections at an unchanged level other than memoryNormal.
	collectionInterval = time.Second
)

// MemoryLimit is a bound, in bytes, on the memory that this process shares with others.
type MemoryLimit struct {
	Name                     string
	TotalSize, AvailableSize int64
}

// memoryLevel grades the available memory. Each level includes the measures of those before it.
type memoryLevel int

const (
	memoryNormal memoryLevel = iota
	// memoryLow lacks the reserve plus the second copy of the state that a received snapshot needs. The state
	// may hardly grow, but a workload of constant size continues.
	memoryLow
	// memoryCritical receives no snapshot, and once the state has grown, no entries that the shard can commit without it.
	memoryCritical
	// memoryExhausted counts as out of memory even if the state has not grown.
	memoryExhausted
)

// ComputeSpareSize returns the available memory beyond the reserve.
func (l MemoryLimit) ComputeSpareSize() int64 { return l.AvailableSize - l.computeThresholds(0)[0] }

// computeThresholds returns the available sizes below which the levels from memoryLow on begin.
func (l MemoryLimit) computeThresholds(stateSize int64) [memoryExhausted]int64 {
	reserveSize := max(l.TotalSize/reserveDivisor, min(minReserveSize, l.TotalSize/smallReserveDivisor))
	criticalSize := min(reserveSize/2, maxCriticalSize)
	return [...]int64{reserveSize + stateSize, criticalSize, criticalSize / 2}
}

// memoryGuard keeps the nodes of a machine from growing until the kernel kills one. It affects only
// what a leader proposes, who leads, and when a follower catches up, never the result of a log entry.
type memoryGuard struct {
	level memoryLevel
	// limit is the one that determines level, and requiredSize is its threshold of memoryLow.
	limit        MemoryLimit
	requiredSize int64
	// maxStateSize bounds state at memoryLow.
	state        *kv.State
	maxStateSize int64

	// transferSize is the memory that received snapshots could take at readingTime.
	transferSize        int64
	readingTime         clock.Instant
	hasReportedShortage bool

	// pressure is the level before the last garbage collection.
	pressure memoryLevel
	// collectionTime is when the next garbage collection is due.
	collectionTime clock.Instant

	// handoverDeadline is when a leader at memoryCritical stops the growth, although a majority has memory.
	handoverDeadline clock.Instant
	// receiveTime is the earliest start of a transfer after abandonCount abandoned ones.
	receiveTime  clock.Instant
	abandonCount int
}

// IsCollectionDue reports whether the caller must return its garbage to the kernel and read the limits again
// before SetMemoryLimits, so that garbage refuses no write.
func (r *Replica) IsCollectionDue(limits []MemoryLimit) (isCollectionDue bool) {
	guard, now := &r.memoryGuard, r.options.Clock.Now().Raw
	var measured memoryGuard
	measured.updateLevel(limits, r.measureCopySize())
	// A load and a received snapshot both replace the state, and leave garbage.
	isCollectionDue = measured.level > guard.pressure || measured.level > memoryNormal && (now >= guard.collectionTime || guard.state != r.state)
	if guard.pressure = measured.level; isCollectionDue {
		guard.collectionTime = now.Add(collectionInterval)
	}
	return isCollectionDue
}

// measureCopySize returns the memory of a second copy of the state. The feed has a bound of its own, so it does not count as growth.
func (r *Replica) measureCopySize() int64 {
	return r.state.GetMemoryUsage() + r.state.GetFeedStatus().RetainedBytes
}

// SetMemoryLimits takes a new reading. It returns the number of bytes that may be allocated before
// another reading could require a further measure.
func (r *Replica) SetMemoryLimits(limits []MemoryLimit) (marginSize int64) {
	guard, stateSize := &r.memoryGuard, r.state.GetMemoryUsage()
	previousLevel := guard.level
	marginSize = guard.updateLevel(limits, r.measureCopySize())
	if guard.state != r.state {
		guard.abandonCount = 0
	}
	if previousLevel == memoryNormal || guard.state != r.state {
		guard.state, guard.maxStateSize = r.state, stateSize+stateSize/growthDivisor
	}
	if r.isOutOfMemory() {
		r.state.BeginSweep()
	}
	if guard.readingTime = r.options.Clock.Now().Raw; guard.level >= memoryCritical && r.receiver.current != nil && r.receiver.current.isAdmitted {
		r.abandonReceive()
	}
	return marginSize
}

func (g *memoryGuard) updateLevel(limits []MemoryLimit, stateSize int64) (marginSize int64) {
	g.level, g.limit, g.requiredSize, marginSize = memoryNormal, MemoryLimit{}, 0, math.MaxInt64
	g.transferSize = math.MaxInt64 / 2
	for index, limit := range limits {
		level, thresholds := memoryNormal, limit.computeThresholds(stateSize)
		// A transfer is abandoned at memoryCritical, so it must end some way before that.
		g.transferSize = min(g.transferSize, limit.AvailableSize-thresholds[memoryLow]*5/4)
		for _, threshold := range thresholds {
			if limit.AvailableSize < threshold {
				level++
			}
		}
		marginSize = min(marginSize, max(limit.AvailableSize-thresholds[min(level, memoryCritical)], 0))
		if index == 0 || level > g.level || level == g.level && limit.AvailableSize-thresholds[0] < g.limit.AvailableSize-g.requiredSize {
			g.level, g.limit, g.requiredSize = level, limit, thresholds[0]
		}
	}
	return marginSize
}

// abandonReceive frees a partly received snapshot, whose memory something outside the host's schedule has taken.
// The random delay makes the nodes that share no schedule take turns.
func (r *Replica) abandonReceive() {
	guard := &r.memoryGuard
	r.endReceive()
	maxDelay := r.options.Timing.ElectionTimeout / memoryTimeoutDivisor << min(guard.abandonCount, maxReceiveDelayShift)
	delay := time.Duration(r.random.Int64N(int64(maxDelay)))
	guard.receiveTime = r.options.Clock.Now().Raw.Add(delay)
	guard.abandonCount++
	r.options.Logger.Warn("abandoned a snapshot from the leader for lack of memory; if this repeats, add memory or move nodes off this machine",
		"limit", guard.limit.Name, "available_bytes", guard.limit.AvailableSize, "retry_delay", delay)
}

func (r *Replica) isReceiveDelayOver() bool {
	return r.memoryGuard.abandonCount == 0 || r.options.Clock.Now().Raw >= r.memoryGuard.receiveTime
}

// isOutOfMemory reports whether this node's state must not grow.
func (r *Replica) isOutOfMemory() bool {
	guard := &r.memoryGuard
	return guard.level == memoryExhausted || guard.level >= memoryLow && guard.state == r.state && r.state.GetMemoryUsage() > guard.maxStateSize
}

func (r *Replica) isMemoryCritical() bool {
	return r.memoryGuard.level >= memoryCritical && r.isOutOfMemory()
}

func (r *Replica) attachMemoryReport(message *raft.Message) {
	if response := message.AppendResponse; message.Type == raft.MessageAppendResponse {
		response.IsOutOfMemory, response.IsMemoryCritical = r.isOutOfMemory(), r.isMemoryCritical()
	}
}

// updateMemoryShortage precedes each decision that depends on the memory.
func (r *Replica) updateMemoryShortage() {
	r.core.SetMemoryShortage(r.isOutOfMemory(), r.isMemoryCritical())
	if !r.isMemoryCritical() || !r.core.IsLeader() {
		r.memoryGuard.handoverDeadline = r.now.Add(r.options.Timing.ElectionTimeout / memoryTimeoutDivisor)
	}
}

// ErrMemoryExhausted is part of the error of CheckMachineMemory if this node has nearly used up its reserve.
var ErrMemoryExhausted = errors.New("memory is exhausted")

// CheckMachineMemory returns an error if a voter stops the growth, or if this leader has a critical shortage
// and cannot hand over. The caller should then refuse the writes that add data.
func (r *Replica) CheckMachineMemory() error {
	const remedy = "delete keys, add memory, or move nodes to another machine"
	guard := &r.memoryGuard
	r.updateMemoryShortage()
	switch id := r.core.FindVoterThatStopsGrowth(); {
	case id == r.options.ID || r.now > guard.handoverDeadline:
		err := fmt.Errorf("the machine of node %d is low on memory: %d of %d bytes (%s) are available, and %d must remain; %s",
			r.options.ID, guard.limit.AvailableSize, guard.limit.TotalSize, guard.limit.Name, guard.requiredSize, remedy)
		if guard.level == memoryExhausted {
			err = fmt.Errorf("%w (%w)", err, ErrMemoryExhausted)
		}
		return err
	case id != raft.None:
		return fmt.Errorf("the machine of node %d, a follower that this shard's majority needs, is low on memory; %s", id, remedy)
	}
	return nil
}

// MemoryStatus describes the limit of the host or a cgroup that is closest to refusing writes.
type MemoryStatus struct {
	LimitName      string `json:"limit_name"`
	AvailableBytes int64  `json:"available_bytes"`
	// RequiredBytes is the value of AvailableBytes below which the state stops growing.
	RequiredBytes int64 `json:"required_bytes"`
	// IsOutOfMemory is true while the state must not grow, or the node lags and has no memory for a snapshot. Its key is that of release 0.5.0.
	IsOutOfMemory bool `json:"is_refusing_writes"`
}

func (r *Replica) getMemoryStatus() MemoryStatus {
	guard := &r.memoryGuard
	isWaiting := (guard.hasReportedShortage || guard.level >= memoryCritical) && r.core.GetStatus().IsLagging
	return MemoryStatus{LimitName: guard.limit.Name, AvailableBytes: guard.limit.AvailableSize, RequiredBytes: guard.requiredSize, IsOutOfMemory: r.isOutOfMemory() || isWaiting}
}
