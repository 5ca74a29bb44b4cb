package client

import (
	"errors"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// The reader never writes, so no failed write moves it to the new leader.
func TestFrozenLeaderServesNoStaleRead(t *testing.T) {
	for _, readMode := range []string{topology.ReadModeLease, topology.ReadModeClientLease} {
		t.Run(readMode, func(t *testing.T) {
			cluster, ctx := testcluster.Start(t, testcluster.Options{Arguments: []string{"--read-mode", readMode}}), testcluster.NewContext(t)
			reader, writer := dialCluster(t, cluster), dialCluster(t, cluster)
			require.NoError(t, writer.Set(ctx, "card", []byte("100")))
			var leader topology.Node
			testcluster.WaitUntil(t, func() error {
				leader = cluster.WaitForLeader(0)
				previousCount := getLeaseReadCount(t, leader)
				if _, _, err := reader.Get(ctx, "card"); err != nil || getLeaseReadCount(t, leader) == previousCount {
					return errors.Join(err, errors.New("the read did not use the lease"))
				}
				return nil
			})

			nodes := []topology.Node{leader}
			require.NoError(t, cluster.Faults.ApplyChanges(ctx, nodes, injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth),
				injector.FreezeClock(injector.BothClocks, true), func(settings *faultapi.Settings) {
					settings.RawClock.IsUnobservable, settings.BootClock.IsUnobservable = true, true
				}))
			_, err := writer.Debit(ctx, "card", 60)
			require.NoError(t, err)
			actual, _, err := reader.GetInteger(ctx, "card")
			require.NoError(t, err)
			require.EqualValues(t, 40, actual)

			// A connection without a timer shows that the old lease still stands, and which mode protects it.
			untimed := executeOnNode(t, leader, "GET", "card")
			require.Equal(t, readMode == topology.ReadModeLease, untimed == "100", "the deposed leader replied %q", untimed)
		})
	}
}

func executeOnNode(t *testing.T, node topology.Node, arguments ...string) string {
	connection := respconn.Conn{Address: node.GetClientAddress(), Dial: respconn.DialTCP}
	defer connection.Close()
	reply, err := connection.Execute(testcluster.NewContext(t), arguments...)
	require.NoError(t, err)
	return string(reply.Bytes)
}

func getLeaseReadCount(t *testing.T, node topology.Node) string {
	return regexp.MustCompile(`lease_reads:\d+`).FindString(executeOnNode(t, node, "INFO"))
}
