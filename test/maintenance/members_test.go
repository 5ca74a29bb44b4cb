package maintenance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Every machine keeps the first cluster file, which in the end lists none of the members.
func TestEveryMachineIsReplaced(t *testing.T) {
	const shardCount, key = 3, "card-42"
	firstFile, machines := startMachines(t, shardCount, false)
	first, directory := loadCluster(t, firstFile), filepath.Dir(firstFile)
	operatorFile := filepath.Join(directory, "operator.toml")
	require.NoError(t, os.WriteFile(operatorFile, first.Format(), 0o600))
	stockClient := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{first.Nodes[0].GetClientAddress()}})
	defer stockClient.Close()
	require.NoError(t, stockClient.Set(t.Context(), key, "100", 0).Err())
	expectValue := func() {
		waitUntil(t, func(ctx context.Context) error {
			if actual, err := stockClient.Get(ctx, key).Result(); actual != "100" {
				return fmt.Errorf("expected 100, actual %q and error %w", actual, err)
			}
			return nil
		})
	}
	finishLoad := startLoad(t, first)

	expectRefusal(t, "needs --join", "machine", "--config", firstFile, "--name", "n1", "--data-dir", filepath.Join(directory, "n1"))
	basePort := "--base-port=" + strconv.Itoa(testcluster.ReservePorts(t, 3*shardCount))
	for index, source := range first.GetMachineNames() {
		name := fmt.Sprintf("n%d", index+1)
		move := []string{"member", "move", "--config", operatorFile, basePort, "--from", source, name + "=127.0.0.1"}
		// The new machine does not run yet, so the command is killed while it has only added learners.
		interrupted := testcluster.StartCommand(t, move...)
		testcluster.WaitForOutput(t, interrupted, "add learner")
		interrupted.Kill()
		machines[name] = startMachine(t, firstFile, name, "--join")
		testcluster.RequireSuccess(t, move...)
		expectValue()
		require.NoError(t, machines[source].Stop())
	}
	finishLoad()
	expectValue()
	client := adminclient.NewClient(loadCluster(t, operatorFile))
	expectLeaders(t, client, "map[n1:1 n2:1 n3:1]")

	for _, name := range []string{"n1", "n2", "n3"} {
		machines[name].Kill()
	}
	for _, name := range []string{"n1", "n2", "n3"} {
		startMachine(t, firstFile, name)
	}
	expectValue()
	expectRemovedNodeRedirects(t, first, firstFile, client, key)
}

// expectRemovedNodeRedirects starts a node of the first cluster again. It knows only a membership of
// its own log, and must learn the rest from those members.
func expectRemovedNodeRedirects(t *testing.T, first *topology.Cluster, firstFile string, client *adminclient.Client, key string) {
	keySlot := slot.ComputeSlot([]byte(key))
	removed := first.GetMachineNodes("m3")[first.BuildSlotMap().FindShard(keySlot)]
	leader, err := client.WaitForLeader(testcluster.NewContext(t), removed.Shard)
	require.NoError(t, err)
	directory := supervisor.Directory(filepath.Join(filepath.Dir(firstFile), "m3")).GetNodeDirectory(removed.ID)
	testcluster.StartCommand(t, "node", "--config", firstFile, "--id", fmt.Sprint(removed.ID), "--data-dir", directory)
	waitUntil(t, func(ctx context.Context) error {
		actual, err := sendCommand(ctx, removed, "GET", key)
		if actual == "100" {
			t.Fatalf("expected no answer from the removed node %d, actual %q", removed.ID, actual)
		}
		if expected := fmt.Sprintf("MOVED %d %s", keySlot, leader.GetClientAddress()); actual != expected {
			return fmt.Errorf("expected %q, actual %q and error %w", expected, actual, err)
		}
		return nil
	})
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	directory, basePort := "--data-dir="+string(cluster.Directory), "--base-port="+strconv.Itoa(testcluster.ReservePorts(t, 2))
	expectRefusal(t, "already has a node of shard 0", "member", "add", directory, "--shard=0", "m2")
	expectRefusal(t, "must be given as NAME=HOST", "member", "add", directory, "--shard=0", "m4")
	expectRefusal(t, "must be a host name or an IP address", "member", "add", directory, "--shard=0", "m4=a b")
	expectRefusal(t, "node 9 is not a member", "member", "remove", directory, "--node=9")
	expectRefusal(t, "every destination has a node of shard 0", "member", "move", directory, "--from=m1")
	require.NoError(t, cluster.Faults.KillAndHold(t.Context(), cluster.Topology.GetMachineNodes("m3")))
	expectRefusal(t, "1 of 2 voters would be available", "member", "remove", directory, "--node=2")
	expectRefusal(t, "a quorum without node 2", "restart", directory, "--timeout=2s", "m2")
	if actual := loadCluster(t, cluster.Directory.GetClusterFile()).SumRevisions(); actual != 0 {
		t.Fatalf("expected no change, actual %d revisions", actual)
	}

	testcluster.RequireSuccess(t, "member", "remove", directory, "--node=3")
	expectRefusal(t, "majority on one machine", "member", "remove", directory, "--node=2")
	testcluster.RequireSuccess(t, "member", "add", directory, basePort, "--shard=0", "m4=127.0.0.1")
	testcluster.RequireSuccess(t, "member", "replace", directory, basePort, "--node=1", "m5=127.0.0.1")
	var actual []string
	for _, node := range loadCluster(t, cluster.Directory.GetClusterFile()).Nodes {
		actual = append(actual, fmt.Sprintf("%d:%s", node.ID, node.Machine))
	}
	if expected := "[2:m2 4:m4 5:m5]"; fmt.Sprint(actual) != expected {
		t.Fatalf("expected the nodes %s, actual %s", expected, actual)
	}
	waitUntil(t, func(context.Context) error {
		if id, err := cluster.Admin.FindProcessID(cluster.Topology.Nodes[0]); err == nil {
			return fmt.Errorf("expected the removed node to stop, actual process %d", id)
		}
		return nil
	})
	require.NoError(t, cluster.Process.Stop())
	cluster.Reopen()
}

func TestDeadVoterIsRemovedBeforeItsReplacementVotes(t *testing.T) {
	clusterFile, machines := startMachines(t, 1, false)
	machines["m3"].Kill()
	startMachine(t, clusterFile, "m4", "--join")
	output := testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, "--base-port", strconv.Itoa(testcluster.ReservePorts(t, 2)), "--from=m3", "m4=127.0.0.1")
	require.Regexp(t, `(?s)add learner 4 .*remove node 3 .*promote node 4 `, output)
	require.Equal(t, []raft.NodeID{1, 2, 4}, loadCluster(t, clusterFile).GetLayout(0).ListVoters())
}

func TestCancelEndsAChangeWhoseMachineNeverStarts(t *testing.T) {
	clusterFile, _ := startMachines(t, 1, false)
	replace := []string{"member", "replace", "--config", clusterFile, "--base-port", strconv.Itoa(testcluster.ReservePorts(t, 1)), "--node=2"}
	waiting := testcluster.StartCommand(t, append(replace, "absent=127.0.0.1")...)
	testcluster.WaitForOutput(t, waiting, "add learner 4")
	expectRefusal(t, "is already replacing node 2", append(replace, "other=127.0.0.1")...)
	testcluster.RequireSuccess(t, "member", "cancel", "--config", clusterFile)
	if err := waiting.WaitForExit(testcluster.NewContext(t)); err == nil || !strings.Contains(waiting.GetOutput(), "another command has changed the shard") {
		t.Errorf("expected the waiting command to fail, actual error %v and output %q", err, waiting.GetOutput())
	}
	if actual := loadCluster(t, clusterFile).Nodes; len(actual) != 3 || actual[1].ID != 2 {
		t.Errorf("expected the first three nodes, actual %v", actual)
	}
}

func TestMachineJoinsASecuredCluster(t *testing.T) {
	clusterFile, machines := startMachines(t, 2, true)
	testcluster.RequireSuccess(t, "certs", "--config", clusterFile, "m4=127.0.0.1")
	startMachine(t, clusterFile, "m4", "--join")
	testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 2)), "--from=m1", "m4=127.0.0.1")
	require.NoError(t, machines["m1"].Stop())
	// With three replicas, the shards now serve only if the nodes on m4 vote.
	testcluster.RequireSuccess(t, "drain", "--config", clusterFile, "m2")
	require.NoError(t, machines["m2"].Stop())
	testcluster.RequireSuccess(t, "drain", "--config", clusterFile, "m3")
	expectLeaders(t, adminclient.NewClient(loadCluster(t, clusterFile)), "map[m4:2]")
}
