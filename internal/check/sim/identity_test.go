package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdentityFilesStopForeignAndReplacedDirectories(t *testing.T) {
	t.Parallel()
	for _, options := range serviceModes {
		for seed := range uint64(20 * len(identityScenarios)) {
			c := newCluster(seed, drawSettings(seed), options)
			require.Nil(t, c.catchViolation(func() { c.checkIdentityFiles(identityScenarios[int(seed)%len(identityScenarios)]) }), "%+v", options)
		}
	}
}

// Three of five voters reboot with unproved log ends while a fourth is down. The leader has no majority, so they must not begin to recover.
func TestLateAppendsStartNoRecoveryOfAnUnprovedMajority(t *testing.T) {
	t.Parallel()
	for name, delayAppends := range map[string]func(leader *node, delay time.Duration){
		"suspended leader": (*node).suspendFor,
		"delayed links":    func(leader *node, delay time.Duration) { leader.slowDownFor(slowdown{linkDelay: delay}, delay) },
		"growing delay": func(leader *node, _ time.Duration) {
			c, maxDelay := leader.cluster, leader.cluster.scaleTimeout(4)+leader.cluster.settings.RequestTimeout
			for delay := time.Duration(0); delay < maxDelay; delay += c.scaleTimeout(0.5) {
				leader.slowDownFor(slowdown{linkDelay: delay}, maxDelay)
				c.runFor(c.scaleTimeout(0.04))
			}
			c.runFor(maxDelay)
		},
		// The answers of the resumed leader queue behind its appends, and a narrow link separates them from its release.
		"growing delay and pause": func(leader *node, _ time.Duration) {
			c, maxDelay := leader.cluster, leader.cluster.scaleTimeout(3)+leader.cluster.settings.RequestTimeout
			changeLinks := func(change func(*link)) {
				c.forEachLink(func(from, _ *node, route *link) {
					if from == leader {
						change(route)
					}
				})
			}
			for delay := time.Duration(0); delay < maxDelay; delay += c.scaleTimeout(0.25) {
				changeLinks(func(route *link) { route.delay, route.delayedUntil = delay, c.now+c.scaleTimeout(0.1) })
				c.runFor(c.scaleTimeout(0.02))
			}
			changeLinks(func(route *link) { route.byteDuration, route.maxQueueDelay = 100*time.Microsecond, maxDelay })
			leader.pauseFor(maxDelay - c.scaleTimeout(0.25))
			c.runFor(2 * maxDelay)
			changeLinks(func(route *link) { route.byteDuration = 0 })
		},
	} {
		scenario := func(c *cluster) {
			leader := c.findLeader()
			require.NotNil(t, leader, name)
			followers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == leader })
			followers[0].endProcess(exitPowerLoss, never)
			for _, n := range followers[1:] {
				n.isIdentityUnwritable = true
				n.endProcess(exitPowerLoss, 0)
			}
			c.runFor(c.scaleTimeout(0.3))
			delay := c.random.drawUniform(c.scaleTimeout(0.5), c.scaleTimeout(4)+c.settings.RequestTimeout)
			delayAppends(leader, delay)
			c.runFor(2 * delay)
			c.checkConvergence()
		}
		for seed := range uint64(20) {
			settings := drawSettings(seed)
			settings.NodeCount = 5
			c := newCluster(seed, settings, Options{})
			require.Nil(t, c.catchViolation(func() { c.checkIdentityFiles(scenario) }), name)
		}
	}
}
