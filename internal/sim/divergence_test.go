package sim

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/kv"
	"github.com/bellhaven-pay/leasekv/internal/replica"
)

func TestLeaderReportsADivergentFollowerUntilItIsRepaired(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(seed, drawSettings(seed), Options{})
		violation := c.catchViolation(func() {
			c.initializeShard()
			c.checkConvergence()
			c.runFor(c.scaleTimeout(0.1))
			leader := c.findLeader()
			follower := c.nodes[int(leader.id)%len(c.nodes)]
			applyOutsideLog := func(command kv.Command) {
				require.NoError(t, follower.process.replica.GetState().ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
				c.runFor(3 * c.settings.Timing.HeartbeatInterval)
			}
			applyOutsideLog(newSetCommand("stray", []byte("1")))
			status := leader.process.replica.GetStatus()
			if difference := cmp.Diff([]replica.Divergence{{Peer: follower.id, Index: status.AppliedIndex}}, status.Divergences); difference != "" {
				t.Errorf("seed %d (-expected +actual):\n%s", seed, difference)
			}
			applyOutsideLog(kv.Command{Op: kv.OpDel, Keys: [][]byte{[]byte("stray")}})
			if actual := leader.process.replica.GetStatus().Divergences; len(actual) > 0 {
				t.Errorf("seed %d: expected no divergence after the repair, actual %v", seed, actual)
			}
		})
		c.closeNodes()
		if violation != nil {
			t.Error(violation)
		}
	}
}
