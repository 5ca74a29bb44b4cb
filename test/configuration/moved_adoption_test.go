package configuration

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveriesOfAResizedClusterThatHasLostItsConfiguration(t *testing.T) {
	c := startCluster(t)
	c.writeCards(1)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.requireSuccess("shard", "resize", "4")
	c.requireSuccess("member", "list")
	lostNodes := c.getClient().GetCluster().GetShardNodes(3)[:2]
	resized, err := os.ReadFile(c.getPath("operator/cluster.toml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getPath("first/cluster.toml"), resized, 0o600))
	c.removePath("configuration", firstMachines...)
	for _, node := range lostNodes {
		c.removePath(fmt.Sprint("node-", node.ID), node.Machine)
	}
	c.startMachines(firstMachines...)

	c.waitForOutput("recovery is needed for 1 of the shards", "recover")
	require.Contains(t, c.requireSuccess("recover", "--force"), "reassigned the slots")
	c.requireCards(selectValue("", "", "1"))
	c.requireSuccess("adopt")
	c.requireCards(selectValue("", "", "1"))
	c.requireSuccess("status")

	c.removeNodes(0, 3)
	c.waitForOutput("recovery is needed|cannot be recovered yet", "recover", "--shard=0")
	require.Contains(t, c.requireSuccess("restore", "--shard=0", "--input", c.getPath("backup")), "reassigned the slots")
	c.requireCards(selectValue("", "", "1"))
}
