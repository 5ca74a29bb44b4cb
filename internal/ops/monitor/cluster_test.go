package monitor_test

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const unlimited = math.MaxFloat64

func executeCommand(t *testing.T, node topology.Node, arguments ...string) {
	t.Helper()
	connection := respconn.Conn{Address: node.GetClientAddress()}
	defer connection.Close()
	_, err := connection.Execute(testcluster.NewContext(t), arguments...)
	require.NoError(t, err)
}

func findFollower(cluster *testcluster.Cluster) topology.Node {
	nodes := cluster.Topology.GetShardNodes(0)
	return nodes[(cluster.WaitForLeader(0).Replica+1)%len(nodes)]
}

func TestMetricsCountTrafficAndContainNoClientData(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader := cluster.WaitForLeader(0)
	executeCommand(t, leader, "SET", "private-key", "private-value")
	for range 3 {
		executeCommand(t, leader, "GET", "private-key")
	}
	waitForSum(t, cluster, 3, 3, "reads_total", `outcome="lease"`)
	waitForSum(t, cluster, 1, 1, "writes_total", `outcome="applied"`)
	waitForSum(t, cluster, 3, 3, "read_duration_seconds_count")
	waitForSum(t, cluster, 1, 1, "write_duration_seconds_count")
	waitForSum(t, cluster, 3, 3, "keys")
	waitForSum(t, cluster, 0.001, cluster.Topology.Timing.ComputeEffectiveLease().Seconds(), "lease_remaining_seconds")
	waitForSum(t, cluster, 1, 1, "tolerated_failures")
	waitForSum(t, cluster, 3, unlimited, "sync_duration_seconds_count")
	waitForSum(t, cluster, 3, unlimited, "loop_lag_seconds_count")
	waitForSum(t, cluster, 3<<20, unlimited, "resident_memory_bytes")

	_, metrics := fetchURL(t, formatURL(cluster, leader.Machine, "/metrics"))
	_, page := fetchURL(t, formatURL(cluster, leader.Machine, "/"))
	if strings.Contains(metrics+page, "private") {
		t.Errorf("expected no key or value, actual:\n%s\n%s", metrics, page)
	}
}

func TestNodeServesItsOwnMetricsOnItsAdminPort(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	node := cluster.WaitForLeader(0)
	executeCommand(t, node, "SET", "key", "value")
	waitForResponse(t, "http://"+node.GetAdminAddress()+"/metrics", http.StatusOK, `leasekv_keys{machine="m1",node="1",shard="0"} 1`)
	executeCommand(t, node, "AUTHORIZE", "1", "card", "60", "swipe", "HOLD", "600", "INIT", "1", "100", "0")
	waitForResponse(t, "http://"+node.GetAdminAddress()+"/metrics", http.StatusOK, `leasekv_open_holds{machine="m1",node="1",shard="0"} 1`)
}

func TestElectionsAreCountedByCause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	ctx := testcluster.NewContext(t)
	waitForSum(t, cluster, 1, unlimited, "elections_won_total", `cause="first_election"`)

	_, err := cluster.Admin.TransferLeadership(ctx, 0, raft.None)
	require.NoError(t, err)
	waitForSum(t, cluster, 1, unlimited, "releases_total", `cause="transfer"`)
	waitForSum(t, cluster, 1, unlimited, "elections_won_total", `cause="transfer"`)

	paused := []topology.Node{cluster.WaitForLeader(0)}
	require.NoError(t, cluster.Faults.PauseNodes(paused))
	waitForSum(t, cluster, 1, unlimited, "elections_won_total", `cause="leader_timeout"`)
}

func TestCrashIsCountedAsRelease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	require.NoError(t, cluster.Faults.KillNodes(testcluster.NewContext(t), []topology.Node{cluster.WaitForLeader(0)}))
	waitForSum(t, cluster, 1, 1, "releases_total", `cause="crash"`)
	waitForSum(t, cluster, 1, unlimited, "elections_won_total", `cause="release"`)
}

func TestPausedOrDeadNodeIsDownAndItsMachineIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	ctx, follower := testcluster.NewContext(t), findFollower(cluster)
	nodes, readinessURL := []topology.Node{follower}, formatURL(cluster, follower.Machine, "/readyz")
	for _, stopNode := range []func() error{
		func() error { return cluster.Faults.PauseNodes(nodes) },
		func() error { return cluster.Faults.KillAndHold(ctx, nodes) },
	} {
		require.NoError(t, stopNode())
		waitForResponse(t, readinessURL, http.StatusServiceUnavailable, "down: 1 of 2 nodes")
		waitForResponse(t, formatURL(cluster, follower.Machine, "/livez"), http.StatusOK, "live")
		waitForSum(t, cluster, 5, 5, "node_up")
		waitForSum(t, cluster, 3, 3, "shard_configured", `shard="1"`)
		testcluster.WaitForValue(t, "true", func() string { // The follower's machine service acknowledges the first writes for it.
			executeCommand(t, cluster.WaitForLeader(0), "SET", "{b}", "1")
			return fmt.Sprint(sumSeries(t, cluster, "replication_lag_entries", fmt.Sprintf(`follower="%d"`, follower.ID)) >= 1)
		})

		require.NoError(t, cluster.Faults.HealNodes(ctx, nodes))
		waitForResponse(t, readinessURL, http.StatusOK, "ready: 2 nodes")
	}
}

func TestDriftAndStalledDiskAreMeasured(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	ctx, follower := testcluster.NewContext(t), findFollower(cluster)
	nodes := []topology.Node{follower}
	require.NoError(t, cluster.Faults.ApplyChanges(ctx, nodes, injector.SkewClock(injector.BothClocks, 0.1)))
	waitForSum(t, cluster, 0.02, 0.11, "clock_drift_ratio", fmt.Sprintf(`follower="%d"`, follower.ID))
	waitForSum(t, cluster, 1, unlimited, "events_total", `event="drift-exceeded"`)

	require.NoError(t, cluster.Faults.ApplyChanges(ctx, nodes, injector.SetDiskFaults(faultapi.DiskSettings{IsStalled: true})))
	executeCommand(t, cluster.WaitForLeader(0), "SET", "key", "1")
	waitForSum(t, cluster, 1, unlimited, "sync_pending_seconds", fmt.Sprintf(`node="%d"`, follower.ID))
}

func TestMonitorIsReadOnlyAndRefusesUnknownHosts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	rebound := newRequest(t, http.MethodGet, formatURL(cluster, "m1", "/"))
	rebound.Host = "other.example"
	for expected, request := range map[int]*http.Request{
		http.StatusForbidden:        rebound,
		http.StatusMethodNotAllowed: newRequest(t, http.MethodPost, formatURL(cluster, "m1", "/")),
		http.StatusNotFound:         newRequest(t, http.MethodGet, formatURL(cluster, "m1", "/debug/pprof/")),
	} {
		if actual, body := sendRequest(t, http.DefaultClient, request); actual != expected {
			t.Errorf("%s %s: expected %d, actual %d: %s", request.Method, request.URL, expected, actual, body)
		}
	}
}

func TestNodeWithoutLeaderIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	follower := findFollower(cluster)
	nodes, url := []topology.Node{follower}, "http://"+follower.GetAdminAddress()
	waitForResponse(t, url+"/readyz", http.StatusOK, "ready")
	require.NoError(t, cluster.Faults.ApplyChanges(testcluster.NewContext(t), nodes, injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth)))
	waitForResponse(t, url+"/readyz", http.StatusServiceUnavailable, "not ready: isolated")
	waitForResponse(t, url+"/livez", http.StatusOK, "live")
}

func TestMonitorFollowsMembershipChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	output, err := testcluster.RunCommand(t, "member", "move", "--data-dir", string(cluster.Directory), "--from", "m2", "m4=127.0.0.1",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 1)))
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	// ReservePorts adds spare ports, which include the monitor port of the new machine.
	cluster.Topology, err = cluster.Admin.DiscoverCluster(testcluster.NewContext(t))
	require.NoError(t, err)
	waitForResponse(t, formatURL(cluster, "m4", "/readyz"), http.StatusOK, "ready: 1 nodes")
	waitForSum(t, cluster, 0, 0, "node_up", `machine="m2"`)
	waitForSum(t, cluster, 3, 3, "node_up")
	waitForResponse(t, formatURL(cluster, "m1", "/"), http.StatusOK, `class="machine">m4`)
}
