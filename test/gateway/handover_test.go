package gateway_test

import (
	"io"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestReplacementKeepsEveryConnectionAndRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1, Profile: topology.ProfileDefault})
	current := startGateway(t, cluster)
	address, ctx := current.address, testcluster.NewContext(t)
	require.Contains(t, testcluster.RequireFailure(t, "gateway", "--allow-any-incarnation", "--seeds", cluster.GetAddresses()[0], "--listen", address), "address already in use")
	load := startWorkload(t, true, func() *connection { return dialServer(t, address) })
	load.workers.Go(func() {
		for count := 0; count < 5000 && !load.isStopped.Load(); count++ {
			c := respconn.Conn{Address: address}
			if _, err := c.Execute(ctx, "INCR", "connections"); err != nil {
				t.Errorf("connection %d: %v", count, err)
				return
			}
			c.Close()
		}
	})
	defer load.stopWorkers()
	idle, transaction, watcher := dialServer(t, address), dialServer(t, address), dialServer(t, address)
	failedWatcher := dialServer(t, address)
	idle.runScript("HELLO 3 SETNAME till => [server...")
	_, err := io.WriteString(idle, "*2\r\n$4\r\nECHO\r\n$4\r\nha")
	require.NoError(t, err)

	for range 3 {
		transaction.runScript("WATCH a => OK\nMULTI => OK\nSET a 0 => QUEUED\nCLIENT GETNAME => QUEUED")
		failedWatcher.runScript("WATCH a b => CROSSSLOT...")
		watcher.runScript("WATCH a => OK")
		successor := startGateway(t, cluster, "--listen", address, "--replace")
		require.NoError(t, current.WaitForExit(ctx))
		transaction.runScript("INCR a => QUEUED\nEXEC => [OK nil 1]\nGET a => 1")
		failedWatcher.runScript("MULTI => OK\nSET a 2 => QUEUED\nEXEC => EXECABORT...")
		testcluster.WaitForValue(t, strconv.Itoa(successor.GetProcessID()), func() string { return strconv.Itoa(transaction.readCounter("process_id")) })
		watcher.runScript("MULTI => OK\nSET a 2 => QUEUED\nEXEC => nil")
		current = successor
		load.waitForProgress()
	}
	_, err = io.WriteString(idle, "lf\r\n")
	require.NoError(t, err)
	require.Equal(t, "half", idle.readReply())
	require.Contains(t, idle.executeCommand("CLIENT INFO"), "name=till db=0 resp=3")
}

func TestStoppingGatewayAnswersTheRequestsInFlight(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Profile: topology.ProfileDefault})
	current, nodes := startGateway(t, cluster), []topology.Node{cluster.WaitForLeader(0)}
	busy, idle := dialServer(t, current.address), dialServer(t, current.address)
	busy.runScript("INCR counter => 1")
	require.NoError(t, cluster.Faults.PauseNodes(nodes))
	busy.sendCommands("PING", "INCR counter")
	require.Equal(t, "PONG", busy.readReply())
	require.NoError(t, syscall.Kill(current.GetProcessID(), syscall.SIGTERM))
	require.Regexp(t, "^closed: .*EOF", idle.readReply())
	require.NoError(t, cluster.Faults.ResumeNodes(nodes))
	require.Equal(t, "2", busy.readReply())
	require.NoError(t, current.WaitForExit(testcluster.NewContext(t)))
}

func TestRollingRestartFailsAndReordersNoRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	address, _ := cluster.Topology.FindGatewayAddress("m1")
	load := startWorkload(t, true, func() *connection { return dialServer(t, address) })
	testcluster.RequireSuccess(t, "restart", "--all", "--data-dir", string(cluster.Directory))
	load.waitForProgress()
}

func TestHandoverOfALaggingLeaderFailsNoWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	address := startGateway(t, cluster).address
	load := startWorkload(t, true, func() *connection { return dialServer(t, address) })
	for _, command := range []string{"fault lag --leader 0 --delay 300ms", "transfer --shard 0", "fault heal"} {
		testcluster.RequireSuccess(t, append(strings.Fields(command), "--data-dir", string(cluster.Directory))...)
	}
	load.waitForProgress()
}
