package sim

import "testing"

func TestReadsContinueWithoutLeaderAndWithDegradedFollowers(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		runOnConvergedShard(t, func(s *settings) { s.NodeCount = nodeCount }, func(d *divergence) { d.checkDegradedReads() })
	}
}
