package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// This test is not parallel, because the node changes the affinity of the whole process.
func TestLoadingNodeTakesAllCPUsOnceItsLeaderIsLost(t *testing.T) {
	getAllowedCPUs := func() unix.CPUSet {
		cpus, err := affinity.GetAllowed()
		require.NoError(t, err)
		return cpus
	}
	allCPUs := getAllowedCPUs()
	if allCPUs.Count() < 2 {
		t.Skip("the followers' CPUs equal the only allowed CPU")
	}
	_, followerCPUs := affinity.SplitByRole(allCPUs)
	restoreAffinity := func() { require.NoError(t, affinity.ConfineProcess(&allCPUs)) }
	t.Cleanup(restoreAffinity)

	timing := raft.NewDefaultTiming()
	c := startCluster(t, 1, timing, true)
	loader := c.listOtherNodes(c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100"))[0]
	// The fault survives the restart, so the load never ends.
	require.NoError(t, c.admin.SetFaults(c.ctx, loader, faultapi.Settings{Disk: faultapi.DiskSettings{IsStalled: true}}))
	options := c.getOptions(loader)
	options.PlacesByRole = true
	// On a busy host, the first append can follow the first check, so this may need several starts.
	c.waitUntil("a loading node that hears its leader stays on the followers' CPUs", func() bool {
		require.NoError(t, c.stopFunctions[loader.ID]())
		restoreAffinity()
		c.startNodeWithOptions(options)
		c.waitUntil("the node has started", func() bool {
			_, err := c.admin.GetStatus(c.ctx, loader)
			return err == nil
		})
		time.Sleep(timing.ElectionTimeout / 8) // covers two checks
		return getAllowedCPUs() == followerCPUs
	})

	for _, member := range c.listOtherNodes(loader) {
		require.NoError(t, c.stopFunctions[member.ID]())
	}
	c.waitUntil("the loading node uses all CPUs", func() bool { return getAllowedCPUs() == allCPUs })
}
