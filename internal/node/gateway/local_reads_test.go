package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

func TestRemovedTableIsNotUsedAtTheEndOfItsIteration(t *testing.T) {
	local, usage := newLocalReads(), new(traffic.SharedReads)
	table := &localTable{tableMapping: &tableMapping{offer: &sharedread.Offer{}, usage: usage}}
	table.workerCount.Store(2)
	local.addTable(table)
	local.recordRead(&readWaiter{table: table}, &sharedread.Result{})

	local.removeTable(table)
	table.usage = nil // The other worker unmaps it.
	require.NotPanics(t, func() {
		local.runQueue()
		local.recordLatencies(time.Millisecond)
	})
	require.EqualValues(t, 1, usage.ReadCount.Load())
}
