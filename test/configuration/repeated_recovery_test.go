package configuration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

const unknownSlotsMessage = "cannot determine whether the slots need a reassignment"

// startEpochWithoutReassignment acts like an interrupted recover of shard. It returns once the new epoch can elect a leader.
func (c *cluster) startEpochWithoutReassignment(shard int) (waitForEpoch func() error) {
	client, ctx := c.getClient(), testcluster.NewContext(c.t)
	planRecovery := func() backup.RecoveryPlan {
		plans, err := backup.PlanRecovery(ctx, client, client.GetCluster(), []int{shard}, backup.RecoveryOptions{})
		require.NoError(c.t, err)
		return plans[0]
	}
	var plan backup.RecoveryPlan
	testcluster.WaitUntil(c.t, func() error {
		if plan = planRecovery(); !plan.IsNeeded {
			return errors.New("the shard needs no recovery")
		}
		return plan.Obstacle
	})
	var group errgroup.Group
	group.Go(func() error {
		_, err := plan.ExecutePlan(ctx, client)
		return err
	})
	testcluster.WaitUntil(c.t, func() error {
		if planRecovery().IsNeeded {
			return errors.New("the new epoch cannot elect a leader")
		}
		return nil
	})
	return group.Wait
}

func startMovedCluster(t *testing.T) *cluster {
	c := startCluster(t)
	c.writeCards(1)
	c.requireSuccess("shard", "move", "--slots=0-99", "--to=1")
	return c
}

func TestCommandsFailWhileAShardWithSlotTableHasNoLeader(t *testing.T) {
	c := startMovedCluster(t)
	c.removeNodes(0, 2)
	c.waitForOutput("(?s)no shard needs recovery.*"+unknownSlotsMessage, "recover", "--shard=1")
	require.Contains(t, c.requireFailure("adopt"), unknownSlotsMessage)
}

func TestRepeatedRecoverReassignsTheSlotsOfAnEpochWithoutLeader(t *testing.T) {
	c := startMovedCluster(t)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.removeNodes(0, 2)
	c.waitForOutput("recovery is needed for 1 of the shards", "recover")
	c.openStore()
	waitForEpoch := c.startEpochWithoutReassignment(0)
	require.Contains(t, c.requireSuccess("recover", "--force"), "reassigned the slots")
	require.NoError(t, waitForEpoch())
	c.requireCards(selectValue("", "", "1"))
	require.Contains(t, c.requireFailure("restore", "--shard=0", "--input", c.getPath("backup")), "run leasekv recover --force")
}

func TestRepeatedRecoverWithoutGroupReassignsTheSlotsOfAnEpochWithoutLeader(t *testing.T) {
	c := startMovedCluster(t)
	c.removePath("configuration", firstMachines...)
	c.startMachines(firstMachines...)
	c.removeNodes(0, 2)
	c.waitForOutput("recovery is needed for 1 of the shards", "recover")
	waitForEpoch := c.startEpochWithoutReassignment(0)
	require.Contains(t, c.requireSuccess("recover", "--force"), "reassigned the slots")
	require.NoError(t, waitForEpoch())
	c.requireCards(selectValue("", "", "1"))
}
