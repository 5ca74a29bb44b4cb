package configuration

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestCommandsChangeNothingWhileTheConfigurationIsUnknown(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "former")
	readFiles := func() map[string]string {
		contents := map[string]string{}
		for _, path := range c.listPaths("operator/security/*") {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(content)
		}
		return contents
	}
	expectedFiles := readFiles()
	requireRefusals := func(cause string) {
		for _, command := range []string{
			"user rotate admin", "user remove former", "user add later read-only", "user set-role former read-only", "user set-rules former --allow=@read",
			"user revoke-previous former", "user list", "restart --all", "drain m1", "member list",
		} {
			require.Contains(t, c.requireFailure(strings.Fields(command)...), cause, command)
			require.Equal(t, expectedFiles, readFiles(), command)
		}
	}
	c.killMachines(firstMachines...)
	requireRefusals("no node in the cluster file responds")
	c.removePath("", "m3")
	c.startMachines("m3")
	requireRefusals("only nodes without data respond")

	c.startMachines("m1", "m2")
	c.waitForOutput("stored the users", "user", "remove", "former")
	c.waitForReply("WRONGPASS", seeds[2], "former", "PING")
}

func TestRotationInAnOutageKeepsTheSecretWithAClusterFileFromBeforeInit(t *testing.T) {
	c, _ := startClusterWithUsers(t)
	c.copyFile("first/cluster.toml", "operator/cluster.toml")
	c.killMachines(firstMachines...)
	require.Contains(t, c.requireFailure("user", "rotate", "admin"), "add --offline")
	c.removePath("", "m3")
	c.startMachines("m3")
	require.Contains(t, c.requireFailure("user", "rotate", "admin"), "add --offline")
	c.startMachines("m1", "m2")
	c.waitForOutput("stored the users", "user", "rotate", "admin")
}

func TestWithdrawalsInAnOutageFailWithAClusterFileFromBeforeInit(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "former")
	c.copyFile("first/cluster.toml", "operator/cluster.toml")
	expectedUsers, err := os.ReadFile(c.getPath("operator/security/users.toml"))
	require.NoError(t, err)
	c.killMachines(firstMachines...)
	for _, wipedMachines := range [][]string{nil, {"m3"}, {"m2"}} {
		c.removePath("", wipedMachines...)
		c.startMachines(wipedMachines...)
		for _, command := range []string{"rotate admin", "remove former", "set-role former read-only", "set-rules former --allow=@read", "revoke-previous former"} {
			require.Contains(t, c.requireFailure(strings.Fields("user "+command)...), "add --offline", command)
		}
	}
	actualUsers, err := os.ReadFile(c.getPath("operator/security/users.toml"))
	require.NoError(t, err)
	require.Equal(t, expectedUsers, actualUsers)
	c.startMachines("m1")
	require.Regexp(t, `former +read-write +1 `, c.requireSuccess("user", "list"))
	require.Contains(t, c.waitForFirstReply(seeds[2], "former"), unconfirmedUsersReply)
}

func TestUserCommandsEditTheFileBeforeInit(t *testing.T) {
	c := startMachines(t, "--tls")
	c.requireSuccess("user", "add", "first", "read-write")
	c.requireSuccess("user", "remove", "first")
	c.killMachines(firstMachines...)
	assert.Contains(t, c.requireSuccess("user", "add", "second", "read-write"), "only this host's users.toml")
	c.requireSuccess("user", "set-role", "second", "feed", "--offline")
	assert.Regexp(t, `second +feed`, c.requireSuccess("user", "list"))
}

func TestUserCommandWithoutAGroupNeedsOnlyOneNodeOfEachMachine(t *testing.T) {
	c, _ := startClusterWithUsers(t)
	nodes := c.getClient().GetCluster().Nodes
	c.removePath("configuration", firstMachines...)
	c.startMachines("m1", "m2")
	client := c.getClient()
	for _, node := range nodes {
		if node.Shard > 0 && node.Machine != "m3" {
			require.NoError(t, supervisor.Directory(c.getPath(node.Machine)).HoldNode(node.ID))
			testcluster.WaitUntil(t, func() error { return killGroupNode(t.Context(), client, node) })
		}
	}
	for range 5 {
		c.requireSuccess("user", "list")
	}
}

func TestCommandThatBeginsWithoutTheDocumentStoresItsPlan(t *testing.T) {
	for name, runCommand := range map[string]func(context.Context, *member.Operator) error{
		"drain":   func(ctx context.Context, o *member.Operator) error { return o.DrainMachine(ctx, "m3") },
		"restart": func(ctx context.Context, o *member.Operator) error { return o.PlanRestart(ctx, []string{"m3"}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			ctx, client := testcluster.NewContext(t), adminclient.NewClient(c.getClient().GetCluster())
			c.removePath("configuration", "m1")
			c.killMachines("m2", "m3")
			c.startMachines("m1")
			var operator *member.Operator
			testcluster.WaitUntil(t, func() (err error) {
				operator, err = member.NewOperator(ctx, client, member.Options{Parallelism: member.DefaultParallelism, Command: name, OnProgress: func(string) {}})
				return err
			})
			c.startMachines("m2", "m3")
			c.waitForGroupLeader()
			testcluster.WaitUntil(t, func() error {
				_, err := testcluster.RunCommand(t, c.addFile([]string{"status"})...)
				return err
			})
			require.NoError(t, runCommand(ctx, operator))
			assert.Contains(t, c.requireSuccess("plan", "list"), name)
		})
	}
}

func TestRevocationInstallsTheSecretOfAnInterruptedRotation(t *testing.T) {
	c, seeds := startClusterWithUsers(t)
	c.copyFile("operator/security/admin.secret", "operator/security/previous.secret")
	directory := security.Directory(c.getPath("operator/security"))
	// This is the command up to the point at which the cluster has stored the change.
	_, _, err := c.getClient().EditUsers(t.Context(), directory.NewSecretRotation("admin"))
	require.NoError(t, err)
	assert.Contains(t, c.requireSuccess("user", "revoke-previous", "admin"), "wrote "+directory.GetSecretFile("admin"))
	c.waitForReply("PONG", seeds[0], "admin", "PING")
	c.copyFile("operator/security/previous.secret", "operator/security/admin.secret")
	c.waitForReply("WRONGPASS", seeds[0], "admin", "PING")
}

func TestEachRestoreTakesTheNewestUsersOfTheBackups(t *testing.T) {
	c, seeds := startClusterWithUsers(t)
	c.requireSuccess("user", "add", "former", "read-write")
	c.requireSuccess("backup", "--output", c.getPath("older"))
	c.requireSuccess("user", "remove", "former")
	c.requireSuccess("backup", "--output", c.getPath("newer"))
	c.copyFile("application/users.toml", "operator/security/users.toml")
	for index, step := range []struct{ backupName, expectedReply string }{{"older", "PONG"}, {"newer", "WRONGPASS"}, {"older", "WRONGPASS"}} {
		c.removePath("", firstMachines...)
		c.copyFile("operator/cluster.toml", "first/cluster.toml")
		c.startMachines(firstMachines...)
		output := c.requireSuccess("restore", "--input", c.getPath(step.backupName))
		require.Equal(t, index == 2, strings.Contains(output, "not restoring the users"), output)
		c.waitForReply(step.expectedReply, seeds[0], "former", "PING")
		c.requireSuccess("certs", "status")
	}
}
