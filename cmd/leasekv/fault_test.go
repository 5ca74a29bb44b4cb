package main_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// formatArguments splits commandLine and appends the --data-dir of cluster.
func formatArguments(cluster *testcluster.Cluster, commandLine string) []string {
	return append(strings.Fields(commandLine), "--data-dir", string(cluster.Directory))
}

func TestFaultIsRefusedUnlessEnabled(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{DisableFaults: true})
	expected := getStatus(t, cluster.Admin, cluster.Topology.Nodes[0]).ProcessID
	for _, subcommand := range []string{"isolate", "pause", "kill", "kill --hold", "heal", "show"} {
		testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, formatArguments(cluster, "fault "+subcommand+" --node 1")...), "--enable-faults")
	}
	if actual := getStatus(t, cluster.Admin, cluster.Topology.Nodes[0]).ProcessID; actual != expected {
		t.Errorf("expected process %d, actual %d", expected, actual)
	}
}

func TestFaultsAccumulateUntilHeal(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	for _, subcommand := range []string{
		"isolate --machine m1 --direction in",
		"cut --node 1 --peer-machine m2 --direction out",
		"link --node 1 --delay 1ms --reorder 2ms --loss 0.1 --duplicate 0.2",
		"clock --node 1 --skew=-0.001 --step 1s",
		"clock --node 1 --source boot --step 2s --freeze",
		"lag --node 1 --delay 3ms",
		"disk --node 1 --stall",
	} {
		testcluster.RequireSuccess(t, formatArguments(cluster, "fault "+subcommand)...)
	}
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, formatArguments(cluster, "fault link --node 1 --loss 5")...), "loss 5")
	requireSettings := func(expected faultapi.Settings) {
		t.Helper()
		var actual map[raft.NodeID]faultapi.Status
		require.NoError(t, json.Unmarshal([]byte(testcluster.RequireSuccess(t, formatArguments(cluster, "fault show --json")...)), &actual))
		if difference := cmp.Diff(expected, actual[1].Settings); difference != "" {
			t.Fatalf("settings (-expected +actual):\n%s", difference)
		}
	}
	requireSettings(faultapi.Settings{
		RawClock:  faultapi.ClockSettings{Skew: -0.001, Step: time.Second},
		BootClock: faultapi.ClockSettings{Skew: -0.001, Step: 3 * time.Second, IsFrozen: true},
		LoopLag:   3 * time.Millisecond,
		Disk:      faultapi.DiskSettings{IsStalled: true},
		Links: []faultapi.LinkRule{
			{Peers: []raft.NodeID{2, 3, 5, 6}, Direction: faultapi.DirectionIn, IsCut: true},
			{Peers: []raft.NodeID{2, 5}, Direction: faultapi.DirectionOut, IsCut: true},
			{Direction: faultapi.DirectionBoth, Delay: time.Millisecond, Jitter: 2 * time.Millisecond, Loss: 0.1, Duplication: 0.2},
		},
	})
	testcluster.RequireSuccess(t, formatArguments(cluster, "fault heal")...)
	requireSettings(faultapi.Settings{})
	testcluster.RequireSuccess(t, formatArguments(cluster, "fault lag --node 1 --delay 1ms --for 10ms")...)
	requireSettings(faultapi.Settings{})
}

func TestFaultsOnLeaderCauseFailover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for index, subcommand := range []string{"isolate", "pause", "kill --hold"} {
		writeKey(t, cluster.Admin, index, subcommand)
		var oldLeader raft.NodeID
		testcluster.WaitUntil(t, func() error {
			output, _ := testcluster.RunCommand(t, formatArguments(cluster, "fault "+subcommand+" --leader 0")...)
			_, id, _ := strings.Cut(strings.TrimSpace(output), ": node ")
			if _, err := fmt.Sscan(id, &oldLeader); err != nil {
				return fmt.Errorf("expected a node ID, actual %q", output)
			}
			return nil
		})
		testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, formatArguments(cluster, "fault show")...), fmt.Sprintf("\n%d ", oldLeader))
		testcluster.WaitUntil(t, func() error {
			if actual := cluster.WaitForLeader(0).ID; actual == oldLeader {
				return fmt.Errorf("%s: expected another leader, actual %d", subcommand, actual)
			}
			return nil
		})
		requireKey(t, cluster.Admin, index, subcommand)
		testcluster.RequireSuccess(t, formatArguments(cluster, "fault heal")...)
	}
}

func TestHeldNodeCanBeWipedAndRecovers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	writeKey(t, cluster.Admin, 1, "value")
	node := cluster.Topology.Nodes[2]
	testcluster.RequireSuccess(t, formatArguments(cluster, "fault kill --hold --node 3")...)
	writeKey(t, cluster.Admin, 2, "value")
	requireProcessCount(t, cluster.Directory.GetNodeDirectory(node.ID), 0)
	require.NoError(t, os.RemoveAll(cluster.Directory.GetNodeDirectory(node.ID)))
	testcluster.RequireSuccess(t, formatArguments(cluster, "fault heal")...)
	testcluster.WaitUntil(t, func() error {
		if actual := getStatus(t, cluster.Admin, node).Replica; actual.IsRecovering || actual.KeyCount != 2 {
			return fmt.Errorf("expected a recovered node with 2 keys, actual %+v", actual)
		}
		return nil
	})
}

func TestTransferMovesLeadersAndStatusShowsThem(t *testing.T) {
	// With the default profile, leaders change only when the test moves them.
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: "default"})
	requireLeaders := func(expected ...raft.NodeID) {
		t.Helper()
		var status adminclient.ClusterStatus
		require.NoError(t, json.Unmarshal([]byte(testcluster.RequireSuccess(t, formatArguments(cluster, "status --json")...)), &status))
		rows := strings.Split(testcluster.RequireSuccess(t, formatArguments(cluster, "status")...), "\n")
		for shard, id := range expected {
			if actual := status.Shards[shard].Leader; actual != id || strings.Fields(rows[1+shard])[1] != strconv.Itoa(int(id)) {
				t.Fatalf("shard %d: expected leader %d, actual %d and row %q", shard, id, actual, rows[1+shard])
			}
		}
	}
	testcluster.RequireSuccess(t, formatArguments(cluster, "transfer --all --to-machine m3")...)
	requireLeaders(3, 6)
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, formatArguments(cluster, "transfer --shard 1 --to-node 4")...), "shard 1: node 6 -> node 4")
	requireLeaders(3, 4)
	testcluster.RequireSuccess(t, formatArguments(cluster, "transfer --all --to-preferred")...)
	requireLeaders(cluster.Topology.PreferredLeaders...)
	testcluster.RequireSuccess(t, formatArguments(cluster, "transfer --shard 0")...)
	if actual := cluster.WaitForLeader(0).ID; actual == cluster.Topology.GetPreferredLeader(0) {
		t.Errorf("expected another leader, actual %d", actual)
	}
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, formatArguments(cluster, "status --nodes")...), "leader", "follower")
}
