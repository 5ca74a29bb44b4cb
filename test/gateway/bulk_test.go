package gateway_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/benchtest"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestBulkWritesYieldToPaymentsAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader, address := cluster.WaitForLeader(0), startGateway(t, cluster).address
	options := bench.NewDefaultOptions()
	options.Addresses, options.Gateways, options.KeyCount, options.ReadRate, options.WriteRate = cluster.GetAddresses(), []string{address}, 100, 200, 500
	options.ConnectionCount, options.PoolCount = 8, 2
	finishLoad := benchtest.StartLoad(testcluster.NewContext(t), t, options)
	node, payer := dialServer(t, leader.GetClientAddress()), dialServer(t, address)
	largeWrite := "SET large " + strings.Repeat("v", 64<<10)

	payer.runScript("SET card 10 => OK\nDEBIT card 1 first => [1 9]\n" + largeWrite + " => OK")
	require.Zero(t, node.readCounter("bulk_writes"), "writes of a connection with payments")

	for index, loader := range []*connection{dialServer(t, address), dialServer(t, leader.GetClientAddress())} {
		previousCount := node.readCounter("bulk_writes")
		increments := slices.Repeat([]string{"INCR " + strconv.Itoa(index) + strings.Repeat("k", 200)}, 200)
		loader.sendCommands(append([]string{largeWrite}, increments...)...)
		require.Equal(t, "OK", loader.readReply())
		for count := range increments {
			require.Equal(t, strconv.Itoa(count+1), loader.readReply())
		}
		require.Greater(t, node.readCounter("bulk_writes"), previousCount)
	}
	finishLoad()

	// These exceed the unanswered writes of a paced connection several times.
	loader := dialServer(t, address)
	loader.runScript(strings.Repeat(largeWrite+" => OK\n", 16))
}
