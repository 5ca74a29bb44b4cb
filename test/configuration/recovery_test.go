package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestRecoverStartsANewGroupFromTheLastCopy(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("setting", "set", "memory_limit_mib=64")
	command := testcluster.StartCommand(t, c.addFile([]string{"member", "move", "--parallel=1", "--from=m1", "m4=127.0.0.1"})...)
	testcluster.WaitForOutput(t, command, "add learner")
	former := c.openStore().GetClient().GetDocument()
	c.removePath("configuration", "m1", "m2")
	c.startMachines("m1")

	assert.Contains(t, c.requireFailure("recover", "--force"), "machines that do not respond (m2)")
	c.startMachines("m2")
	c.waitForOutput("recovery is needed for the configuration group", "recover")
	assert.Contains(t, c.requireSuccess("recover", "--force"), "the configuration group runs on m1, m2, m3")
	testcluster.WaitForOutput(t, command, "the configuration no longer has it")
	c.requireSuccess("plan", "wait")
	assert.Regexp(t, `memory_limit_mib +64 +setting set\n`, c.requireSuccess("setting", "list"))

	client := c.openStore().GetClient()
	leader, err := client.WaitForLeader(testcluster.NewContext(t), 1)
	require.NoError(t, err)
	delayed := client.GetDocument().FindLayout(1).GetNextRevision()
	delayed.GroupEpoch = former.Revision.Epoch
	assert.ErrorContains(t, client.ChangeLayout(t.Context(), leader, delayed), "which a recover has replaced")
	assert.Greater(t, client.GetDocument().LastNodeID, former.LastNodeID)

	c.requireSuccess("member", "cancel")
	c.requireMachines(firstMachines...)
	c.requireRestartableGroup(firstMachines...)
}

// The former machines have lost their nodes' directories and their identity files, and no current member runs.
func TestOutdatedClusterFileReplacesNoShardThatHasMoved(t *testing.T) {
	c := startCluster(t)
	c.waitForReply("OK", c.getGatewayAddress("m1"), "", "SET", "card", "100")
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	firstDocument := c.getClient().GetDocument()
	c.startMachines("m4", "m5", "m6")
	for index, name := range firstMachines {
		c.requireSuccess("member", "move", "--from", name, fmt.Sprintf("m%d=127.0.0.1", index+4))
		require.NotContains(t, c.supervisors[fmt.Sprint("m", index+4)].GetOutput(), `msg="node exited"`)
	}
	c.killMachines("m4", "m5", "m6")
	c.removePath("", firstMachines...)
	for _, name := range firstMachines {
		testcluster.RequireSuccess(t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name)
	}
	c.startMachines(firstMachines...)
	outdated := []string{"--config", c.getPath("first/cluster.toml"), "--shard=0"}
	assert.Contains(t, testcluster.RequireFailure(t, append([]string{"restore", "--input", c.getPath("backup")}, outdated...)...), "no responding node knows it")

	// Machines that were down during the move keep an outdated document, which its group does not confirm.
	c.killMachines(firstMachines...)
	for _, name := range firstMachines {
		require.NoError(t, supervisor.Directory(c.getPath(name)).GetDocumentCache().SaveDocument(firstDocument))
	}
	c.startMachines(firstMachines...)
	assert.Contains(t, testcluster.RequireFailure(t, append([]string{"restore", "--input", c.getPath("backup")}, outdated...)...), "the configuration group has no leader")
	c.killMachines("m3")
	assert.Contains(t, testcluster.RequireFailure(t, append([]string{"recover", "--force", "--start-empty"}, outdated...)...), "machines that do not respond (m3)")
}

func TestFullRestoreBringsBackSettingsAndUsers(t *testing.T) {
	c := startCluster(t, "--tls")
	c.requireSuccess("user", "add", "payments", "read-write")
	c.requireSuccess("setting", "set", "memory_limit_mib=64")
	c.waitForReply("OK", c.getGatewayAddress("m1"), "payments", "SET", "card", "100")
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	former := c.getClient().GetDocument()
	c.removePath("", firstMachines...)
	firstUsers, err := security.Directory(c.getPath("first/security")).ReadUsers()
	require.NoError(t, err)
	require.NoError(t, security.Directory(c.getPath("operator/security")).SaveUsers(firstUsers))

	c.startMachines(firstMachines...)
	c.requireSuccess("restore", "--input", c.getPath("backup"))
	assert.NotEqual(t, former.Incarnation, c.getClient().GetDocument().Incarnation)
	c.waitForReply("100", c.getGatewayAddress("m2"), "payments", "GET", "card")
	assert.Regexp(t, `memory_limit_mib +64 +setting set\n`, c.requireSuccess("setting", "list"))
	c.requireSuccess("drain", "m1")
	c.requireRestartableGroup(firstMachines...)
}

func TestConcurrentCommandsResumeAKilledAdoption(t *testing.T) {
	c := startMachines(t)
	_, err := c.getClient().InitializeCluster(testcluster.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, c.getClient().WaitUntilServing(testcluster.NewContext(t)))
	assert.Contains(t, c.requireFailure("setting", "list"), "run leasekv adopt")
	c.waitForOutput("warning: the cluster has no configuration group", "status")
	finishLoad := c.startLoad()

	planned, err := configuration.NewDocument(c.getClient().GetCluster(), "")
	require.NoError(t, err)
	held := planned.Group.Nodes[0]
	require.NoError(t, supervisor.Directory(c.getPath(held.Machine)).HoldNode(held.ID))
	killed := testcluster.StartCommand(t, c.addFile([]string{"adopt"})...)
	testcluster.WaitForValue(t, "3", func() string { return fmt.Sprint(len(c.listPaths("*/configuration/document"))) })
	killed.Kill()
	require.NoError(t, supervisor.Directory(c.getPath(held.Machine)).ReleaseNode(held.ID))

	second := testcluster.StartCommand(t, "adopt", "--config", c.getPath("first/cluster.toml"))
	assert.Contains(t, c.requireSuccess("adopt"), "the configuration group runs on m1, m2, m3")
	require.NoError(t, second.WaitForExit(testcluster.NewContext(t)))
	assert.Regexp(t, `COMMAND\n1 +done +3/3 +adopt\n$`, c.requireSuccess("plan", "list"))
	c.requireMachines(firstMachines...)
	for _, shard := range c.openStore().GetClient().GetDocument().Shards {
		assert.EqualValues(t, configuration.FirstEpoch, shard.Layout.GroupEpoch)
	}
	finishLoad()
}

func TestWipedMachinesThatKnowNoSurvivorJoinARecoveredGroup(t *testing.T) {
	c := startCluster(t)
	c.startMachines("m4")
	for shard := range c.getClient().GetCluster().ShardCount {
		c.requireSuccess("member", "add", fmt.Sprint("--shard=", shard), "m4=127.0.0.1")
	}
	c.removePath("", firstMachines...)
	for _, name := range firstMachines {
		testcluster.RequireSuccess(t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name)
	}
	c.startMachines(firstMachines...)
	testcluster.RequireSubstrings(t, c.requireSuccess("recover", "--force"), "the configuration group runs on m1, m2, m3, m4", "shard 2 serves in epoch")
	c.requireSuccess("drain", "m1")
	c.requireMachines("m1", "m2", "m3", "m4")
	c.requireRestartableGroup("m1", "m2", "m3", "m4")
}
