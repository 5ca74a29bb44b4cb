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
	require.Contains(t, c.sendCommand(address, "removed", "PING"), "CLUSTERDOWN")
	c.startMachines("m1")
	c.waitForReply("WRONGPASS", address, "removed", "PING")
	c.waitForReply("PONG", address, "admin", "PING")
}

func TestGatewayOfAClusterWithoutAGroupAdmitsTheUsersOfItsFile(t *testing.T) {
	c, _ := startClusterWithUsers(t, "installed")
	address := c.getGatewayAddress("m3")
	c.killMachines(firstMachines...)
	c.removePath("configuration", firstMachines...)

	c.startMachines("m3", "m1")
	c.waitForReply("PONG", address, "installed", "PING")
}
