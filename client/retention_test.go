package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestDefaultRetryTimeoutIsWithinEveryRetention(t *testing.T) {
	if actual := 2 * routing.DefaultRetryTimeout; actual >= topology.MinRequestIDRetention {
		t.Fatalf("expected the last attempt to end before %v, actual %v", topology.MinRequestIDRetention, actual)
	}
}

func TestMinRequestIDGraceIsThatOfTheNodes(t *testing.T) {
	require.Equal(t, new(topology.Cluster).ComputeRequestIDGrace(), minRequestIDGrace)
}

func TestDialRefusesRetryTimeoutThatOutlastsRequestIDs(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	retention := cluster.Topology.RequestIDRetention
	for timeout, expected := range map[time.Duration]error{retention - time.Second: nil, retention: ErrInvalidArgument} {
		client, actual := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses(), RetryTimeout: timeout})
		if !errors.Is(actual, expected) {
			t.Errorf("RetryTimeout %v: expected error %v, actual %v", timeout, expected, actual)
		}
		if actual == nil {
			client.Close()
			require.Less(t, client.debitRetryTimeout+routing.WriteTimeout, cluster.Topology.ComputeRequestIDGrace())
			require.Equal(t, 50*time.Second, client.debitRetryTimeout)
		}
	}
}

// The leader that recorded a request ID may have had a shorter election timeout than the node that Dial asks.
func TestDebitRetryTimeoutIgnoresALongerGraceOfOneNode(t *testing.T) {
	node, start := startMockCluster(t, 1, 1)[0][0], time.Now()
	node.mutex.Lock()
	_, info, _ := bytes.Cut(node.identity, []byte("\r\n"))
	node.identity = resp.AppendBulk(nil, string(info)+"clock_ms:1\r\nrequest_id_retention_ms:3600000\r\nrequest_id_grace_ms:240000\r\n")
	node.mutex.Unlock()
	var lastDeadline atomic.Value
	node.setScript(func(arguments []string) string {
		if arguments[0] == "CLIENT" && arguments[1] == "DEADLINE" {
			lastDeadline.Store(arguments[2])
			return ":1\r\n"
		}
		return answerAsLeader(arguments)
	})
	client := dialMock(t, node, Options{RetryTimeout: 30 * time.Minute})
	require.Equal(t, 50*time.Second, client.debitRetryTimeout)
	_, err := client.Debit(testcluster.NewContext(t), "card", 1)
	require.NoError(t, err)
	actual, err := time.ParseDuration(fmt.Sprint(lastDeadline.Load(), "ms"))
	require.NoError(t, err)
	require.Less(t, actual, minRequestIDGrace+time.Since(start))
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

// holdingSocket is a proxy that holds a debit, and keeps its connection to the node when the client closes.
type holdingSocket struct {
	net.Conn
	held      atomic.Pointer[[]byte]
	onHolding func(*holdingSocket)
}

func (s *holdingSocket) Write(data []byte) (int, error) {
	if !bytes.Contains(data, []byte("DEBIT")) {
		return s.Conn.Write(data)
	}
	s.held.Store(new(bytes.Clone(data)))
	s.onHolding(s)
	return len(data), nil
}

func (s *holdingSocket) Close() error {
	if s.held.Load() == nil {
		return s.Conn.Close()
	}
	return s.SetReadDeadline(time.Now())
}

func TestNodeRefusesADebitThatArrivesAfterItsCallHasEnded(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.NewContext(t)
	observer := dialCluster(t, cluster)
	require.NoError(t, observer.Set(ctx, "card", []byte("100")))
	var holder atomic.Pointer[holdingSocket]
	const retryTimeout = time.Second
	client, err := Dial(ctx, Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses(), RetryTimeout: retryTimeout, DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := respconn.DialTCP(ctx, address)
		return &holdingSocket{Conn: socket, onHolding: holder.Store}, err
	}})
	require.NoError(t, err)
	for holder.Load() == nil {
		_, err = client.Debit(ctx, "card", 30)
		require.ErrorIs(t, err, ErrRetryTimeout)
	}
	client.Close()
	time.Sleep(retryTimeout + routing.WriteTimeout)

	socket := holder.Load().Conn
	defer socket.Close()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
	_, err = socket.Write(resp.AppendCommand(*holder.Load().held.Load(), "QUIT"))
	require.NoError(t, err)
	_, err = io.ReadAll(socket)
	require.NoError(t, err)
	require.Equal(t, []any{int64(100), true, nil}, listResults(observer.GetInteger(ctx, "card")))
}
