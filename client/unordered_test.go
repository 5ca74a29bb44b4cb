package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// In a shard of five, a write is pending for the round trip after its commit.
func TestReadOvertakesAnEarlierReadOfAPendingKey(t *testing.T) {
	const overtakingCount = 5
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 5}), testcluster.NewContext(t)
	client := dialCluster(t, cluster)
	require.NoError(t, client.Set(ctx, "written", []byte("1000000")))
	require.NoError(t, client.Set(ctx, "unwritten", []byte("7")))
	delay := injector.AddLinkRule(faultapi.LinkRule{Direction: faultapi.DirectionOut, Delay: 25 * time.Millisecond})
	require.NoError(t, cluster.Faults.ApplyChanges(ctx, cluster.Topology.Nodes, delay))
	testcluster.WaitUntil(t, func() error {
		var isWritten atomic.Bool
		require.NoError(t, client.Submit(HandlerFunc(func(Reply, error) { isWritten.Store(true) }), []byte("DECR"), []byte("written")))
		for !isWritten.Load() {
			results := make(chan error, 1)
			require.NoError(t, client.Submit(HandlerFunc(func(_ Reply, err error) { results <- err }), []byte("GET"), []byte("written")))
			readCount := 0
			for ; len(results) == 0; readCount++ {
				actual, _, err := client.GetInteger(ctx, "unwritten")
				require.NoError(t, err)
				require.EqualValues(t, 7, actual)
			}
			if require.NoError(t, <-results); readCount > overtakingCount {
				return nil
			}
		}
		return errors.New("no read of the unwritten key overtook one of the written key")
	})
}
