package configuration

import (
	"context"
	"log/slog"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

const newHost = "127.0.0.2"

// replaceMachines starts each of names on an empty directory of newHost, with edited cluster files.
func (c *cluster) replaceMachines(names ...string) {
	c.killMachines(names...)
	c.removePath("", names...)
	for _, path := range []string{c.getPath("first/cluster.toml"), c.getPath("operator/cluster.toml")} {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		for _, name := range names {
			content = regexp.MustCompile(`(name = "`+name+`"\s+host = )"127.0.0.1"`).ReplaceAll(content, []byte(`$1"`+newHost+`"`))
		}
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
	c.startMachines(names...)
}

// startClusterWithReplacedShard returns a cluster with a backup, whose shard 1 is empty and on newHost.
func startClusterWithReplacedShard(t *testing.T) *cluster {
	lostMachines := []string{"m4", "m5", "m6"}
	c := startMachines(t, "--shards=2", "127.0.0.1", "127.0.0.1", "127.0.0.1")
	c.startMachines(lostMachines...)
	c.requireSuccess("init")
	require.Equal(t, lostMachines, listMachines(c.getClient().GetCluster().GetShardNodes(1)))
	c.writeCards(1)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.replaceMachines(lostMachines...)
	return c
}

func (c *cluster) requireRestoredShardOnNewHost() {
	for _, node := range c.openStore().GetClient().GetDocument().FindLayout(1).Nodes {
		require.Equal(c.t, newHost, node.Host)
	}
	c.waitForReply("OK", c.getGatewayAddress("m2"), "", "SET", "a", "1") // Slot 15495 is in shard 1.
	c.requireCards(selectValue("", "", "1"))
}

func TestRunningMachinesReachAShardThatIsRestoredOnNewHosts(t *testing.T) {
	c := startClusterWithReplacedShard(t)
	c.requireSuccess("restore", "--shard=1", "--input", c.getPath("backup"))
	c.requireRestoredShardOnNewHost()
	require.NotContains(t, c.requireFailure("restore", "--shard=1", "--input", c.getPath("backup")), "recover --force")
}

// The restore ends as soon as the seed has the data.
func TestRunningMachinesReachAShardWhoseRestoreOnNewHostsWasInterrupted(t *testing.T) {
	c := startClusterWithReplacedShard(t)
	ctx, interruptRestore := context.WithCancel(testcluster.NewContext(t))
	defer interruptRestore()
	source, err := backup.OpenBackup(ctx, c.getPath("backup"))
	require.NoError(t, err)
	defer source.Close()
	options := backup.Options{Client: c.openStore().GetClient(), Logger: slog.New(slog.DiscardHandler), Concurrency: 1, OnShardCopied: interruptRestore}
	require.ErrorIs(t, source.RestoreShards(ctx, backup.RestoreOptions{Options: options}, []int{1}), context.Canceled)
	c.waitForOutput("can lose any one machine", "status")
	c.requireRestoredShardOnNewHost()
}

func TestRecoverOfTheGroupRefusesToCommitFormerHosts(t *testing.T) {
	c := startMachines(t, "--shards=4", "127.0.0.1")
	c.startMachines("m4")
	c.requireSuccess("init")
	c.writeCards(1)
	c.recoverOnNewHosts()
}

func TestRecoverOfTheGroupCommitsNewHostsAfterADrain(t *testing.T) {
	c := startMachines(t, "--shards=4", "127.0.0.1")
	c.startMachines("m4")
	c.requireSuccess("init")
	c.writeCards(1)
	for _, name := range []string{"m2", "m3"} { // Each shard has a node on one of them.
		c.requireSuccess("drain", name)
		c.requireSuccess("drain", "--undo", name)
	}
	content, err := os.ReadFile(c.getPath("operator/cluster.toml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getPath("first/cluster.toml"), content, 0o600))
	c.recoverOnNewHosts()
}

// recoverOnNewHosts replaces two of four machines, so that the group and two of four shards lose their majorities.
func (c *cluster) recoverOnNewHosts() {
	t := c.t
	c.replaceMachines("m2", "m3")
	c.waitForOutput("restart the running machines.*nothing was modified", "recover")
	require.Contains(t, c.requireFailure("recover", "--force"), "restart the running machines")

	c.killMachines("m1", "m4")
	c.startMachines("m1", "m4")
	c.waitForOutput("recovery is needed for 2 of the shards", "recover")
	c.requireSuccess("recover", "--force")
	c.requireSuccess("plan", "wait")
	for _, node := range c.openStore().GetClient().GetDocument().ListPossibleNodes() {
		require.Equal(t, node.Machine == "m2" || node.Machine == "m3", node.Host == newHost, "node %d has the host %s", node.ID, node.Host)
	}
}

func TestDrainedShardKeepsAHostThatClusterFilesMistype(t *testing.T) {
	c := startMachines(t, "--shards=1", "127.0.0.1")
	c.requireSuccess("init")
	c.requireSuccess("drain", "m1")
	c.requireSuccess("drain", "--undo", "m1")
	c.killMachines(firstMachines...)
	content, err := os.ReadFile(c.getPath("operator/cluster.toml"))
	require.NoError(t, err)
	mistyped := regexp.MustCompile(`(name = "m3"\nhost = )"127.0.0.1"`).ReplaceAll(content, []byte(`$1"`+newHost+`"`))
	require.NotEqual(t, content, mistyped)
	require.NoError(t, os.WriteFile(c.getPath("first/cluster.toml"), mistyped, 0o600))
	c.startMachines("m1", "m2")
	c.waitForReply("OK", c.getGatewayAddress("m1"), "", "SET", "a", "1")
	c.waitForOutput("group is ready on 2 of 3 machines", "status")
	for range 10 { // The reconciler compares the addresses once a second.
		time.Sleep(300 * time.Millisecond)
		for _, node := range c.getClient().GetDocument().FindLayout(0).Nodes {
			require.Equal(t, "127.0.0.1", node.Host)
		}
	}
}
