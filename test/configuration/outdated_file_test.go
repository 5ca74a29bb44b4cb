package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// As after self-healing, each machine still runs, but with another node on other ports than in any cluster file.
func TestFirstClusterFileWorksAfterEveryNodeIsReplaced(t *testing.T) {
	c := startCluster(t, "--shards=1", "--tls")
	c.copyFile("operator/cluster.toml", "initialized.toml")
	c.waitForReply("OK", c.getGatewayAddress("m1"), "admin", "SET", "card", "1")
	c.requireSuccess("certs", "gateway", "application", "--host=127.0.0.1")
	applicationGateway := c.startGateway("--allow-any-incarnation", "--seeds", c.getClient().GetCluster().Nodes[0].GetClientAddress(),
		"--security-dir", c.getPath("operator/security"), "--certificate", c.getPath("operator/security/gateway-application.pem"))
	c.waitForReply("1", applicationGateway, "admin", "GET", "card")
	for index, name := range firstMachines {
		c.requireSuccess("member", "remove", fmt.Sprint("--node=", index+1))
		c.requireSuccess("member", "add", "--shard=0", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 2)), name)
	}
	c.copyFile("initialized.toml", "operator/cluster.toml")
	c.waitForOutput("can lose any one machine", "status")
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	testcluster.WaitForOutput(t, testcluster.StartCommand(t, c.addFile([]string{"archive", "--archive", c.getPath("archive")})...), "the archive is current")

	// The gateway admits a new user only if it has found the admin port of a present node.
	c.requireSuccess("user", "add", "later", "read-only")
	c.waitForReply("1", applicationGateway, "later", "GET", "card")

	c.removePath("", "m1")
	c.startMachines("m1")
	c.waitForOutput("can lose any one machine", "status")
	c.waitForReply("1", c.getGatewayAddress("m1"), "admin", "GET", "card")
	require.Contains(t, c.requireSuccess("drain", "m2"), "drained")
}
