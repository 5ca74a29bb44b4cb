package configuration

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestPlanOutlastsItsCommandItsReconcilerAndTheGroup(t *testing.T) {
	c := startCluster(t)
	finishLoad := c.startLoad()
	command := testcluster.StartCommand(t, "member", "move", "--seeds", c.getGatewayAddress("m2"), "--parallel=1", "--from=m1", "m4=127.0.0.1")
	testcluster.WaitForOutput(t, command, "add learner")
	command.Kill()
	assert.Contains(t, c.requireSuccess("status"), "Plan 1 (member move --from=m1 m4=127.0.0.1) is running, after 1 of 9 steps.")

	leader := c.waitForGroupLeader()
	c.killMachines(leader.Machine)
	c.startMachines(leader.Machine, "m4")
	c.waitForOutput(`(running|done) +([2-9]|\d\d)/`, "plan", "list")
	c.stopGroup()()

	assert.Contains(t, c.requireSuccess("plan", "wait", "1"), "configuration group: remove node")
	assert.Contains(t, c.requireSuccess("status"), " of 3 machines")
	c.requireMachines("m2", "m3", "m4")
	finishLoad()

	// The machines still have the first cluster file.
	c.killMachines("m1", "m2", "m3", "m4")
	c.startMachines("m2", "m4")
	c.waitForReply("OK", c.getGatewayAddress("m4"), "", "SET", "card", "1")
	assert.Empty(t, c.listPaths("*/members.json"))
}

func TestWaitingPlanPermitsADrainAndCanBeCancelled(t *testing.T) {
	c := startCluster(t)
	move := []string{"member", "move", "--parallel=1", "--from=m1", "m4=127.0.0.1"}
	command := testcluster.StartCommand(t, c.addFile(move)...)
	testcluster.WaitForOutput(t, command, "add learner")
	require.Error(t, command.Stop())
	assert.Contains(t, command.GetOutput(), "plan 1 continues")
	repeated := testcluster.StartCommand(t, c.addFile(move)...)
	testcluster.WaitForOutput(t, repeated, "add learner")

	assert.Contains(t, c.requireFailure("member", "move", "--from=m1", "m5=127.0.0.1"), "plan 1 (member move --from=m1 m4=127.0.0.1) has yet to change shard")
	assert.Regexp(t, `m2 +127.0.0.1 +3 +0 +0 +0 +drained`, c.requireSuccess("drain", "m2"))
	assert.Contains(t, c.requireFailure("plan", "cancel", "7"), `no plan has the ID "7"`)

	c.requireSuccess("plan", "cancel", "1")
	require.Error(t, repeated.WaitForExit(testcluster.NewContext(t)))
	assert.Contains(t, repeated.GetOutput(), "plan 1 was cancelled")
	assert.Regexp(t, `1 +cancelled .*\n2 +done .* drain m2\n$`, c.requireSuccess("plan", "list"))
	c.requireMachines(firstMachines...)
}

func TestShardsServeElectAndRestartWithoutTheGroup(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("setting", "set", "memory_limit_mib=77")
	group := c.getClient().GetGroupClient().GetCluster()
	c.stopGroup()
	for _, node := range group.Nodes {
		testcluster.WaitUntil(t, func() error {
			listener, err := net.Listen("tcp", node.GetPeerAddress())
			if err == nil {
				t.Cleanup(func() { listener.Close() })
			}
			return err
		})
	}
	c.waitForReply("OK", c.getGatewayAddress("m1"), "", "SET", "card", "100")
	c.killMachines(firstMachines...)
	c.startMachines("m2", "m3")
	c.waitForReply("100", c.getGatewayAddress("m2"), "", "GET", "card")
	c.waitForReply(fmt.Sprint("maxmemory:", 77<<20), c.getClient().GetCluster().GetMachineNodes("m3")[0].GetClientAddress(), "", "INFO")
	require.NoError(t, c.getClient().WaitUntilServing(testcluster.NewContext(t)))
	testcluster.RequireSubstrings(t, c.requireSuccess("status"), "configuration down", "The configuration group has no leader.")
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	testcluster.RequireSubstrings(t, c.requireFailure("drain", "m2"), "nothing was changed", "the configuration group has no leader")
}

func TestLeaderRefusesAStepWithoutAPlan(t *testing.T) {
	client := startCluster(t).getClient()
	leader, err := client.WaitForLeader(testcluster.NewContext(t), 0)
	require.NoError(t, err)
	assert.ErrorContains(t, client.ChangeLayout(t.Context(), leader, client.GetCluster().GetLayout(0).GetNextRevision()), "change only through a plan")
}

func TestCompareAndSetLosesNoUpdateWhileLeadersAreKilled(t *testing.T) {
	const writerCount, updateCount = 4, 15
	c := startCluster(t)
	var writers errgroup.Group
	for writer := range writerCount {
		store := c.openStore()
		writers.Go(func() error {
			for index := range updateCount {
				if err := adminclient.RetryUntilSuccess(testcluster.NewContext(t), func() error {
					return store.UpdateDocument(t.Context(), func(document *configuration.Document) error {
						document.AddMachines([]topology.Machine{{Name: fmt.Sprintf("w%d-%d", writer, index), Host: "127.0.0.1"}})
						return nil
					})
				}); err != nil {
					return err
				}
				if group := store.GetClient().GetGroupClient(); writer == 0 && index%5 == 0 {
					if leader, err := group.FindLeader(t.Context(), 0); err == nil {
						assert.NoError(t, killGroupNode(t.Context(), group, leader))
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	assert.Len(t, c.openStore().GetClient().GetDocument().Machines, len(firstMachines)+writerCount*updateCount)
}

func TestPlanKeepsARunningVoterWhoseReplacementIsDown(t *testing.T) {
	c := startCluster(t)
	c.startMachines("m4")
	c.requireSuccess("member", "add", "--keep-leaders", "--shard=0", "m4=127.0.0.1")
	// This is the layout after the promotion of a replacement for node 3.
	client := c.openStore().GetClient()
	promoted := client.GetDocument().FindLayout(0).GetNextRevision()
	promoted.Nodes[3].Replaces = 3
	leader, err := client.WaitForLeader(testcluster.NewContext(t), 0)
	require.NoError(t, err)
	require.NoError(t, client.ChangeLayout(t.Context(), leader, promoted))
	c.killMachines("m4")

	testcluster.WaitForOutput(t, testcluster.StartCommand(t, c.addFile([]string{"member", "resume"})...), "node 3 runs, but its replacement does not")
	c.requireSuccess("plan", "cancel")
	c.requireMachines(firstMachines...)
}
