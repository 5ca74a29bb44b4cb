package configuration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestMachinesThatHaveAllLostTheConfigurationRefuseAnOutdatedUsersFile(t *testing.T) {
	for name, testCase := range map[string]struct {
		applyRemedy         func(c *cluster)
		expectedFormerReply string
	}{
		"adopt":        {func(c *cluster) { c.requireSuccess("adopt") }, "WRONGPASS"},
		"current file": {func(c *cluster) { c.copyFile("operator/security/users.toml", "first/security/users.toml") }, "WRONGPASS"},
		"offline edit": {func(c *cluster) {
			c.requireSuccess("user", "add", "later", "read-write", "--offline")
			c.copyFile("operator/security/users.toml", "first/security/users.toml")
		}, "WRONGPASS"},
		"restore": {func(c *cluster) {
			c.removePath(".", firstMachines...)
			c.startMachines(firstMachines...)
			c.requireSuccess("restore", "--input", c.getPath("backup"))
		}, "WRONGPASS"},
		"second init with older users": {func(c *cluster) {
			c.copyFile("first/security/users.toml", "operator/security/users.toml")
			c.resetMachines(firstMachines...)
			c.removePath(".", firstMachines...)
			c.startMachines(firstMachines...)
			c.requireSuccess("init")
		}, "PONG"},
		"adopt with older users": {func(c *cluster) {
			c.copyFile("first/security/users.toml", "operator/security/users.toml")
			c.requireSuccess("adopt")
		}, "PONG"},
	} {
		t.Run(name, func(t *testing.T) {
			c, seeds := startClusterWithUsers(t, "former", "payments")
			gatewayAddress := c.getGatewayAddress("m1")
			addresses := append([]string{gatewayAddress}, seeds...)
			c.requireSuccess("user", "remove", "former")
			c.requireSuccess("backup", "--output", c.getPath("backup"))
			c.removePath("configuration", firstMachines...)
			c.startMachines(firstMachines...)
			testcluster.WaitUntil(t, func() error { // From then on, the machines would admit the users of a current file.
				if !c.getClient().IsUnadopted(t.Context()) {
					return errors.New("no shard's majority reports that the cluster has no document")
				}
				return nil
			})
			for _, address := range addresses {
				c.waitForReply("cannot fetch the current users", address, "payments", "GET", "card")
				require.Contains(t, c.sendCommand(address, "former", "SET", "card", "0"), "cannot fetch the current users")
			}

			testCase.applyRemedy(c)
			c.waitForReply("OK", gatewayAddress, "payments", "SET", "card", "1")
			for _, address := range addresses {
				c.waitForReply("PONG", address, "payments", "PING")
				c.waitForReply(testCase.expectedFormerReply, address, "former", "PING")
			}
		})
	}
}

// resetMachines stops the machines, and removes their identity files.
func (c *cluster) resetMachines(names ...string) {
	c.stopMachines(names...)
	for _, name := range names {
		testcluster.RequireSuccess(c.t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name))
	}
}
