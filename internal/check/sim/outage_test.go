package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// outageCases are the ways to lose a leader, with the time after which its followers must have a substitute.
var outageCases = map[string]struct {
	inject        func(c *cluster, n *node)
	detectionTime time.Duration
}{
	"kill":      {func(_ *cluster, n *node) { n.endProcess(exitKill, never) }, 30 * time.Millisecond},
	"pause":     {func(_ *cluster, n *node) { n.pauseFor(never) }, 550 * time.Millisecond},
	"isolation": {func(c *cluster, n *node) { c.partitionSide([]*node{n}, never) }, 550 * time.Millisecond},
	"inbound-cut": {func(c *cluster, n *node) {
		c.cutLinks(never, func(_, to *node) bool { return to == n })
	}, 800 * time.Millisecond},
}

// runOutages calls check with the substitute on which the survivors agree, after a fault of the leader under writes.
func runOutages(t *testing.T, check func(t *testing.T, c *cluster, substitute *node)) {
	t.Parallel()
	for _, options := range serviceModes {
		t.Run(fmt.Sprint("service=", options.UsesService, ",sequencing=", options.UsesSequencing), func(t *testing.T) {
			t.Parallel()
			runOutagesWith(t, options, check)
		})
	}
}

func runOutagesWith(t *testing.T, options Options, check func(t *testing.T, c *cluster, substitute *node)) {
	const seedCount, programSeedCount = 20, 10
	for name, outage := range outageCases {
		for run := range uint64(seedCount + programSeedCount) {
			t.Run(fmt.Sprint(name, "/", run), func(t *testing.T) {
				seed := run % seedCount
				settings := drawSettings(seed)
				settings.Timing, settings.RequestTimeout = raft.NewDefaultTiming(), 1500*time.Millisecond
				settings.LinkLatency, settings.DiskLatency, settings.RetainedLogSize = 200*time.Microsecond, 2*time.Millisecond, 0
				c := newCluster(seed, settings, options)
				if run >= seedCount {
					c.programs = newProgramChecker()
				}
				defer c.closeNodes()
				require.Nil(t, c.catchViolation(func() {
					c.initializeShard()
					c.checkConvergence()
					(&workload{cluster: c}).scheduleWrites(200, 2*time.Second)
					c.runFor(c.random.drawUniform(time.Second, 2*time.Second))
					leader := c.findLeader()
					outage.inject(c, leader)
					if len(c.nodes) == 5 && seed%2 == 0 {
						c.nodes[leader.id%5].endProcess(exitPowerLoss, never)
					}
					c.runFor(outage.detectionTime)
					check(t, c, findSubstitute(t, c, leader))
				}))
			})
		}
	}
}

func findSubstitute(t *testing.T, c *cluster, leader *node) (substitute *node) {
	var expectedUnreachable []raft.NodeID
	for _, n := range c.nodes {
		if n == leader || n.process == nil {
			expectedUnreachable = append(expectedUnreachable, n.id)
			continue
		}
		id := n.process.replica.GetRoute().Substitute
		require.True(t, id != raft.None && (substitute == nil || substitute.id == id), "%v names the substitute %d, others %v", n, id, substitute)
		substitute = c.nodes[id-1]
	}
	require.Equal(t, expectedUnreachable, substitute.process.replica.ListUnreachable())
	return substitute
}

func TestReadsContinueThroughAnOutageAndItsElection(t *testing.T) {
	const readInterval, maxLatency = 10 * time.Millisecond, 100 * time.Millisecond
	runOutages(t, func(t *testing.T, c *cluster, master *node) {
		for endTime := c.now + c.scaleTimeout(2); c.now < endTime; c.runFor(readInterval) {
			isAnswered := false
			request := &read{}
			sendRead := func() {
				p := master.process
				master.postTask(func() { p.openConnection().receiveRequests(request) })
			}
			request.onReply = func(_ modelState, err error) {
				if isAnswered = err == nil; !isAnswered {
					var target int
					_, parseErr := fmt.Sscanf(err.Error(), "MOVED 0 n%d", &target)
					require.NoError(t, parseErr, err)
					master = c.nodes[target-1]
					c.scheduleTask(time.Millisecond, sendRead)
				}
			}
			sendRead()
			if !c.runUntil(maxLatency, func() bool { return isAnswered }) {
				t.Fatalf("%v has not answered within %v, at %v:%s", master, maxLatency, c.now, c.describeNodes())
			}
		}
		require.True(t, master.isLeader())
	})
}

func TestOutageEndsWhenALeaderIsHeard(t *testing.T) {
	runOutages(t, func(t *testing.T, c *cluster, _ *node) {
		c.endFaults()
		c.runFor(2 * c.settings.Timing.HeartbeatInterval)
		for _, n := range c.nodes {
			require.Zero(t, n.process.replica.GetRoute().Outage, "%v:%s", n, c.describeNodes())
		}
	})
}
