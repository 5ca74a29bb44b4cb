package client

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// readAfterJointFreeze stops the clocks of a client and of the leader, lets a successor change the balance from 100 to 40, and
// returns the client's next read. From the stop onward, the client's probes return the result of isRunning.
func readAfterJointFreeze(t *testing.T, isRunning func() bool) (balance int64) {
	cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--read-mode", topology.ReadModeClientLease}})
	ctx := testcluster.NewContext(t)
	var elapsed atomic.Int64
	var isFrozen atomic.Bool
	reader, err := dialWithClock(ctx, Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()}, net.DefaultResolver, &leaseClock{
		readElapsed: func() time.Duration { return time.Duration(elapsed.Load()) },
		newProbe: func() clockProbe {
			return func() (time.Duration, bool) { return time.Duration(elapsed.Load()), !isFrozen.Load() || isRunning() }
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	writer := dialCluster(t, cluster)
	require.NoError(t, writer.Set(ctx, "card", []byte("100")))
	var leader topology.Node
	testcluster.WaitUntil(t, func() error {
		elapsed.Add(int64(50 * time.Millisecond))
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
	_, err = writer.Debit(ctx, "card", 60)
	require.NoError(t, err)
	isFrozen.Store(true)
	// The backoff of a repeated read ends with a runtime timer, which the injected clock does not stop.
	balance, _, err = reader.GetInteger(ctx, "card")
	require.NoError(t, err)
	return balance
}

func TestClientThatNoticesAStopOfItsClockReadsNoStaleValue(t *testing.T) {
	t.Run("stop", func(t *testing.T) {
		require.EqualValues(t, 40, readAfterJointFreeze(t, func() bool { return false }))
	})
	t.Run("step", func(t *testing.T) {
		var isReported atomic.Bool
		require.EqualValues(t, 40, readAfterJointFreeze(t, func() bool { return isReported.Swap(true) }))
	})
}

// This is an expected failure (journal/bugs/client-ignores-its-stopped-clock.md).
func TestKnownIssueClientFrozenWithTheLeaderReadsAStaleValue(t *testing.T) {
	if balance := readAfterJointFreeze(t, func() bool { return true }); balance != 100 {
		require.EqualValues(t, 40, balance)
		t.Skip("the read did not reach the frozen leader first")
	}
}

// A read link needs one reading for each batch in any case.
func BenchmarkClockOfABatch(b *testing.B) {
	clock := newSystemClock()
	for name, readClock := range map[string]func() time.Duration{"reading": clock.readElapsed, "stop-check": clock.newStopCheck()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				readClock()
			}
		})
	}
}
