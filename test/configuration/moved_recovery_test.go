package configuration

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// requireCards expects the value for each card's slot, where "" is a missing key.
func (c *cluster) requireCards(getExpected func(slotNumber int) string) {
	c.t.Helper()
	results, _ := c.dialGateway("m2").Pipelined(c.t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range cardCount {
			pipeline.Get(c.t.Context(), fmt.Sprint("card:", index))
		}
		return nil
	})
	require.Len(c.t, results, cardCount)
	for index, result := range results {
		actual, err := result.(*redis.StringCmd).Result()
		if err != nil {
			require.ErrorIs(c.t, err, redis.Nil)
		}
		require.Equal(c.t, getExpected(slot.ComputeSlot(fmt.Append(nil, "card:", index))), actual, "card:%d", index)
	}
}

// removeNodes restarts all machines, without the directories of the first nodeCount nodes of shard.
func (c *cluster) removeNodes(shard, nodeCount int) {
	nodes := c.getClient().GetCluster().GetShardNodes(shard)
	c.killMachines(firstMachines...)
	for _, node := range nodes[:nodeCount] {
		c.removePath(fmt.Sprint("node-", node.ID), node.Machine)
	}
	c.startMachines(firstMachines...)
}

// recordSlots makes the configuration outdated, like that of a plan which has not recorded its last move.
func (c *cluster) recordSlots(texts ...string) {
	require.NoError(c.t, c.openStore().UpdateDocument(c.t.Context(), func(document *configuration.Document) (err error) {
		for shard, text := range texts {
			document.Shards[shard].SlotVersion = uint64(configuration.AdoptionID)
			document.Shards[shard].Slots, err = slot.ParseSet(text)
		}
		return err
	}))
}

func selectValue(text, inside, outside string) func(int) string {
	slots, _ := slot.ParseSet(text)
	return func(number int) string { return map[bool]string{true: inside, false: outside}[slots.Contains(number)] }
}

func (c *cluster) restoreOnEmptyMachines() {
	c.removePath("", firstMachines...)
	content, err := os.ReadFile(c.getPath("operator/cluster.toml"))
	require.NoError(c.t, err)
	for _, path := range []string{"operator/cluster.toml", "first/cluster.toml"} {
		require.NoError(c.t, os.WriteFile(c.getPath(path), regexp.MustCompile(`initial_shard_count.*`).ReplaceAll(content, nil), 0o600))
	}
	c.startMachines(firstMachines...)
	c.requireSuccess("restore", "--input", c.getPath("backup"))
}

func TestBackupFindsSlotsThatHaveMovedSinceItBegan(t *testing.T) {
	c := startCluster(t)
	c.writeCards(1)
	outdated := c.getClient()
	c.requireSuccess("shard", "resize", "4")
	c.requireSuccess("shard", "move", "--slots=5461-10921", "--to=3")
	c.writeCards(2)
	manifest, err := backup.CreateBackup(t.Context(), backup.Options{Client: outdated, Concurrency: 1, Logger: slog.Default()}, c.getPath("backup"))
	require.NoError(t, err)
	require.Contains(t, manifest.DescribeContents(), fmt.Sprint("4 shards, ", cardCount, " keys"))
	c.requireSuccess("backup", "--output", c.getPath("second")) // Shard 1 gets no file.
	require.Contains(t, testcluster.RequireSuccess(t, "backup", "verify", c.getPath("second")), fmt.Sprint(cardCount, " keys"))

	c.restoreOnEmptyMachines()
	c.requireCards(selectValue("", "", "2"))
	c.requireSuccess("shard", "move", "--slots=0-99", "--to=1")
}

func TestBackupOmitsAShardThatIsRetiredBeforeItsCopy(t *testing.T) {
	c := startCluster(t)
	c.writeCards(1)
	outdated := c.getClient()
	retireShard := sync.OnceFunc(func() {
		c.requireSuccess("shard", "resize", "2", "--retire-after=0")
		testcluster.WaitForValue(t, "false", func() string { return fmt.Sprint(outdated.GetShardStatus(t.Context(), 2).IsServing) })
	})
	_, err := backup.CreateBackup(t.Context(), backup.Options{Client: outdated, Concurrency: 1, Logger: slog.Default(), OnShardCopied: retireShard}, c.getPath("backup"))
	require.NoError(t, err)
	require.Contains(t, testcluster.RequireSuccess(t, "backup", "verify", c.getPath("backup")), fmt.Sprint(cardCount, " keys"))
	c.restoreOnEmptyMachines()
	c.requireCards(selectValue("", "", "1"))
}

func TestLostShardsGetOnlyTheSlotsThatNoOtherServes(t *testing.T) {
	c := startCluster(t)
	c.writeCards(1)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.requireSuccess("shard", "move", "--slots=0-999", "--to=1")
	c.requireSuccess("shard", "move", "--slots=16000-16383", "--to=0")
	c.writeCards(2)
	const slotsOfShard = "1000-5460 16000-16383"

	c.recordSlots("0-5460", "5461-10921", "10922-16383")
	c.removeNodes(0, 3)
	require.Contains(t, c.requireSuccess("restore", "--shard=0", "--input", c.getPath("backup")), "reassigned the slots")
	c.requireCards(selectValue(slotsOfShard, "1", "2"))
	require.Contains(t, c.requireSuccess("shard", "list"), slotsOfShard)

	c.removeNodes(1, 2)
	c.waitForOutput("recovery is needed for 1 of the shards", "recover")
	require.Contains(t, c.requireSuccess("recover", "--force"), "reassigned the slots")
	c.requireCards(selectValue(slotsOfShard, "1", "2"))

	c.recordSlots("0-5460", "5461-10921", "10922-16383")
	c.removeNodes(0, 3)
	client := c.openStore().GetClient()
	plans, err := backup.PlanRecovery(t.Context(), client, client.GetCluster(), []int{0}, backup.RecoveryOptions{StartsEmpty: true})
	require.NoError(t, err)
	require.NoError(t, plans[0].Obstacle)
	_, err = plans[0].ExecutePlan(t.Context(), client) // The command ends before its reassignment.
	require.NoError(t, err)
	require.Contains(t, c.sendToOwner("", "GET", "b"), "TRYAGAIN shard 0 does not serve slot 3300")
	require.Contains(t, c.requireFailure("recover"), "recovery is needed for the slots")
	require.Contains(t, c.requireFailure("recover", "--force"), "no shard has a usable copy of the slots "+slotsOfShard)
	c.requireSuccess("recover", "--force", "--start-empty")
	c.requireCards(selectValue(slotsOfShard, "", "2"))
	c.requireSuccess("recover")
	c.requireSuccess("shard", "move", "--slots=0-99", "--to=2")
}
