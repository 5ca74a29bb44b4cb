package configuration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

func TestTargetWithoutMemoryIsRefusedBeforeAndDuringAMove(t *testing.T) {
	c := startCluster(t, "--memory-limit-mib=4")
	value := strings.Repeat("v", 100_000)
	for index := range 25 {
		for _, tag := range []string{"{b}", "{c}"} { // These belong to the shards 0 and 1.
			require.Equal(t, "OK", c.sendToOwner("", "SET", fmt.Sprint(tag, index), value))
		}
	}
	require.Regexp(t, `nothing was changed: the target lacks the memory for the slots: shard 0 would hold about .* memory_limit_mib = 4`, c.requireFailure("shard", "resize", "1"))

	require.Contains(t, c.requireFailure("shard", "move", "--key=b", "--to=1"), "nothing was changed: the target lacks the memory")

	// A slot can also grow after the command's check.
	var planID uint64
	require.NoError(t, c.openStore().UpdateDocument(testcluster.NewContext(t), func(document *configuration.Document) error {
		if document.FindPlan(document.LastPlanID) == nil || document.FindPlan(document.LastPlanID).Command != "unchecked" {
			moves := []configuration.Move{{Plan: mover.Plan{Slots: slot.Set{{First: 3300, Last: 3300}}, TargetShard: 1}}}
			document.LastMoveID = max(document.LastMoveID, configuration.AdoptionID)
			document.AddPlan(configuration.Plan{Kind: configuration.KindSlots, Command: "unchecked", Moves: moves, ShardCount: 3, PreviousShardCount: 3})
		}
		planID = document.LastPlanID
		return nil
	}))
	c.waitForOutput(`incomplete .* unchecked`, "plan", "list")
	require.Contains(t, c.requireFailure("plan", "wait", fmt.Sprint(planID)), "is incomplete: did not move slots 3300-3300 from shard 0 to 1: the target lacks the memory")
	require.Regexp(t, `\n0 +25 .* 0-5460\n1 +25 .* 5461-10921\n`, c.requireSuccess("shard", "list"))
	require.Equal(t, value, c.sendToOwner("", "GET", "{b}24"))
	require.Equal(t, "OK", c.sendToOwner("", "SET", "{c}25", value))
}

func TestResizeOutlastsItsCommandAndCanBeCancelled(t *testing.T) {
	c := startCluster(t)
	c.writeKeys("", "value")
	// The first new node cannot start, so the plan waits.
	for _, name := range firstMachines {
		require.NoError(t, supervisor.Directory(c.getPath(name)).HoldNode(10))
	}
	require.Contains(t, c.requireFailure("shard", "resize", "5", "--timeout=3s"), "continues: follow it with leasekv plan wait")
	c.waitForOutput(`(?s)\n3 .* starting, without slots\n4 .* ok\n.*\(shard resize 5\) is running`, "status")
	c.requireSuccess("status")
	require.Contains(t, c.requireFailure("shard", "resize", "6"), "(shard resize 5) has not ended")
	for _, command := range [][]string{{"drain", "m3"}, {"recover"}} {
		require.Contains(t, c.requireFailure(command...), "leasekv plan cancel")
	}
	require.Contains(t, c.requireSuccess("plan", "cancel"), "retired shards 3 to 4")
	c.requireMachines(firstMachines...)

	command := testcluster.StartCommand(t, c.addFile([]string{"shard", "resize", "4"})...)
	c.waitForOutput(`shard resize 4`, "plan", "list")
	command.Kill()
	c.waitForOutput(`done +4/4 +shard resize 4`, "plan", "list")
	c.requireKeys("", "value")
}

// requireMachineCannotMoveSlots sends steps that no plan has, with the certificate of m1.
func (c *cluster) requireMachineCannotMoveSlots() {
	ctx, machine := testcluster.NewContext(c.t), adminclient.NewMachineClient(c.getClient().GetCluster(), "m1")
	for _, kind := range []kv.StepKind{kv.StepAdopt, kv.StepBegin, kv.StepOpen, kv.StepCancel, kv.StepFence, kv.StepAssign, kv.StepPurge} {
		c.requireRefusal("plans no step", func() error {
			_, err := machine.ConnectShard(ctx, 0).ProposeStep(kv.MoveStep{Kind: kind, ID: configuration.AdoptionID + 99, Slots: slot.Set{{}}})
			return err
		})
	}
	node := machine.GetCluster().Nodes[0]
	c.requireRefusal("has no move 100", func() error {
		_, err := machine.RunMove(ctx, node, adminapi.MoveRequest{ID: 100})
		return err
	})
	require.ErrorContains(c.t, machine.FoundShard(ctx, node, adminapi.FoundingRequest{Epoch: 1}), "does not start this node")
}

// requireRefusal repeats sendRequest after another error, such as a timeout or an election on a busy host. One success fails the test.
func (c *cluster) requireRefusal(expected string, sendRequest func() error) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		err := sendRequest()
		require.Error(c.t, err, "expected %q", expected)
		if strings.Contains(err.Error(), expected) {
			return nil
		}
		return fmt.Errorf("expected %q, actual %w", expected, err)
	})
}
