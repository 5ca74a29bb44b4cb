package configuration

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// installBinary points the program of the named machine, which its supervisor resolves at each start of a node, to target.
func (c *cluster) installBinary(name, target string) {
	require.NoError(c.t, os.Symlink(target, c.getPath("staged-binary")))
	require.NoError(c.t, os.Rename(c.getPath("staged-binary"), c.getPath("leasekv-"+name)))
}

// startReleasedCluster returns a cluster that release 0.5.0 runs and has initialized, and a function that runs a command of that release.
func startReleasedCluster(t *testing.T, arguments ...string) (c *cluster, runReleased func(arguments ...string)) {
	const variable = "LEASEKV_FIFTH_RELEASE_BINARY"
	released := os.Getenv(variable)
	if released == "" {
		t.Skipf("set %s to the binary of 0.5.0", variable)
	}
	c = startMachines(t, arguments...)
	c.removePath("", firstMachines...)
	for _, name := range firstMachines {
		c.installBinary(name, released)
		command := exec.Command(c.getPath("leasekv-"+name), "machine", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name))
		command.Env = append(command.Environ(), testcluster.FormatStateVariable(t))
		process, err := supervisor.StartCommand(command)
		require.NoError(t, err)
		t.Cleanup(process.Kill)
		c.supervisors[name] = process
	}
	runReleased = func(arguments ...string) {
		t.Helper()
		output, err := exec.CommandContext(testcluster.NewContext(t), released, c.addFile(arguments)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runReleased("init")
	return c, runReleased
}

func TestRollingUpgradeKeepsTheUsersInEffect(t *testing.T) {
	c, runReleased := startReleasedCluster(t, "--tls")
	for _, name := range []string{"payments", "offline", "former"} {
		runReleased("user", "add", name, "read-write")
	}
	var addresses []string
	for _, name := range firstMachines {
		addresses = append(addresses, c.getGatewayAddress(name), c.getClient().GetCluster().GetMachineNodes(name)[0].GetClientAddress())
	}
	runReleased("user", "remove", "offline", "--offline")
	c.copyFile("operator/security/users.toml", "first/security/users.toml")
	for _, node := range c.getClient().GetCluster().Nodes { // restart asks a random one of each machine.
		c.waitForReply("WRONGPASS", node.GetClientAddress(), "offline", "PING")
	}
	require.NoError(t, os.Remove(c.getPath("operator/security/authority.pem")))
	c.installBinary("m1", testcluster.GetBinary(t))
	require.Contains(t, c.requireFailure("restart", "m1"), "leasekv user set-role")
	runReleased("user", "set-role", "admin", "admin")

	for _, name := range firstMachines {
		c.installBinary(name, testcluster.GetBinary(t))
		if c.requireSuccess("restart", name); name == "m1" {
			c.requireSuccess("user", "remove", "former")
		}
		for _, address := range addresses {
			c.waitForReply("PONG", address, "payments", "PING")
			require.Contains(t, c.sendCommand(address, "former", "PING"), "WRONGPASS")
			require.Contains(t, c.sendCommand(address, "offline", "PING"), "WRONGPASS")
		}
	}
	c.requireRestartableGroup(firstMachines...)
	c.waitForReply("OK", addresses[0], "payments", "SET", "card", "1")
}

func TestUpgradedMachineRefusesToUndoAnOfflineRemoval(t *testing.T) {
	c, runReleased := startReleasedCluster(t, "--tls")
	runReleased("user", "add", "former", "read-write")
	runReleased("user", "remove", "former", "--offline")
	c.copyFile("operator/security/users.toml", "first/security/users.toml")
	c.waitForReply("WRONGPASS", c.getClient().GetCluster().GetMachineNodes("m1")[0].GetClientAddress(), "former", "PING") // The node has reloaded the file.
	c.stopMachines("m3")
	actual := testcluster.RequireFailure(t, "machine", "--config", c.getPath("first/cluster.toml"), "--name=m3", "--data-dir", c.getPath("m3"))
	require.Contains(t, actual, "has changes that the configuration group lacks")

	runReleased("user", "add", "payments", "read-write")
	c.startMachines("m3")
	c.waitForReply("PONG", c.getGatewayAddress("m3"), "payments", "PING")
	require.Contains(t, c.sendCommand(c.getGatewayAddress("m3"), "former", "PING"), "WRONGPASS")
}
