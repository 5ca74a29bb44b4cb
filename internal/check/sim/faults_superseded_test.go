package sim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReturnToRolledBackDirectoryKeepsRecoverFlag(t *testing.T) {
	const seed = 20216074
	var trace strings.Builder
	c := newCluster(seed, drawSettings(seed), Options{Trace: &trace})
	defer c.closeNodes()
	require.Nil(t, c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		generator, target := newFaultGenerator(c), c.nodes[0]
		generator.images[target] = target.disk.CaptureImage(dataDirectory)
		require.True(t, generator.rollBackWithRecovery(target, 0))
		require.True(t, generator.returnToEarlierDirectory(target, c.scaleTimeout(0.1)))
		c.runFor(c.scaleTimeout(0.1))
	}))
	require.Equal(t, 1, strings.Count(trace.String(), "recovery was requested with --recover"), "starts of the rolled-back directory with --recover")
}
