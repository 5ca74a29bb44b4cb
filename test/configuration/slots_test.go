package configuration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// sendToOwner follows redirects from the first node of shard 0.
func (c *cluster) sendToOwner(user string, arguments ...string) (reply string) {
	file, err := topology.LoadCluster(c.getPath("first/cluster.toml"))
	require.NoError(c.t, err)
	address := file.Nodes[0].GetClientAddress()
	testcluster.WaitUntil(c.t, func() error {
		if reply = c.sendCommand(address, user, arguments...); !strings.HasPrefix(reply, "MOVED") {
			return nil
		}
		address = strings.Fields(reply)[2]
		return fmt.Errorf("%q: %s", arguments, reply)
	})
	return reply
}

// requireOwner waits until every node of another shard redirects key to the leader of shard.
func (c *cluster) requireOwner(user, key string, shard int) {
	client := c.openStore().GetClient()
	leader, err := client.WaitForLeader(testcluster.NewContext(c.t), shard)
	require.NoError(c.t, err)
	for _, node := range client.GetCluster().Nodes {
		if node.Shard != shard {
			c.waitForReply(fmt.Sprint("MOVED ", slot.ComputeSlot([]byte(key)), " ", leader.GetClientAddress()), node.GetClientAddress(), user, "GET", key)
		}
	}
}

func TestMovedSlotKeepsItsKeysAndRequestIDsInASecuredCluster(t *testing.T) {
	c := startCluster(t, "--tls")
	const user, key = "admin", "b" // The key has slot 3300, in shard 0.
	require.Equal(t, "OK", c.sendToOwner(user, "SET", key, "100"))
	c.sendToOwner(user, "DEBIT", key, "30", "request-1")
	require.Contains(t, c.requireFailure("shard", "move", "--slots=16384", "--to=1"), "between 0 and 16383")
	require.Contains(t, c.requireFailure("shard", "move", "--key", key, "--to=4"), "shard 4 must be between 0 and 2")

	testcluster.RequireSubstrings(t, c.requireSuccess("shard", "move", "--key", key, "--slots=6000-6009", "--to=2"),
		"moved slots 3300-3300 from shard 0 to 2", "moved slots 6000-6009 from shard 1 to 2", "shard 2 has the slots 3300-3300 6000-6009 10922-16383")
	c.requireOwner(user, key, 2)
	c.sendToOwner(user, "DEBIT", key, "30", "request-1")
	require.Equal(t, "70", c.sendToOwner(user, "GET", key))

	c.requireMachineCannotMoveSlots()
	c.sendToOwner(user, "DEBIT", key, "5", "request-2")
	c.requireSuccess("shard", "move", "--key", key, "--to=0")
	c.requireOwner(user, key, 0)
	c.sendToOwner(user, "DEBIT", key, "5", "request-2")
	require.Equal(t, "65", c.sendToOwner(user, "GET", key))
	require.Regexp(t, `\n0 +1 +\d+ +5461 +0-5460\n1 +0 +\d+ +5451 `, c.requireSuccess("shard", "list"))
}

const resizeKeyCount = 24

func (c *cluster) writeKeys(user, value string) {
	for index := range resizeKeyCount {
		require.Equal(c.t, "OK", c.sendToOwner(user, "SET", fmt.Sprint("key-", index), fmt.Sprint(value, index)))
	}
}

func (c *cluster) requireKeys(user, value string) {
	for index := range resizeKeyCount {
		require.Equal(c.t, fmt.Sprint(value, index), c.sendToOwner(user, "GET", fmt.Sprint("key-", index)))
	}
}

func TestSecuredClusterGrowsShrinksAndReusesShardNumbers(t *testing.T) {
	c := startCluster(t, "--tls", "--zones=3")
	const user = "admin"
	c.writeKeys(user, "first")
	testcluster.RequireSubstrings(t, c.requireSuccess("shard", "resize", "4"), "[1/4] started shard 3", "[4/4] moved")
	c.requireKeys(user, "first")
	c.writeKeys(user, "second")

	require.Contains(t, c.requireSuccess("shard", "resize", "2"), "until the retirement in 10m0s")
	require.Regexp(t, `\n3 +0 +\d+ +0 +-`, c.requireSuccess("shard", "list"))
	require.Contains(t, c.requireSuccess("shard", "resize", "2", "--retire-after=0"), "retired shards 2 to 3")
	require.Len(t, c.openStore().GetClient().GetCluster().Nodes, 6)

	require.Contains(t, c.requireSuccess("shard", "move", "--key=key-0", "--to=2"), "started shard 2")
	for _, machine := range firstMachines {
		require.NotContains(t, c.supervisors[machine].GetOutput(), `msg="node exited"`)
	}
	c.requireOwner(user, "key-0", 2)
	c.requireKeys(user, "second")

	// The machines' cluster files still describe the first three shards.
	c.killMachines(firstMachines...)
	c.startMachines(firstMachines...)
	c.waitForOutput(`(?s)\n0 .* ok\n1 .* ok\n2 .* ok\n.*can lose any one zone`, "status")
	c.requireKeys(user, "second")
	c.requireSuccess("drain", "m2")
}
