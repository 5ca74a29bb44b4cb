package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestLeaderReleasesAlthoughEachReconnectionConfirmsARound(t *testing.T) {
	// In each period a link of the leader delivers two heartbeats and one entry.
	const reconnectionPeriod = 4 * time.Second
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.startIncrements(5 * time.Millisecond)
		blockedUntil, startTime := map[raft.NodeID]time.Duration{}, c.now
		c.interceptMessage = func(message *raft.Message, _ []byte) bool {
			switch {
			case message.From != leader.id:
				return false
			case c.now < blockedUntil[message.To]:
				return true
			case len(message.Entries) == 0:
				return false
			case message.Type != raft.MessageAppend || message.Append.Previous.Index != message.Append.Match || (c.now-startTime)%reconnectionPeriod < 2*c.settings.Timing.HeartbeatInterval:
				return true
			}
			truncated, peer, remaining := *message, message.To, reconnectionPeriod-(c.now-startTime)%reconnectionPeriod
			truncated.Entries, blockedUntil[peer] = message.Entries[:1], c.now+remaining
			c.transmitMessage(&c.links[leader.id][peer], c.nodes[peer-1], raft.AppendMessage(nil, &truncated))
			c.scheduleTask(remaining, func() { leader.postTask(func() { leader.process.replica.ReportConnected(peer) }) })
			return true
		}
		c.requireSuccessor(t, leader, c.scaleTimeout(2))
	})
}

func TestLeaderReleasesIfItsOnlyLinkIsTooNarrowForALease(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.settings.RequestTimeout = c.scaleTimeout(1)
		leader.endProcess(exitKill, 0)
		c.setRanking(leader.id)
		c.runFor(3 * c.settings.RebalanceDelay)
		require.True(t, leader.isLeader(), "seed %d", c.seed)
		followers := c.listOtherNodes(leader)
		for _, n := range followers[len(followers)/2:] {
			c.cutPair(leader, n)
		}
		// The full queue delays the responses beyond the lease, and drops the answers to checks.
		for _, n := range followers {
			route := &c.links[n.id][leader.id]
			route.delay, route.delayedUntil, route.filteredUntil = 4*time.Second, never, never
			route.isDropped = func(message *raft.Message) bool { return message.Type == raft.MessagePingResponse }
		}
		c.requireSuccessor(t, leader, c.scaleTimeout(2))
	})
}

// The snapshot delays the heartbeats of its sender, so the other holder of the data always seems faster.
func TestTakeoverCompletesSnapshotOnSaturatedLinks(t *testing.T) {
	const dataSize = 8 << 20
	fastTiming := raft.Timing{
		ElectionTimeout: time.Second, LeaseDuration: 900 * time.Millisecond, MaxClockDrift: 0.005,
		MaxClockPause: 50 * time.Millisecond, HeartbeatInterval: 50 * time.Millisecond,
	}
	for timing, linkRates := range map[raft.Timing][]float64{
		fastTiming:              {1.8e6, 1.4e6, 1e6},
		raft.NewDefaultTiming(): {500e3, 200e3, 100e3},
	} {
		for _, linkRate := range linkRates {
			t.Run(fmt.Sprintf("E=%v,rate=%v", timing.ElectionTimeout, linkRate), func(t *testing.T) {
				t.Parallel()
				runSnapshotTakeover(t, timing, dataSize, linkRate, func(c *cluster) {
					c.requireService(t, c.scaleTimeout(2)+2*computeTransferTime(dataSize, linkRate))
				})
			})
		}
	}
}

// About 3% of the seeds fail if the leader repeats its electability checks with each heartbeat.
func TestWinnerOnNarrowLinksResumesWritesInTime(t *testing.T) {
	const firstSeed, seedCount, delay = 120_100_000, 200, 170 * time.Millisecond
	for seed := range uint64(seedCount) {
		c := newCluster(firstSeed+seed, settings{
			NodeCount: 5, PreferredLeader: 5, RequestTimeout: 150 * time.Millisecond, RebalanceDelay: 500 * time.Millisecond,
			Timing:      raft.Timing{ElectionTimeout: time.Second, LeaseDuration: 900 * time.Millisecond, MaxClockDrift: 0.005, HeartbeatInterval: 25 * time.Millisecond},
			LinkLatency: 300 * time.Microsecond, DiskLatency: 150 * time.Microsecond, Jitter: 2,
			SegmentSize: 32 << 10, SnapshotLogSize: 4 << 20, RetainedLogSize: 1000, SnapshotChunkSize: 500,
		}, Options{})
		violation := c.catchViolation(func() {
			c.initializeShard()
			c.checkConvergence()
			c.runFor(c.scaleTimeout(2))
			leader := c.findLeader()
			followers := drawPermutation(c.random, c.listOtherNodes(leader))
			slow := followers[0]
			followers[1].endProcess(exitPowerLoss, never)
			c.forEachLink(func(from, to *node, route *link) {
				if from == slow || to == slow {
					route.byteDuration, route.maxQueueDelay = delay/1000, delay
				}
			})
			// Only slow receives the last entry, so it has the best log.
			duration := c.random.drawUniform(c.scaleTimeout(0.9), c.scaleTimeout(1.1))
			c.cutLinks(duration, func(from, to *node) bool { return to == leader || from == leader && to != slow })
			newFaultGenerator(c).scheduleWrites(1, time.Millisecond)
			c.runFor(duration)
			c.checkServiceResumes(map[*node]time.Duration{slow: delay})
		})
		c.closeNodes()
		require.Nil(t, violation, "%v", violation)
	}
}
