package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureFullRestart stores dataSize bytes and restarts all nodes, each of which reads 250 KB/s. It returns
// the times from the restart until a majority has loaded and until a lease begins, in election timeouts.
func measureFullRestart(t *testing.T, dataSize int) (loadTime, resumeTime float64) {
	t.Helper()
	const valueSize = 32 << 10
	runOnLargeShard(t, func(c *cluster) {
		c.storeFullSnapshot(catchUpCase{keyCount: dataSize / valueSize, valueSize: valueSize, writeRate: 8e6})
		c.settings.ReadByteDuration = 4 * time.Microsecond
		for _, n := range c.nodes {
			n.endProcess(exitKill, 0)
		}
		start := c.now
		hasMajorityLoaded := func() bool { return 2*len(slices.DeleteFunc(slices.Clone(c.nodes), (*node).isLoaded)) < len(c.nodes) }
		require.True(t, c.pollUntil(c.scaleTimeout(20), hasMajorityLoaded), c.describeNodes())
		loadTime = float64(c.now-start) / float64(c.scaleTimeout(1))
		c.requireService(t, c.scaleTimeout(20))
		resumeTime = float64(c.now-start) / float64(c.scaleTimeout(1))
		c.checkConvergence()
	})
	t.Logf("dataSize %d: loadTime %.2f, resumeTime %.2f", dataSize, loadTime, resumeTime)
	return loadTime, resumeTime
}

func TestFullRestartWithLittleDataResumesInTwoElectionTimeouts(t *testing.T) {
	t.Parallel()
	_, resumeTime := measureFullRestart(t, 64<<10)
	require.LessOrEqual(t, resumeTime, 2.0)
}

// This is an expected failure (journal/slow-load-after-full-restart.md). Once the shard serves
// in two election timeouts, require that instead, and remove the README's known issue on full restarts.
func TestKnownIssueFullRestartExceedsTwoElectionTimeouts(t *testing.T) {
	t.Parallel()
	loadTime, resumeTime := measureFullRestart(t, 6<<20)
	require.Greater(t, resumeTime, 2.0, "the known issue is fixed")
	require.LessOrEqual(t, resumeTime-loadTime, 2.0, "the delay has a cause other than the load")
}
