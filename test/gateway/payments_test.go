package gateway_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// comparePayments sends the payments of one account, and counts them. Every reply must be that of the model.
func comparePayments(t *testing.T, address string, seed uint64, commandCount *atomic.Int64) {
	const writeCount = 100
	connection := respconn.Conn{Address: address}
	defer connection.Close()
	model, generator := ledger.NewState(), ledger.NewGenerator(seed, fmt.Sprintf("{%d}", seed), func() time.Duration { return time.Hour })
	for range writeCount {
		for _, command := range []ledger.Command{generator.DrawWrite(), generator.DrawRead()} {
			if !command.IsRead() && command.RequestID == "" {
				continue // Its outcome could be uncertain.
			}
			reply, err := connection.Execute(testcluster.NewContext(t), command.ListArguments()...)
			if !assert.NoError(t, err) || !assert.Equal(t, model.ExecuteCommand(&command, 0), command.ConvertReply(reply), command.String()) {
				return
			}
			commandCount.Add(1)
		}
	}
}

func TestResentPaymentsTakeEffectOnceWhileLeadersAreKilled(t *testing.T) {
	t.Parallel()
	const workerCount, commandsPerFault = 16, 1000
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	address := startGateway(t, cluster).address
	var seed atomic.Uint64
	var commandCount atomic.Int64
	var isStopping atomic.Bool
	var workers sync.WaitGroup
	defer func() { isStopping.Store(true); workers.Wait() }()
	for range workerCount {
		workers.Go(func() {
			for !isStopping.Load() && !t.Failed() {
				comparePayments(t, address, seed.Add(1), &commandCount)
			}
		})
	}
	waitForProgress := func() {
		expected := commandCount.Load() + commandsPerFault
		require.Eventually(t, func() bool { return commandCount.Load() >= expected || t.Failed() }, testcluster.Timeout, time.Millisecond)
	}
	waitForProgress()
	for index := range 4 {
		require.NoError(t, cluster.Faults.KillNodes(testcluster.NewContext(t), []topology.Node{cluster.WaitForLeader(index % 2)}))
		waitForProgress()
	}
	require.Positive(t, dialServer(t, address).readCounter("retries"))
}
