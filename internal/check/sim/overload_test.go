package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// maxBulkPipelineSize is the size of the unanswered writes of a bulkLoader.
const maxBulkPipelineSize = 4 << 20

// bulkLoader is a pipelining client that always has more writes than the leader admits.
type bulkLoader struct {
	*cluster
	leader    *node
	valueSize int
	// next is the write that the leader did not admit.
	next                          *write
	pendingSize, acknowledgedSize int
}

func (l *bulkLoader) fillPipeline() {
	for l.pendingSize < maxBulkPipelineSize {
		if l.next == nil {
			l.next = l.registerWrite(newSetCommand("filler-0", fmt.Appendf(make([]byte, l.valueSize), "%d", len(l.writes))))
		}
		attempt := &writeAttempt{write: l.next, node: l.leader, precedingSize: l.pendingSize, onReply: func(_ outcome, err error) {
			if l.pendingSize -= l.valueSize; err == nil {
				l.acknowledgedSize += l.valueSize
			} else if !errors.Is(err, replica.ErrThrottled) {
				l.reportViolation(CheckLiveness, "a bulk write failed without a fault: %v", err)
			}
		}}
		if l.pendingSize += l.valueSize; !l.proposeWrite(attempt) {
			return
		}
		l.next = nil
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
		run(&bulkLoader{cluster: c, leader: c.findLeader(), valueSize: drawElement(c.random, 1<<10, 10<<10, 100<<10)})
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
