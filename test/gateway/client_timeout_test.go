package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestClientTimeoutOutlastsAReplacementAndEndsWithReset(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}), testcluster.NewContext(t)
	address, lostNodes := startGateway(t, cluster).address, cluster.Topology.GetShardNodes(1)
	c, key, lostKey := dialServer(t, address), findKey(cluster, 0), findKey(cluster, 1)
	c.runScript(fmt.Sprintf(`
		CLIENT TIMEOUT -1 => ERR timeout "-1" of CLIENT TIMEOUT must be between 0 and 2147483647 milliseconds
		CLIENT TIMEOUT 1.5 => ERR timeout...
		SET %s 1 => OK
		SET %s 1 => OK
		CLIENT TIMEOUT 300 => OK`, key, lostKey))
	dialServer(t, cluster.GetAddresses()[0]).runScript("CLIENT TIMEOUT 300 => ERR CLIENT TIMEOUT needs a connection to a gateway")
	testcluster.WaitForOutput(t, startGateway(t, cluster, "--listen", address, "--replace").Process, "the previous gateway has ended")

	require.NoError(t, cluster.Faults.KillAndHold(ctx, lostNodes))
	const refusal = "TRYAGAIN the request was not executed: no result arrived within the CLIENT TIMEOUT..."
	c.runScript(fmt.Sprintf(`
		INCR %[2]s => %[3]s
		MGET %[1]s %[2]s => %[3]s
		DBSIZE => %[3]s
		PING => PONG`, key, lostKey, refusal))
	c.runScript(fmt.Sprintf("MULTI => OK\nINCR %s => QUEUED\nEXEC => %s", lostKey, refusal))

	c.runScript("RESET => RESET")
	c.sendCommands("INCR " + lostKey)
	require.NoError(t, cluster.Faults.HealNodes(ctx, lostNodes))
	require.Equal(t, "2", c.readReply())
}
