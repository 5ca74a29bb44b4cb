package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestPinnedIncarnationExcludesOtherClusters(t *testing.T) {
	t.Parallel()
	intended, foreign := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	node, foreignNode := dialServer(t, intended.GetAddresses()[0]), dialServer(t, foreign.GetAddresses()[0])
	incarnation := node.executeCommand("CLIENT INCARNATION")
	require.Contains(t, node.executeCommand("INFO cluster"), "origin_id:"+incarnation+"\r\n")

	foreignGateway := startGateway(t, foreign).address
	dialServer(t, foreignGateway).runScript("DBSIZE => 0")
	for _, address := range []string{foreignGateway, foreign.GetAddresses()[0]} {
		for argument, expected := range map[string]string{incarnation: "WRONGCLUSTER...", "": "WRONGCLUSTER...", "blue": "ERR incarnation...", "a b": "ERR wrong number..."} {
			dialServer(t, address).runScript("CLIENT INCARNATION " + argument + " => " + expected + "\nSET card 1 => closed...")
		}
	}

	seeds := strings.Join(slices.Concat(foreign.GetAddresses(), intended.GetAddresses()), ",")
	require.Contains(t, testcluster.RequireFailure(t, "gateway", "--seeds", seeds, "--incarnation", "blue"), "16 hexadecimal digits")
	require.Contains(t, testcluster.RequireFailure(t, "gateway", "--seeds", intended.GetAddresses()[0]), "add --incarnation "+incarnation)
	current := runGateway(t, "--seeds", seeds, "--incarnation", incarnation)
	pinned, unpinned := dialServer(t, current.address), dialServer(t, current.address)
	unpinned.runScript("SET card 1 => OK")
	pinned.runScript("CLIENT INCARNATION " + strings.ToUpper(incarnation) + " => " + incarnation)
	successor := startGateway(t, intended, "--listen", current.address, "--replace")
	require.NoError(t, current.WaitForExit(testcluster.NewContext(t)))
	pinned.runScript("INCR card => 2")
	startGateway(t, foreign, "--listen", current.address, "--replace")
	require.NoError(t, successor.WaitForExit(testcluster.NewContext(t)))
	pinned.runScript("INCR card => closed...")
	unpinned.runScript("GET card => nil")
	foreignNode.runScript("DBSIZE => 0")
}

func TestGatewayIsReadyOnlyOnceItKnowsItsCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	network := &stallingNetwork{t: t}
	network.stall.Lock()
	time.AfterFunc(500*time.Millisecond, network.stall.Unlock)
	started := runGateway(t, "--allow-any-incarnation", "--seeds", network.startProxy(cluster.GetAddresses()[0]))
	dialServer(t, started.address).runScript("DBSIZE => 0")
}
