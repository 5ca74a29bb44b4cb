package configuration

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// The plan exists only in the client's document, so no layout shows the drain yet.
func TestNewShardTakesOverARunningDrain(t *testing.T) {
	c := startCluster(t)
	client := c.openStore().GetClient()
	document := client.GetDocument().Clone()
	document.AddPlan(configuration.Plan{Kind: configuration.KindAttributes, DrainedMachine: "m3", IsDrained: true})
	client, err := client.WithDocument(document)
	require.NoError(t, err)
	layouts, err := member.ShardPlacement{}.PlaceShards(t.Context(), client, 6)
	require.NoError(t, err)
	require.Len(t, layouts, 3)
	for _, layout := range layouts {
		for _, node := range layout.Nodes {
			require.Equal(t, node.Machine == "m3", node.IsDrained, "node %d on %s", node.ID, node.Machine)
		}
		require.False(t, layout.FindNode(layout.PreferredLeader).IsDrained)
	}
}

// The nodes run release 0.5.0, and only the table of shard 1 shows a move.
func TestMoveIsRefusedBesideAShardThatLacksItsSlotTable(t *testing.T) {
	c, _ := startReleasedCluster(t)
	store := c.openStore()
	link := store.GetClient().ConnectShard(testcluster.NewContext(t), 1)
	for _, step := range []kv.MoveStep{
		{Kind: kv.StepAdopt, ID: configuration.AdoptionID, Slots: store.GetClient().GetDocument().Shards[1].Slots},
		{Kind: kv.StepCancel, ID: configuration.AdoptionID + 1},
	} {
		testcluster.WaitForValue(t, "true <nil>", func() string { return fmt.Sprint(link.ProposeStep(step)) })
	}
	c.waitForOutput("nothing was changed: shard 0 serves 0 slots that differ", "shard", "move", "--slots=0", "--to=1")
}

// m1 is rolled back to before the addition of a shard with a node on m4, which only the operator's cluster file records.
func TestRecoverAsksTheMachinesThatOnlyAResizedClusterFileNames(t *testing.T) {
	c := startCluster(t)
	c.stopMachines("m1")
	require.NoError(t, os.CopyFS(c.getPath("m1.saved"), os.DirFS(c.getPath("m1"))))
	c.startMachines("m1", "m4")
	basePort := fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 16))
	c.requireSuccess("shard", "resize", "4", basePort)
	c.requireSuccess("member", "add", "--shard=3", "--keep-leaders", basePort, "m4=127.0.0.1")
	c.removePath("", firstMachines...)
	c.stopMachines("m4")
	require.NoError(t, os.Rename(c.getPath("m1.saved"), c.getPath("m1")))
	c.startMachines("m1")
	for _, flags := range [][]string{nil, {"--remove-unreachable"}} {
		require.Regexp(t, `has initial_shard_count, but no responding machine knows.*m4\)`, c.requireFailure(append([]string{"recover", "--force"}, flags...)...))
	}
}

func TestAdviceRestoresAResizedClusterThatHasKeptOnlyItsConfiguration(t *testing.T) {
	c := startCluster(t)
	c.writeCards(1)
	c.requireSuccess("shard", "resize", "4")
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.stopMachines(firstMachines...)
	for _, path := range c.listPaths("m?/node-*") {
		require.NoError(t, os.RemoveAll(path))
	}
	c.startMachines(firstMachines...)
	require.Regexp(t, "delete its key initial_shard_count.* on an empty data directory", c.requireFailure("restore", "--input", c.getPath("backup")))
	c.restoreOnEmptyMachines()
	c.requireCards(selectValue("", "", "1"))
}
