package sim

import (
	"errors"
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

// The leader records a recovery that a power loss keeps the recovering node from storing.
func TestSupersededNodeStaysDamagedWhileItsPeersAreDown(t *testing.T) {
	runOnConvergedShard(t, func(s *settings) { s.NodeCount = 3 }, func(d *divergence) {
		target := d.followers[0]
		target.stallDiskFor(never)
		target.isDamaged = true
		target.process.replica.RequireRecovery(errors.New("a peer knows a later batch"))
		require.True(t, d.runUntil(d.scaleTimeout(1), func() bool { return d.leader.process.replica.GetGeneration(target.id).Index > 0 }))
		d.runFor(d.scaleTimeout(0.2))
		d.leader.endProcess(exitPowerLoss, never)
		d.followers[1].endProcess(exitPowerLoss, never)
		target.endProcess(exitPowerLoss, 0)
		target.stallDiskFor(0)
		require.True(t, d.runUntil(d.scaleTimeout(1), target.isLoaded))
		require.True(t, target.isDamaged, "seed %d, before the recovery", d.seed)

		d.checkConvergence()
		require.True(t, d.runUntil(d.scaleTimeout(1), func() bool { return !target.isDamaged }), "seed %d, after the recovery", d.seed)
	})
}
