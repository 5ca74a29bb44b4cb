package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// recoverInitialSlotTable is checkEpochWithDisabledSlots for a log with an initial slot table.
func (i *faultGenerator) recoverInitialSlotTable() {
	leader := i.findLeader().process.replica
	if leader.ProposeCommand(kv.AppendCreateSlotTable(nil, slot.NewFullSet()), &uncheckedWrite{}) == nil { // A member may have an older build.
		i.checkConvergence()
		i.checkEpochWithDisabledSlots()
	}
}

// checkEpochWithDisabledSlots recovers the shard. No member may serve a slot in the new epoch, also after a power loss.
func (c *cluster) checkEpochWithDisabledSlots() {
	expected := slot.NewFullSet()
	newFaultGenerator(c).replaceEpoch(expected...)
	c.endFaults()
	for range 2 {
		if !c.pollUntil(c.scaleTimeout(6), c.haveMembersConverged) {
			c.reportViolation(CheckLiveness, "the members have not converged:%s", c.describeNodes())
		}
		for _, n := range c.nodes {
			status := n.process.replica.GetState().GetSlotStatus()
			if actual := status.ListSlots(kv.SlotDisabled); !slices.Equal(actual, expected) || n.process.replica.ServesSlot(0) {
				c.reportViolation(CheckEqualState, "%v has the disabled slots %q, expected %q", n, actual, expected)
			}
		}
		for _, n := range c.nodes {
			n.endProcess(exitPowerLoss, 0)
		}
	}
}

func TestEveryMemberOfARecoveredEpochHasItsDisabledSlots(t *testing.T) {
	t.Parallel()
	for _, options := range serviceModes {
		for seed := range uint64(40) {
			c := newCluster(seed, drawSettings(seed), options)
			require.Nil(t, c.catchViolation(func() {
				c.initializeShard()
				c.checkConvergence()
				c.checkEpochWithDisabledSlots()
			}), "%+v", options)
			c.closeNodes()
		}
	}
}
