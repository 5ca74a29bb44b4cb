package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func newDelayingDialer(slowNodes ...*mockNode) respconn.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if slices.ContainsFunc(slowNodes, func(node *mockNode) bool { return node.address == address }) {
			time.Sleep(400 * time.Millisecond)
		}
		return respconn.DialTCP(ctx, address)
	}
}

func TestDialComparesSlowAddresses(t *testing.T) {
	own, unrelated := startMockCluster(t, 1, 2)[0], startMockCluster(t, 1, 1)[0][0]
	unrelated.setIdentity("red", 0)
	_, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: []string{own[0].address, own[1].address, unrelated.address}, DialConnection: newDelayingDialer(own...)})
	require.ErrorIs(t, err, ErrWrongNode)
}

func TestDialSucceedsThroughAShardWithoutAMajority(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 2}), testcluster.NewContext(t)
	nodes := slices.DeleteFunc(slices.Clone(cluster.Topology.Nodes), func(node topology.Node) bool { return node.Shard != 0 })
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[1:]))
	seed := respconn.Conn{Address: nodes[0].GetClientAddress()}
	defer seed.Close()
	waitUntil(t, "the seed refuses the slot map", func() bool {
		reply, _ := seed.Execute(ctx, "CLUSTER", "SLOTS")
		return reply.Kind == resp.KindError
	})
	client, err := Dial(ctx, Options{AllowAnyIncarnation: true, Addresses: []string{seed.Address}})
	require.NoError(t, err)
	defer client.Close()
	_, _, err = client.Get(ctx, findKeyOfShard(client, 1))
	require.NoError(t, err)
}

func TestDialStopsWaitingForSilentAddressesBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	nodes := startMockCluster(t, 1, 3)[0]
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	client, err := Dial(ctx, Options{
		Addresses: []string{nodes[0].address, nodes[1].address, nodes[2].address}, AllowAnyIncarnation: true, RetryTimeout: time.Minute,
		DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
			if address != nodes[0].address {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	client.Close()
}
