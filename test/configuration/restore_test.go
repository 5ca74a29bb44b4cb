package configuration

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// keysOfShards has a key in each of three shards.
var keysOfShards = []string{"b", "c", "a"}

// executeCommands returns the replies of gateway to each of commands, with each of keysOfShards in place of KEY.
func executeCommands(t *testing.T, gateway *redis.Client, commands ...string) (replies []string) {
	for _, key := range keysOfShards {
		for _, command := range commands {
			var arguments []any
			for field := range strings.FieldsSeq(strings.ReplaceAll(command, "KEY", key)) {
				arguments = append(arguments, field)
			}
			reply, err := gateway.Do(testcluster.NewContext(t), arguments...).Result()
			require.NoError(t, err, arguments)
			replies = append(replies, fmt.Sprint(arguments, reply))
		}
	}
	return replies
}

// requireTwinReplies compares the cluster with twin in the commands that need a feature version, and expects their records in the feed.
func (c *cluster) requireTwinReplies(twin *redis.Client) {
	commands := []string{"DEBIT KEY 400 later-KEY", "BALANCE KEY", "VOID KEY later-KEY void-KEY", "BALANCE KEY", "HSET {KEY}hash field 1"}
	gateway := c.dialGateway("m1")
	require.Equal(c.t, executeCommands(c.t, twin, commands...), executeCommands(c.t, gateway, commands...))
	feed := c.requireSuccess("feed", "--exit-at-end")
	for _, key := range keysOfShards {
		testcluster.RequireSubstrings(c.t, feed, `"later-`+key, `"void-`+key)
	}
}

func startTwin(t *testing.T, shardCount int) (*testcluster.Cluster, *redis.Client) {
	twin := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, ReplicaCount: 1})
	gateway := dialTwin(t, twin)
	executeCommands(t, gateway, "SETLIMIT KEY 1000 limit-KEY")
	return twin, gateway
}

func dialTwin(t *testing.T, twin *testcluster.Cluster) *redis.Client {
	address, _ := twin.Topology.FindGatewayAddress("m1")
	gateway := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: -1})
	t.Cleanup(func() { gateway.Close() })
	return gateway
}

func createBackup(t *testing.T, twin *testcluster.Cluster) *backup.Backup {
	directory := t.TempDir()
	testcluster.RequireSuccess(t, "backup", "--data-dir", string(twin.Directory), "--output", directory)
	source, err := backup.OpenBackup(t.Context(), directory)
	require.NoError(t, err)
	return source
}

// replayArchive writes to twin after its bases, so that the result depends on the archived feed.
func replayArchive(t *testing.T, twin *testcluster.Cluster) *backup.Backup {
	location := t.TempDir()
	archiver := testcluster.StartCommand(t, "archive", "--data-dir", string(twin.Directory), "--archive", location)
	testcluster.WaitForOutput(t, archiver, "the archive is current")
	executeCommands(t, dialTwin(t, twin), "DEBIT KEY 50 archived-KEY")
	target, stored := archive.Time(time.Now().UnixMilli()+1), archive.Archive{Store: objectstore.Directory(location)}
	var selection *archive.Selection
	testcluster.WaitUntil(t, func() (err error) {
		selection, err = stored.SelectInterval(t.Context(), archive.Interval{First: target, Last: target}, location)
		return err
	})
	defer selection.Close()
	source, err := selection.WriteBackup(t.Context(), t.TempDir(), 1)
	require.NoError(t, err)
	require.NoError(t, archiver.Stop())
	return source
}

// waitForLog returns the first of nodes to which command has given a log.
func waitForLog(t *testing.T, client *adminclient.Client, nodes []topology.Node, command *supervisor.Process) (holder topology.Node) {
	testcluster.WaitUntil(t, func() error {
		for _, holder = range nodes {
			if status, _ := client.GetStatus(t.Context(), holder); status.Replica.LastIndex > 0 {
				return nil
			}
		}
		return fmt.Errorf("no node has a log: %s", command.GetOutput())
	})
	return holder
}

// The member stops before the first election, so no leader can raise the feature version.
func TestNewEpochServesEveryCommandWhileAMemberIsDown(t *testing.T) {
	for _, test := range []struct {
		name       string
		shardCount int
		newSource  func(*testing.T, *testcluster.Cluster) *backup.Backup
	}{
		{"backup", 1, createBackup}, {"backup", 3, createBackup}, {"backup", 4, createBackup},
		{"archive", 1, replayArchive}, {"archive", 3, replayArchive}, {"archive", 4, replayArchive},
	} {
		t.Run(fmt.Sprintf("%s of %d shards", test.name, test.shardCount), func(t *testing.T) {
			c := startMachines(t, "--leader-machine=m1")
			twin, twinGateway := startTwin(t, test.shardCount)
			source := test.newSource(t, twin)
			var copiedCount atomic.Int64
			options := backup.Options{Client: c.getClient(), Logger: slog.Default(), Concurrency: len(keysOfShards), OnShardCopied: func() {
				if copiedCount.Add(1) == 1 {
					c.killMachines("m3")
				}
			}}
			require.NoError(t, source.RestoreShards(testcluster.NewContext(t), backup.RestoreOptions{Options: options}, nil))
			c.requireTwinReplies(twinGateway)
		})
	}
	t.Run("empty start", func(t *testing.T) {
		c := startCluster(t)
		_, twinGateway := startTwin(t, 1)
		c.removeNodes(1, 3)
		c.waitForReply("", c.getGatewayAddress("m1"), "", "GET", keysOfShards[0])
		client, command := c.getClient(), testcluster.StartCommand(t, c.addFile([]string{"recover", "--force", "--start-empty", "--shard=1"})...)
		seed := waitForLog(t, client, client.GetCluster().GetShardNodes(1), command)
		c.killMachines(map[bool]string{true: "m2", false: "m3"}[seed.Machine == "m3"])
		require.NoError(t, command.WaitForExit(testcluster.NewContext(t)), command.GetOutput())
		executeCommands(t, c.dialGateway("m1"), "SETLIMIT KEY 1000 limit-KEY")
		c.requireTwinReplies(twinGateway)
	})
}

func TestSettingsAndUsersAreInForceBeforeARepeatedRestoreLoadsData(t *testing.T) {
	c := startCluster(t, "--tls")
	c.requireSuccess("user", "add", "former", "read-write")
	staleUsers, err := security.Directory(c.getPath("operator/security")).ReadUsers()
	require.NoError(t, err)
	require.NoError(t, security.Directory(c.getPath("first/security")).SaveUsers(staleUsers))
	formerSecret, err := os.ReadFile(c.getPath("operator/security/former.secret"))
	require.NoError(t, err)
	c.requireSuccess("user", "remove", "former")
	require.NoError(t, os.WriteFile(c.getPath("operator/security/former.secret"), formerSecret, 0o600))
	c.requireSuccess("setting", "set", "request_id_retention=24h", "memory_limit_mib=64")
	c.waitForReply("OK", c.getGatewayAddress("m1"), "admin", "SET", "card", "100")
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	heldNode := c.getClient().GetDocument().Group.Nodes[0]
	c.removePath("", firstMachines...)
	c.startMachines(firstMachines...)

	// The first run is killed while it waits for its configuration group.
	require.NoError(t, supervisor.Directory(c.getPath(heldNode.Machine)).HoldNode(heldNode.ID))
	arguments := c.addFile([]string{"restore", "--input", c.getPath("backup")})
	killed := testcluster.StartCommand(t, arguments...)
	testcluster.WaitForValue(t, "3", func() string { return fmt.Sprint(len(c.listPaths("*/configuration/document"))) })
	killed.Kill()
	require.NoError(t, supervisor.Directory(c.getPath(heldNode.Machine)).ReleaseNode(heldNode.ID))

	client, repeated := c.getClient(), testcluster.StartCommand(t, arguments...)
	waitForLog(t, client, client.GetCluster().Nodes, repeated)
	for _, node := range client.GetCluster().Nodes {
		details, err := client.FetchDetails(t.Context(), node)
		require.NoError(t, err)
		assert.Equal(t, "24h0m0s 64", details.Settings["request_id_retention"]+" "+details.Settings["memory_limit_mib"])
		assert.Regexp(t, "WRONGPASS|"+unconfirmedUsersReply, c.sendCommand(node.GetClientAddress(), "former", "PING"))
	}
	for _, name := range firstMachines {
		assert.Regexp(t, "WRONGPASS|"+unconfirmedUsersReply, c.sendCommand(c.getGatewayAddress(name), "former", "PING"))
	}
	require.NoError(t, repeated.WaitForExit(testcluster.NewContext(t)), repeated.GetOutput())
	c.waitForReply("100", c.getGatewayAddress("m2"), "admin", "GET", "card")
	assert.Empty(t, c.openStore().GetClient().GetDocument().Plans, "the nodes need no further restart")
}

func TestRestoreChecksTheMemoryLimitOfTheBackupAndOmitsItsAddresses(t *testing.T) {
	c := startMachines(t, "--shards=1")
	source := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	address, _ := source.Topology.FindGatewayAddress("m1")
	const valueCount = 40 // They fit in two shards of 16 MiB, and not in one.
	for index := range valueCount {
		c.waitForReply("OK", address, "", "SET", fmt.Sprint("{", keysOfShards[index%2*2], "}", index), strings.Repeat("v", 500_000))
	}
	location := []string{"--data-dir", string(source.Directory)}
	testcluster.RequireSuccess(t, append([]string{"setting", "set", "memory_limit_mib=16", fmt.Sprint("gateway_port=", source.Topology.GatewayPort)}, location...)...)
	testcluster.RequireSuccess(t, append([]string{"backup", "--output", c.getPath("small")}, location...)...)
	testcluster.RequireSuccess(t, append([]string{"setting", "set", "memory_limit_mib=64"}, location...)...)
	testcluster.RequireSuccess(t, append([]string{"backup", "--output", c.getPath("large")}, location...)...)
	c.removePath("", firstMachines...)
	c.editClusterFiles(`cluster_id = .*`, fmt.Sprintf("cluster_id = %q", source.Topology.ID))
	c.startMachines(firstMachines...)

	assert.Contains(t, c.requireFailure("restore", "--input", c.getPath("small")), "nothing was modified: use more shards")
	testcluster.RequireSubstrings(t, c.requireSuccess("restore", "--input", c.getPath("large")), "restoring the settings memory_limit_mib=64\n", "not restoring gateway_port=")
	assert.NotContains(t, c.openStore().GetClient().GetDocument().ListSettings(true), "gateway_port")
}

func (c *cluster) editClusterFiles(pattern, replacement string) {
	for _, path := range []string{c.getPath("operator/cluster.toml"), c.getPath("first/cluster.toml")} {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(path, regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement)), 0o600))
	}
}

func TestGatewayOfAnotherSupervisorIsNotReplaced(t *testing.T) {
	c := startMachines(t)
	other := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	address, _ := other.Topology.FindGatewayAddress("m1")
	c.waitForReply("OK", address, "", "SET", "card", "100")
	c.removePath("", firstMachines...)
	c.editClusterFiles(`gateway_port = .*`, fmt.Sprint("gateway_port = ", other.Topology.GatewayPort))
	machine := testcluster.StartCommand(t, "machine", "--config", c.getPath("first/cluster.toml"), "--name=m1", "--data-dir", c.getPath("m1"))
	testcluster.WaitForOutput(t, machine, "belongs to another supervisor")
	assert.Equal(t, "100", c.sendCommand(address, "", "GET", "card"))
}

func TestShardRestoreWaitsForMachinesThatAreStarting(t *testing.T) {
	c := startCluster(t)
	c.writeCards(1)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	lostNodes := c.getClient().GetCluster().GetShardNodes(1)
	c.killMachines(firstMachines...)
	for _, node := range lostNodes {
		c.removePath(fmt.Sprint("node-", node.ID), node.Machine)
	}
	command := testcluster.StartCommand(t, c.addFile([]string{"restore", "--shard=1", "--input", c.getPath("backup")})...)
	testcluster.WaitForOutput(t, command, "verified")
	c.startMachines(firstMachines...)
	require.NoError(t, command.WaitForExit(testcluster.NewContext(t)), command.GetOutput())
	c.requireCards(selectValue("", "", "1"))
}

func TestRestoreIntoAnInitializedClusterRestartsItsNodesWithTheSettings(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("setting", "set", "request_id_retention=24h")
	c.writeCards(1)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.removePath("", firstMachines...)
	for _, name := range firstMachines {
		testcluster.RequireSuccess(t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name)
	}
	c.editClusterFiles(`incarnation = .*`, "")
	c.startMachines(firstMachines...)
	c.requireSuccess("init")
	c.requireSuccess("restore", "--input", c.getPath("backup"))
	client := c.openStore().GetClient()
	details, err := client.CollectDetails(t.Context(), client.GetCluster().Nodes)
	require.NoError(t, err)
	for _, response := range details {
		assert.Equal(t, "24h0m0s", response.Settings["request_id_retention"])
	}
	c.requireCards(selectValue("", "", "1"))
}
