package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// waitForInitialTables waits until the log of each node has a slot table that serves its even share.
func (c *cluster) waitForInitialTables() {
	client := c.getClient()
	slotMap := slot.NewEvenMap(client.GetCluster().ShardCount)
	for _, node := range client.GetCluster().Nodes {
		testcluster.WaitForValue(c.t, fmt.Sprint(slotMap.GetSlots(node.Shard), true), func() string {
			report, _ := client.GetSlotReport(c.t.Context(), node)
			return fmt.Sprint(report.ListSlots(kv.SlotServed), report.IsInitial())
		})
	}
}

func TestShardsHaveSlotTablesAfterInitAndRestore(t *testing.T) {
	c := startCluster(t)
	c.waitForInitialTables()
	c.writeCards(1)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.restoreOnEmptyMachines()
	c.waitForInitialTables()
	c.requireCards(selectValue("", "", "1"))
}

func TestUpgradeGivesEachShardASlotTable(t *testing.T) {
	c, _ := startReleasedCluster(t)
	report, err := c.getClient().ConnectShard(testcluster.NewContext(t), 0).ReadReport()
	require.NoError(t, err)
	require.Empty(t, report.Runs)
	for _, name := range firstMachines {
		c.installBinary(name, testcluster.GetBinary(t))
	}
	c.requireSuccess("restart", "--all")
	c.waitForInitialTables()
}
