package gateway_test

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestTransfersFailAndReorderNoRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	address := startGateway(t, cluster).address
	load := startWorkload(t, true, func() *connection { return dialServer(t, address) })
	for index := range 20 {
		_, err := cluster.Admin.TransferLeadership(testcluster.NewContext(t), index%2, raft.None)
		require.NoError(t, err)
		load.waitForProgress()
	}
	require.Positive(t, dialServer(t, address).readCounter("retries"))
}

func TestKilledLeadersFailAndReorderNoReadOrCredit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	address := startGateway(t, cluster).address
	load := startWorkload(t, false, func() *connection { return dialServer(t, address) })
	for index := range 4 {
		require.NoError(t, cluster.Faults.KillNodes(testcluster.NewContext(t), []topology.Node{cluster.WaitForLeader(index % 2)}))
		load.waitForProgress()
	}
}

func TestFailedShardDelaysNoOtherConnectionAndRepeatsNoWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	address := startGateway(t, cluster, "--retry-timeout", "3s").address
	failedKey, healthyKey := findKey(cluster, 0), findKey(cluster, 1)
	sent, held, orphaned, healthy := dialServer(t, address), dialServer(t, address), dialServer(t, address), dialServer(t, address)
	sent.runScript("SET " + failedKey + " 0 => OK")
	nodes := []topology.Node{cluster.WaitForLeader(0)}
	require.NoError(t, cluster.Faults.PauseNodes(nodes))
	sent.sendCommands("INCR "+failedKey, "INCR "+healthyKey)
	testcluster.WaitForValue(t, "1", func() string { return healthy.executeCommand("GET " + healthyKey) })
	require.Regexp(t, "^UNCERTAIN ", sent.readReply())
	require.Equal(t, "1", sent.readReply())

	held.runScript(fmt.Sprintf("INCRBY %s 10 => TRYAGAIN the request was not executed...\nMGET %[1]s %s => TRYAGAIN...", failedKey, healthyKey))
	orphaned.sendCommands("INCRBY " + failedKey + " 100")
	require.NoError(t, orphaned.Conn.(*net.TCPConn).CloseWrite())
	require.Regexp(t, "^TRYAGAIN .* the client closed", orphaned.readReply())
	require.NoError(t, cluster.Faults.ResumeNodes(nodes))
	require.Contains(t, []string{"0", "1"}, healthy.executeCommand("INCRBY "+failedKey+" 0"))
}

func TestLeaseReadsFollowTheReadModeAndClientLease(t *testing.T) {
	t.Parallel()
	for _, readMode := range []string{topology.ReadModeLease, topology.ReadModeClientLease} {
		t.Run(readMode, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--read-mode", readMode}})
			address := startGateway(t, cluster).address
			reader, quorumReader, writer := dialServer(t, address), dialServer(t, address), dialServer(t, startGateway(t, cluster).address)
			writer.runScript("SET card 100 => OK")
			quorumReader.runScript("CLIENT LEASE OFF => [0 0 0 0]")
			usesLease := func(c *connection) bool {
				leader := dialServer(t, cluster.WaitForLeader(0).GetClientAddress())
				previousCount := leader.readCounter("lease_reads")
				for range 500 {
					c.runScript("GET card => 100")
				}
				return leader.readCounter("lease_reads") > previousCount
			}
			require.False(t, usesLease(quorumReader))
			if readMode == topology.ReadModeClientLease {
				require.False(t, usesLease(reader), "the gateway runs on the leader's kernel")
				return
			}
			testcluster.WaitForValue(t, "true", func() string { return strconv.FormatBool(usesLease(reader)) })

			nodes := []topology.Node{cluster.WaitForLeader(0)}
			require.NoError(t, cluster.Faults.ApplyChanges(testcluster.NewContext(t), nodes, injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth),
				injector.FreezeClock(injector.BothClocks, true), func(settings *faultapi.Settings) {
					settings.RawClock.IsUnobservable, settings.BootClock.IsUnobservable = true, true
				}))
			writer.runScript("DEBIT card 60 id => [1 40]")
			reader.runScript("GET card => 40")
			dialServer(t, nodes[0].GetClientAddress()).runScript("GET card => 100")
		})
	}
}

func TestScanEndsAlthoughOneGatewayHasMissedATransfer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	outdated := dialServer(t, startGateway(t, cluster).address)
	expected := createScannedKeys(outdated)
	_, err := cluster.Admin.TransferLeadership(testcluster.NewContext(t), 0, raft.None)
	require.NoError(t, err)
	current := dialServer(t, startGateway(t, cluster).address)
	current.runScript("DEL missing => 0")
	require.Equal(t, expected, scanKeys(t, outdated, current))
}

func TestWritesOfAClosedConnectionDoNotOutlastAnOutage(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.NewContext(t)
	address := startGateway(t, cluster).address
	monitor := dialServer(t, address)
	monitor.runScript("DBSIZE => 0")
	require.NoError(t, cluster.Faults.KillAndHold(ctx, cluster.Topology.Nodes))
	for _, commands := range [][]string{
		slices.Repeat([]string{"INCR a"}, 4200),
		{"WATCH b", "MULTI", "INCR b", "EXEC"},
		{"MULTI", "INCR c", "PING", "EXEC", "INCR c"},
		{"GET d", "INCR d"},
	} {
		c := dialServer(t, address)
		c.runScript("PING => PONG")
		c.sendCommands(commands...)
		require.NoError(t, c.Close())
	}
	time.Sleep(time.Second)
	require.NoError(t, cluster.Faults.HealNodes(ctx, cluster.Topology.Nodes))
	testcluster.WaitForValue(t, "1", func() string { return strconv.Itoa(monitor.readCounter("connected_clients")) })
	monitor.runScript("MGET a b c d => [nil nil nil nil]")
}

func TestWritesOfAClosedConnectionDoNotOutlastTheWaitForASlotMap(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.NewContext(t)
	require.NoError(t, cluster.Faults.KillAndHold(ctx, cluster.Topology.Nodes))
	address := startGateway(t, cluster, "--retry-timeout", "40s").address
	monitor, c := dialServer(t, address), dialServer(t, address)
	c.runScript("PING => PONG")
	c.sendCommands("INCR a", "INCR b")
	require.NoError(t, c.Close())
	for range 10 { // The gateway runs throughout this wait, which exceeds its 250 ms.
		monitor.runScript("PING => PONG")
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, cluster.Faults.HealNodes(ctx, cluster.Topology.Nodes))
	testcluster.WaitForValue(t, "1", func() string { return strconv.Itoa(monitor.readCounter("connected_clients")) })
	monitor.runScript("MGET a b => [nil nil]")
}
