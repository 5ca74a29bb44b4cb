package configuration

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayOfAWipedMachineAdmitsNoUserUntilItHasTheDocument(t *testing.T) {
	c, _ := startClusterWithUsers(t, "removed")
	address := c.getGatewayAddress("m3")
	c.requireSuccess("user", "remove", "removed")
	c.killMachines(firstMachines...)
	c.removePath("", "m3")

	c.startMachines("m3")
	require.Contains(t, c.waitForFirstReply(address, "removed"), "TRYAGAIN this server cannot fetch the current users")
	c.startMachines("m1", "m2")
	c.waitForReply("WRONGPASS", address, "removed", "PING")
	c.waitForReply("PONG", address, "admin", "PING")
}

func TestNodesOfAWipedMachineAdmitNoUserUntilItHasTheDocument(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "removed")
	c.requireSuccess("user", "remove", "removed")
	c.killMachines(firstMachines...)
	c.removePath("", "m3")
	for range 2 { // The second start finds the files of the first.
		c.killMachines("m3")
		c.startMachines("m3")
		require.Contains(t, c.sendCommand(seeds[0], "removed", "PING"), "CLUSTERDOWN")
	}
	c.startMachines("m1", "m2")
	c.waitForReply("WRONGPASS", seeds[0], "removed", "PING")
	c.waitForReply("PONG", seeds[0], "admin", "PING")
}
