package client

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestDefaultRetryTimeoutIsWithinEveryRetention(t *testing.T) {
	if actual := 2 * routing.DefaultRetryTimeout; actual >= topology.MinRequestIDRetention {
		t.Fatalf("expected the last attempt to end before %v, actual %v", topology.MinRequestIDRetention, actual)
	}
}

func TestDialRefusesRetryTimeoutThatOutlastsRequestIDs(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	retention := cluster.Topology.RequestIDRetention
	for timeout, expected := range map[time.Duration]error{retention - time.Second: nil, retention: ErrInvalidArgument} {
		client, actual := Dial(t.Context(), Options{Addresses: cluster.GetAddresses(), RetryTimeout: timeout})
		if !errors.Is(actual, expected) {
			t.Errorf("RetryTimeout %v: expected error %v, actual %v", timeout, expected, actual)
		}
		if actual == nil {
			client.Close()
			require.Less(t, client.options.RetryTimeout+routing.WriteTimeout, retention)
		}
	}
}

func TestRequestIDOutlastsARetentionThatIsTooShort(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Arguments: []string{"--request-id-retention", "1s"}})
	client, ctx := dialCluster(t, cluster), testcluster.NewContext(t)
	require.NoError(t, client.Set(ctx, "card", []byte("100")))
	expected, err := client.DebitWithID(ctx, "card", 30, "swipe")
	require.NoError(t, err)
	// Keys and request IDs expire by the same log time.
	_, err = client.SetWithOptions(ctx, "timer", nil, SetOptions{TTL: 3 * time.Second})
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error {
		if _, found, err := client.Get(ctx, "timer"); found || err != nil {
			return errors.Join(err, errors.New("the key has not expired"))
		}
		return nil
	})
	actual, err := client.DebitWithID(ctx, "card", 30, "swipe")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
