package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// drawInitialMemberVersions gives the initial members of some runs a build without the newest feature version.
func (c *cluster) drawInitialMemberVersions() {
	if c.random.drawBool(0.2) {
		for _, n := range c.nodes {
			n.hasOlderBuild = c.random.drawBool(0.5)
		}
	}
}

func (n *node) getBuildVersion() raft.FeatureVersion {
	if n.hasOlderBuild {
		return raft.PreviousReleaseFeatureVersion
	}
	return raft.NewestFeatureVersion
}

// changeBuild upgrades a node with the older build, or else gives target that build and an empty directory.
func (i *faultGenerator) changeBuild(target *node, duration time.Duration) bool {
	for _, n := range drawPermutation(i.random, i.nodes) {
		if n.hasOlderBuild {
			n.upgradeBuild()
			return true
		}
	}
	target.hasOlderBuild = i.wipeDisk(target, duration)
	return target.hasOlderBuild
}

func (n *node) upgradeBuild() {
	if n.hasOlderBuild {
		n.hasOlderBuild = false
		n.endProcess(exitKill, 0)
	}
}

// checkFeatureVersion verifies that n applies no entry of a version that its build lacks.
func (c *cluster) checkFeatureVersion(n *node, applied raft.FeatureVersion) {
	if err := n.getBuildVersion().CheckSupport(applied); err != nil {
		c.reportViolation(CheckProcessFailure, "%v: %v", n, err)
	}
}
