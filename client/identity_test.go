package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// addressMap makes another node answer at an address, as when a port is reused.
type addressMap struct{ sync.Map }

func (m *addressMap) dialConnection(ctx context.Context, address string) (net.Conn, error) {
	if target, found := m.Load(address); found {
		address = target.(string)
	}
	return respconn.DialTCP(ctx, address)
}

func TestUnrelatedClusterAtASeedAddressReceivesNoRequest(t *testing.T) {
	own, unrelated := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	ctx := testcluster.NewContext(t)
	var addresses addressMap
	client, err := Dial(ctx, Options{AllowAnyIncarnation: true, Addresses: own.GetAddresses(), DialConnection: addresses.dialConnection, RetryTimeout: 2 * time.Second})
	require.NoError(t, err)
	defer client.Close()
	addresses.Store(own.GetAddresses()[0], unrelated.GetAddresses()[0])
	require.ErrorIs(t, client.Set(ctx, "card", []byte("100")), ErrNotExecuted)
	require.Equal(t, []any{int64(0), nil}, listResults(dialCluster(t, unrelated).CountKeys(ctx)))

	addresses.Clear()
	testcluster.WaitUntil(t, func() error { return client.Set(ctx, "card", []byte("100")) })
	require.Equal(t, []any{int64(1), nil}, listResults(dialCluster(t, own).CountKeys(ctx)))
}

func TestNodeOfAnotherShardAtALeaderAddressIsNotCounted(t *testing.T) {
	const keyCount = 31
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}), testcluster.NewContext(t)
	writer := dialCluster(t, cluster)
	for index := range keyCount {
		require.NoError(t, writer.Set(ctx, fmt.Sprint("card-", index), nil))
	}
	var addresses addressMap
	addresses.Store(cluster.WaitForLeader(0).GetClientAddress(), cluster.WaitForLeader(1).GetClientAddress())
	client, err := Dial(ctx, Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses(), DialConnection: addresses.dialConnection, RetryTimeout: time.Second})
	require.NoError(t, err)
	defer client.Close()
	actual, err := client.CountKeys(ctx)
	require.ErrorIs(t, err, ErrRetryTimeout, "CountKeys returned %d", actual)

	addresses.Clear()
	testcluster.WaitUntil(t, func() error { actual, err = client.CountKeys(ctx); return err })
	require.EqualValues(t, keyCount, actual)
}

func TestDialRefusesAddressesOfTwoClustersUnlessOneIsNamed(t *testing.T) {
	own, unrelated := startMockCluster(t, 1, 1)[0][0], startMockCluster(t, 2, 1)[0][0]
	unrelated.setIdentity("red", 0)
	addresses := []string{unrelated.address, own.address}
	_, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: addresses})
	require.ErrorIs(t, err, ErrWrongNode)

	client, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: addresses, ClusterID: "blue"})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, 1, client.CountShards())
}
