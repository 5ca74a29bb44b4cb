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
	for index, name := range firstMachines {
		c.requireSuccess("member", "remove", fmt.Sprint("--node=", index+1))
		c.requireSuccess("member", "add", "--shard=0", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 2)), name)
	}
	c.copyFile("initialized.toml", "operator/cluster.toml")
	c.waitForOutput("can lose any one machine", "status")
	c.requireSuccess("backup", "--output", c.getPath("backup"))

	c.removePath("", "m1")
	c.startMachines("m1")
	c.waitForOutput("can lose any one machine", "status")
	c.waitForReply("1", c.getGatewayAddress("m1"), "admin", "GET", "card")
	require.Contains(t, c.requireSuccess("drain", "m2"), "drained")
}
