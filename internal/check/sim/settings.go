package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const largeRetainedLogSize = 1 << 20

// settings is the configuration of one run. The fields are exported so that a trace prints them.
type settings struct {
	NodeCount       int
	PreferredLeader raft.NodeID
	Timing          raft.Timing
	IsQuorumRead    bool
	RequestTimeout  time.Duration
	RebalanceDelay  time.Duration
	// FileCheckInterval is that of replica.Options, so 0 selects the interval of a real node.
	FileCheckInterval time.Duration

	// Without faults, a message or a disk job takes between its latency and Jitter times more.
	LinkLatency, DiskLatency time.Duration
	Jitter                   float64
	// LogByteDuration is the additional time of a log write for each of its bytes.
	LogByteDuration time.Duration
	// ReadByteDuration is the additional time of a disk job for each byte that it reads.
	ReadByteDuration time.Duration

	// These sizes are small, so that compaction and snapshot transfer happen constantly.
	SegmentSize, SnapshotLogSize       int64
	RetainedLogSize, SnapshotChunkSize int
	FeedCapacity, MinStoredLogSize     int64

	// SealCost, unless 0, is the result of replica.Options.GetSealCost.
	SealCost int64

	ChangesMembership bool
	// RequiresClientLease adds clients that time the lease, and freezes beyond max_clock_pause.
	RequiresClientLease bool
}

func drawSettings(seed uint64) settings {
	random := newGenerator(seed, 0)
	timing := drawTiming(random)
	nodeCount := drawElement(random, 3, 5)
	drawn := settings{
		NodeCount:         nodeCount,
		PreferredLeader:   raft.NodeID(random.IntN(nodeCount + 1)),
		Timing:            timing,
		FileCheckInterval: timing.ElectionTimeout / 4,
		IsQuorumRead:      random.drawBool(0.2),
		RequestTimeout:    drawElement(random, 1500*time.Millisecond, timing.ElectionTimeout*15/100),
		LinkLatency:       random.drawLogUniform(20*time.Microsecond, timing.ElectionTimeout/500),
		DiskLatency:       random.drawLogUniform(50*time.Microsecond, timing.ElectionTimeout/200),
		Jitter:            drawElement(random, 0.1, 1, 2),
		SegmentSize:       drawElement[int64](random, 2, 4, 8, 16) * vfs.BlockSize,
		SnapshotLogSize:   drawElement[int64](random, 2, 8, 24, 1000) * vfs.BlockSize,
		RetainedLogSize:   drawElement(random, 1, 200, 1000, largeRetainedLogSize),
		SnapshotChunkSize: drawElement(random, 1, 500, 1<<16),
		ChangesMembership: random.drawBool(0.15),
		RebalanceDelay:    drawElement(random, 0, timing.ElectionTimeout/2, 3*timing.ElectionTimeout),

		RequiresClientLease: random.drawBool(0.15),
		FeedCapacity:        drawElement[int64](random, 6<<10, 16<<10),
		MinStoredLogSize:    drawElement[int64](random, 0, 0, 64) * vfs.BlockSize,
	}
	if seed >= FirstAdaptiveSeed {
		drawn.enableAdaptivePromise()
	}
	return drawn
}

// drawTiming returns the default timing or a tenth of it, with or without a pause allowance. Some
// runs raise lease_duration to election_timeout, so that only the computed margins remain.
func drawTiming(random generator) raft.Timing {
	timing := raft.NewDefaultTiming()
	if random.drawBool(0.4) {
		const speedup = 10
		timing.ElectionTimeout /= speedup
		timing.LeaseDuration /= speedup
		timing.MaxClockPause /= speedup
		timing.HeartbeatInterval /= speedup
	}
	if random.drawBool(0.4) {
		timing.MaxClockPause = 0
	}
	if random.drawBool(0.2) {
		timing.LeaseDuration, timing.MaxClockDrift = timing.ElectionTimeout, drawElement(random, 0.005, 0.05)
	}
	return timing
}
