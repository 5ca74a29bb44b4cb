package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// bulkLoader is a pipelining client that always has more writes than the leader admits.
type bulkLoader struct {
	*cluster
	leader                      *node
	connection                  *connection
	valueSize, acknowledgedSize int
}

func (l *bulkLoader) fillPipeline() {
	for !l.connection.session.IsFull() {
		next := l.registerWrite(newSetCommand("filler-0", fmt.Appendf(make([]byte, l.valueSize), "%d", len(l.writes))))
		l.connection.receiveRequests(&writeAttempt{write: next, onReply: func(_ outcome, err error) {
			if l.acknowledgedSize += l.valueSize; err != nil {
				l.reportViolation(CheckLiveness, "a bulk write failed without a fault: %v", err)
			}
		}})
	}
}

// runLoad also sends small writes from other clients, which must be admitted at once.
func (l *bulkLoader) runLoad(duration time.Duration) {
	const stepDuration, smallWriteStepCount = 5 * time.Millisecond, 10
	for step := range duration / stepDuration {
		l.leader.postTask(l.fillPipeline)
		if step%smallWriteStepCount == 0 {
			request := l.registerWrite(newSetCommand("x", fmt.Append(nil, len(l.writes))))
			l.sendWrite(&writeAttempt{write: request, node: l.leader, onReply: func(_ outcome, err error) {
				if err != nil {
					l.reportViolation(CheckLiveness, "a small write failed beside a bulk load: %v", err)
				}
			}})
		}
		l.runFor(stepDuration)
	}
}

// runOverload calls run with a loader for a new shard that has the sizes and timeouts of a real node.
func runOverload(t *testing.T, seed uint64, linkLatency time.Duration, run func(*bulkLoader)) {
	settings := drawSettings(seed)
	settings.Timing, settings.RequestTimeout = raft.NewDefaultTiming(), 1500*time.Millisecond
	settings.LinkLatency, settings.DiskLatency, settings.Jitter = linkLatency, min(settings.DiskLatency, 10*time.Millisecond), 0.2
	settings.SegmentSize, settings.SnapshotLogSize, settings.RetainedLogSize, settings.SnapshotChunkSize = 1<<20, 0, 0, 0
	c := newCluster(seed, settings, Options{})
	defer c.closeNodes()
	require.Nil(t, c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		leader := c.findLeader()
		run(&bulkLoader{cluster: c, leader: leader, connection: leader.process.openConnection(), valueSize: drawElement(c.random, 1<<10, 10<<10, 100<<10)})
		c.checkConvergence()
	}))
}

// TestOverloadOnSlowDiskFailsNoWrite loads a new shard on a slow disk. It repeats that after a load on a
// fast disk and a pause, as when the other shards of that disk begin their loads at the same time.
func TestOverloadOnSlowDiskFailsNoWrite(t *testing.T) {
	const seedCount, loadDuration = 12, 5 * time.Second
	for seed := range uint64(seedCount) {
		runOverload(t, seed, time.Millisecond, func(l *bulkLoader) {
			byteDuration := l.random.drawLogUniform(400*time.Nanosecond, 2*time.Microsecond)
			loadSlowDisk := func() {
				l.settings.LogByteDuration, l.acknowledgedSize = byteDuration, 0
				l.runLoad(loadDuration)
				require.Greater(t, time.Duration(l.acknowledgedSize)*byteDuration, loadDuration/2, "seed %d: transfer time of the disk", seed)
			}
			loadSlowDisk()
			l.settings.LogByteDuration = byteDuration / 20
			l.runLoad(500 * time.Millisecond)
			l.runFor(time.Second)
			loadSlowDisk()
		})
	}
}

// TestBulkLoadFillsLinkWithLongRoundTrip has a round trip above the queue delay that admission allows.
func TestBulkLoadFillsLinkWithLongRoundTrip(t *testing.T) {
	const roundTrip, roundTripCount = 160 * time.Millisecond, 25
	runOverload(t, 1, roundTrip/2, func(l *bulkLoader) {
		l.runLoad(roundTripCount * roundTrip)
		require.Greater(t, l.acknowledgedSize/roundTripCount, 512<<10, "bytes in each round trip")
	})
}

// TestLargeValuesOnSaturatedDiskFailNoWrite has disk operations of which each ends within request_timeout,
// while the series that one write needs does not.
func TestLargeValuesOnSaturatedDiskFailNoWrite(t *testing.T) {
	for seed := range uint64(6) {
		runOverload(t, seed, time.Millisecond, func(l *bulkLoader) {
			idleLatency := l.settings.DiskLatency
			l.valueSize, l.settings.DiskLatency = 1_000_000, l.random.drawLogUniform(400*time.Millisecond, 800*time.Millisecond)
			l.runLoad(8 * time.Second)
			require.Positive(t, l.acknowledgedSize, "seed %d", seed)
			l.settings.DiskLatency = idleLatency
		})
	}
}
