package client

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func dialCluster(t *testing.T, cluster *testcluster.Cluster) *Client {
	client, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func listResults(results ...any) []any { return results }

func TestTypedCommands(t *testing.T) {
	client, ctx := dialCluster(t, testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})), t.Context()
	one, two := []byte("1"), []byte("2")
	// The calls run in the order of the rows.
	for row, test := range []struct{ actual, expected []any }{
		{listResults(client.Get(ctx, "{k}a")), []any{[]byte(nil), false, nil}},
		{listResults(client.Set(ctx, "{k}a", nil)), []any{nil}},
		{listResults(client.GetMultiple(ctx, "{k}a", "{k}b")), []any{[][]byte{{}, nil}, nil}},
		{listResults(client.SetWithOptions(ctx, "{k}a", one, SetOptions{IfAbsent: true})), []any{false, nil}},
		{listResults(client.SetWithOptions(ctx, "{k}a", one, SetOptions{IfEqual: []byte{}, TTL: time.Hour})), []any{true, nil}},
		{listResults(client.SwapValue(ctx, "{k}a", two, SetOptions{IfPresent: true, KeepTTL: true})), []any{one, true, nil}},
		{listResults(client.RemoveTTL(ctx, "{k}a")), []any{true, nil}},
		{listResults(client.GetTTL(ctx, "{k}a")), []any{NoExpiry, true, nil}},
		{listResults(client.GetTTL(ctx, "{k}b")), []any{time.Duration(0), false, nil}},
		{listResults(client.SetTTL(ctx, "{k}a", time.Hour)), []any{true, nil}},
		{listResults(client.SetMultiple(ctx, map[string][]byte{"{k}b": one, "{k}c": two})), []any{nil}},
		{listResults(client.CountExisting(ctx, "{k}a", "{k}b", "{k}d")), []any{int64(2), nil}},
		{listResults(client.DeleteIfEqual(ctx, "{k}b", two)), []any{false, nil}},
		{listResults(client.Delete(ctx, "{k}b", "{k}c", "{k}d")), []any{int64(2), nil}},
		{listResults(client.IncrementBy(ctx, "card", 100)), []any{int64(100), nil}},
		{listResults(client.DebitWithID(ctx, "card", 60, "swipe")), []any{Decision{true, 40}, nil}},
		{listResults(client.Debit(ctx, "card", 60)), []any{Decision{false, 40}, nil}},
		{listResults(client.Credit(ctx, "card", 5)), []any{Decision{true, 45}, nil}},
		{listResults(client.DebitWithID(ctx, "card", 60, "swipe")), []any{Decision{true, 40}, nil}},
		{listResults(client.GetInteger(ctx, "card")), []any{int64(45), true, nil}},
		{listResults(client.CountKeys(ctx)), []any{int64(2), nil}},
	} {
		if difference := cmp.Diff(test.expected, test.actual); difference != "" {
			t.Errorf("row %d (-expected +actual):\n%s", row, difference)
		}
	}
	if actual, _, err := client.GetTTL(ctx, "{k}a"); actual < 59*time.Minute || actual > time.Hour {
		t.Errorf("expected a TTL just below 1h, actual %v and error %v", actual, err)
	}
	_, err := client.CreditWithID(ctx, "card", 60, "swipe")
	checkError(t, err, ErrNotExecuted, ErrIDConflict)
	_, err = client.Debit(ctx, "missing", 1)
	checkError(t, err, ErrNotExecuted, ErrNoKey)

	var expected, actual []string
	for number := range 600 {
		key := fmt.Sprintf("scan:%03d", number)
		if expected = append(expected, key); client.Set(ctx, key, one) != nil {
			t.Fatal("SET failed")
		}
	}
	for key, err := range client.ScanKeys(ctx, "scan:*") {
		require.NoError(t, err)
		actual = append(actual, key)
	}
	slices.Sort(actual)
	if difference := cmp.Diff(expected, slices.Compact(actual)); difference != "" {
		t.Errorf("scanned keys (-expected +actual):\n%s", difference)
	}
}

func TestDebitsApplyOnceAcrossFailovers(t *testing.T) {
	const initialBalance = 1_000_000_000
	cluster := testcluster.Start(t, testcluster.Options{})
	client, ctx := dialCluster(t, cluster), testcluster.NewContext(t)
	if _, err := client.IncrementBy(ctx, "card", initialBalance); err != nil {
		t.Fatal(err)
	}
	var debitCount atomic.Int64
	var isStopped atomic.Bool
	var callers sync.WaitGroup
	stopCallers := func() {
		isStopped.Store(true)
		callers.Wait()
	}
	defer stopCallers()
	for range 8 {
		callers.Go(func() {
			for !isStopped.Load() {
				if _, err := client.Debit(ctx, "card", 1); err != nil {
					t.Error(err)
					return
				}
				debitCount.Add(1)
			}
		})
	}
	for _, depose := range []func(leader []topology.Node) error{
		func([]topology.Node) error {
			_, err := cluster.Admin.TransferLeadership(ctx, 0, raft.None)
			return err
		},
		func(leader []topology.Node) error { return cluster.Faults.KillNodes(ctx, leader) },
		cluster.Faults.PauseNodes,
		func(leader []topology.Node) error {
			return cluster.Faults.ApplyChanges(ctx, leader, injector.IsolateNodes(cluster.Topology, leader, faultapi.DirectionBoth))
		},
	} {
		leader := []topology.Node{cluster.WaitForLeader(0)}
		require.NoError(t, depose(leader))
		expected := debitCount.Load() + 100
		waitUntil(t, "debits resume", func() bool { return debitCount.Load() > expected })
		require.NoError(t, cluster.Faults.HealNodes(ctx, leader))
	}
	stopCallers()
	if actual, _, err := client.GetInteger(ctx, "card"); actual != initialBalance-debitCount.Load() {
		t.Errorf("expected balance %d, actual %d and error %v", initialBalance-debitCount.Load(), actual, err)
	}
}

func TestCopyingNoExpiryDoesNotDeleteTheKey(t *testing.T) {
	client, ctx := dialCluster(t, testcluster.Start(t, testcluster.Options{})), testcluster.NewContext(t)
	require.NoError(t, client.Set(ctx, "key", []byte("value")))
	_, err := client.SetTTL(ctx, "key", NoExpiry)
	if actual, _, _ := client.Get(ctx, "key"); string(actual) != "value" {
		t.Fatalf("expected %q, actual %q", "value", actual)
	}
	checkError(t, err, ErrNotExecuted, ErrInvalidArgument)
}
