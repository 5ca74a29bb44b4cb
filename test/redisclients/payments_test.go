package redisclients_test

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestClusterClientRoutesPaymentsThroughFunctionCalls(t *testing.T) {
	cluster, ctx := startCluster(t, topology.ReadModeLease), t.Context()
	requireReply := func(expected string, command *redis.Cmd) {
		t.Helper()
		require.NoError(t, command.Err())
		require.Equal(t, expected, fmt.Sprint(command.Val()))
	}
	for _, protocol := range []int{2, 3} {
		store, card := newClusterClient(t, cluster, protocol), []string{fmt.Sprintf("{%d}card", protocol)}
		requireReply("[100 0 0 100]", store.FCall(ctx, "setlimit", card, 100, "open"))
		requireReply("[1 30 approved <nil> [70 0]]", store.FCall(ctx, "authorize", []string{card[0], card[0] + ":frozen"}, 30, "order", "HOLD", 600, "UNLESS", 2))
		transaction := store.TxPipeline()
		capture, balance := transaction.FCall(ctx, "capture", card, "order", 20, "shipment"), transaction.FCallRO(ctx, "balance", card)
		_, err := transaction.Exec(ctx)
		require.NoError(t, err)
		requireReply("[captured 20 10 0 [["+card[0]+" 20 -30 80]]]", capture)
		requireReply("[100 20 0 80]", balance)
		requireReply("[0 []]", store.FCallRO(ctx, "holds", card, 0))
	}
}
