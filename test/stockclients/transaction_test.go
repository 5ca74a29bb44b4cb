package stockclients

import (
	"testing"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestRueidisSurvivesAnAbandonedTransaction(t *testing.T) {
	// rueidis cleans a connection up only in its pipelining mode, which a cancellable context without a deadline selects.
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), t.Context()
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: cluster.GetAddresses()})
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Do(ctx, client.B().Set().Key("limit").Value("100").Build()).Error())
	// The second round reuses the connection of the first.
	for range 2 {
		err := client.Dedicated(func(connection rueidis.DedicatedClient) error {
			value, err := connection.Do(ctx, connection.B().Get().Key("limit").Build()).ToString()
			require.NoError(t, err)
			require.Equal(t, "100", value)
			return connection.Do(ctx, connection.B().Multi().Build()).Error()
		})
		require.ErrorContains(t, err, "MULTI is not supported")
	}
}
