package monitor_test

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

type faultFunc func(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node)

func changeSettings(change injector.Change) faultFunc {
	return func(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node) {
		require.NoError(t, cluster.Faults.ApplyChanges(testcluster.NewContext(t), nodes, change))
	}
}

func changeDisks(disk faultapi.DiskSettings) faultFunc {
	return changeSettings(injector.SetDiskFaults(disk))
}

// failDisks sends a write, because the injected failure affects only the log.
func failDisks(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node) {
	leader := cluster.WaitForLeader(0)
	changeDisks(faultapi.DiskSettings{IsFailing: true})(t, cluster, nodes)
	executeCommand(t, leader, "SET", "key", "1")
}

func cutLinks(direction faultapi.Direction) faultFunc {
	return changeSettings(injector.AddLinkRule(faultapi.LinkRule{Direction: direction, IsCut: true}))
}

func pauseNodes(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node) {
	require.NoError(t, cluster.Faults.PauseNodes(nodes))
}

func killNodes(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node) {
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
}

// restoreCopies restarts nodes on copies of their directories, which makes them recover.
func restoreCopies(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node) {
	killNodes(t, cluster, nodes)
	for _, node := range nodes {
		path := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.Rename(path, path+".original"))
		require.NoError(t, os.CopyFS(path, os.DirFS(path+".original")))
	}
	require.NoError(t, cluster.Faults.HealNodes(testcluster.NewContext(t), nodes))
}

// selectNodes returns the nodes at offsets from the leader, and their machines.
func selectNodes(cluster *testcluster.Cluster, offsets []int) (nodes []topology.Node, machines []string) {
	members, leader := cluster.Topology.GetShardNodes(0), cluster.WaitForLeader(0)
	for _, offset := range offsets {
		node := members[(leader.Replica+offset)%len(members)]
		nodes, machines = append(nodes, node), append(machines, node.Machine)
	}
	return nodes, machines
}

func TestAllReportsAgreeWithClientsUnderEachFault(t *testing.T) {
	t.Parallel()
	var (
		leader, follower, minority, majority, all = []int{0}, []int{1}, []int{1, 2}, []int{1, 2, 3}, []int{0, 1, 2, 3, 4}

		stallDisks  = changeDisks(faultapi.DiskSettings{IsStalled: true})
		skewClocks  = changeSettings(injector.SkewClock(injector.BothClocks, 0.1))
		stopClocks  = changeSettings(injector.FreezeClock(injector.BothClocks, true))
		delayFrames = changeSettings(injector.AddLinkRule(faultapi.LinkRule{Delay: 75 * time.Millisecond}))
		lagLoops    = changeSettings(injector.LagLoop(150 * time.Millisecond))
	)
	// The cases mostly wait for thresholds, so more of them run at once than -parallel permits on two cores.
	var cases errgroup.Group
	cases.SetLimit(6)
	for name, testCase := range map[string]struct {
		injectFault faultFunc
		offsets     []int
		kind        health.Kind
		expected    availability
	}{
		"stalled disk of the leader":    {stallDisks, leader, health.DiskStalled, readWrite},
		"stalled disks of a minority":   {stallDisks, minority, health.DiskStalled, readWrite},
		"stalled disks of a majority":   {stallDisks, majority, health.DiskStalled, readOnly},
		"slow disks of a minority":      {changeDisks(faultapi.DiskSettings{Delay: 300 * time.Millisecond}), minority, health.DiskSlow, readWrite},
		"slow disks of a majority":      {changeDisks(faultapi.DiskSettings{Delay: 150 * time.Millisecond}), majority, health.DiskSlow, readWrite},
		"disks slower than the timeout": {changeDisks(faultapi.DiskSettings{Delay: 4 * time.Second}), majority, health.DiskStalled, readOnly},
		"failed disks of a minority":    {failDisks, minority, health.Crashed, readWrite},
		"failed disks of a majority":    {failDisks, majority, health.Crashed, readWrite},
		"drift of the leader":           {skewClocks, leader, health.ClockDrift, readWrite},
		"drift of a follower":           {skewClocks, follower, health.ClockDrift, readWrite},
		"stopped clock of the leader":   {stopClocks, leader, health.ClockStopped, readWrite},
		"stopped clock of a follower":   {stopClocks, follower, health.ClockStopped, readWrite},
		"isolated leader":               {cutLinks(faultapi.DirectionBoth), leader, health.Isolated, readWrite},
		"isolated follower":             {cutLinks(faultapi.DirectionBoth), follower, health.Isolated, readWrite},
		"isolated majority":             {cutLinks(faultapi.DirectionBoth), majority, health.Isolated, unavailable},
		"follower cannot receive":       {cutLinks(faultapi.DirectionIn), follower, health.Isolated, readWrite},
		"follower cannot send":          {cutLinks(faultapi.DirectionOut), follower, health.Unresponsive, readWrite},
		"leader cannot send":            {cutLinks(faultapi.DirectionOut), leader, health.Unresponsive, readWrite},
		"slow links of the leader":      {delayFrames, leader, health.SlowResponses, readWrite},
		"slow links of a follower":      {delayFrames, follower, health.SlowResponses, readWrite},
		"lagging loop of the leader":    {lagLoops, leader, health.LoopLag, readWrite},
		"lagging loop of a follower":    {lagLoops, follower, health.LoopLag, readWrite},
		"paused leader":                 {pauseNodes, leader, health.Down, readWrite},
		"paused majority":               {pauseNodes, majority, health.Down, unavailable},
		"killed minority":               {killNodes, minority, health.Down, readWrite},
		"killed majority":               {killNodes, majority, health.Down, unavailable},
		"all nodes killed":              {killNodes, all, health.Down, unavailable},
		"recovering majority":           {restoreCopies, majority, health.Recovering, unavailable},
	} {
		runCase := func(t *testing.T) {
			options := testcluster.Options{ReplicaCount: 5}
			if testCase.expected == readOnly {
				options.Profile = topology.ProfileDefault // A leader that a loaded host deposes would have no successor.
			}
			cluster := testcluster.Start(t, options)
			waitForSum(t, cluster, 5, 5, "node_ready")
			nodes, machines := selectNodes(cluster, testCase.offsets)
			testCase.injectFault(t, cluster, nodes)
			waitForHealth(t, cluster, expectedHealth{availability: testCase.expected, kind: testCase.kind, machines: machines})
			if testCase.kind != health.Recovering {
				require.NoError(t, cluster.Faults.HealNodes(testcluster.NewContext(t), nodes))
				waitForHealth(t, cluster, expectedHealth{availability: readWrite})
			}
		}
		cases.Go(func() error {
			t.Run(name, runCase)
			return nil
		})
	}
	_ = cases.Wait() // Each case reports its own failure.
}

func TestShardAtItsMemoryLimitIsReadOnly(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5, Arguments: []string{"--memory-limit-mib=8"}})
	keyCount := 0
	testcluster.WaitUntil(t, func() error {
		connection := respconn.Conn{Address: cluster.WaitForLeader(0).GetClientAddress()}
		defer connection.Close()
		for ; ; keyCount++ {
			reply, err := connection.Execute(testcluster.NewContext(t), "SET", fmt.Sprint(keyCount), strings.Repeat("v", 256<<10))
			if err != nil || string(reply.Bytes) != "OK" {
				return cmp.Or(err, matchPatterns(string(reply.Bytes), []string{"OOM"}))
			}
		}
	})
	waitForHealth(t, cluster, expectedHealth{availability: readOnly, kind: health.MemoryLimit})
}

func TestLeaderlessShardIsReadOnly(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5})
	waitForHealth(t, cluster, expectedHealth{availability: readWrite})
	// Two survivors can sync a vote, so no election succeeds, but four can confirm a read.
	nodes, machines := selectNodes(cluster, []int{0, 1, 2})
	changeDisks(faultapi.DiskSettings{IsStalled: true})(t, cluster, nodes[1:])
	killNodes(t, cluster, nodes[:1])
	waitForHealth(t, cluster, expectedHealth{availability: readOnly, kind: health.Down, machines: machines[:1]})
}

func TestAllReportsNameTheZoneThatIsNeeded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5, Arguments: []string{"--zones=3"}})
	location := "--data-dir=" + string(cluster.Directory)
	waitForReports := func(expected string, isNeeded bool) {
		testcluster.WaitUntil(t, func() error {
			output, _ := testcluster.RunCommand(t, "status", location)
			return cmp.Or(matchPatterns(output, []string{regexp.QuoteMeta(expected)}), checkAlerts(t, scrapeCluster(t, cluster), map[string]bool{
				`alertname="LeasekvZoneLossNotTolerated",zone="z1"`: isNeeded, `alertname="LeasekvZoneLossNotTolerated",zone!="z1"`: false,
			}))
		})
		waitForResponse(t, formatURL(cluster, "m1", "/"), http.StatusOK, expected)
	}
	waitForReports("can lose any one zone", false)
	testcluster.RequireSuccess(t, "fault", "kill", location, "--machine=m2", "--hold")
	waitForReports("cannot lose zone z1 (1 shard). It can lose z2 or z3.", true)
}

func TestAllReportsNameTheMachineOfAPausedGateway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5})
	require.NoError(t, cluster.Faults.ChangeGateways(testcluster.NewContext(t), []string{"m2"}, func(faults *faultapi.GatewayFaults) { faults.IsPaused = true }))
	waitForHealth(t, cluster, expectedHealth{availability: readWrite, kind: health.GatewayDown, machines: []string{"m2"}})
	waitForSum(t, cluster, 4, 4, "gateway_up")
}

func TestGatewayOfAnIsolatedMachineFailsItsCheck(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cutLinks(faultapi.DirectionBoth)(t, cluster, cluster.Topology.GetMachineNodes("m2"))
	waitForResponse(t, formatURL(cluster, "m2", "/gatewayz"), http.StatusServiceUnavailable, "receives no message")
	waitForResponse(t, formatURL(cluster, "m3", "/gatewayz"), http.StatusOK, "ready")
}
