package configuration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestSlotWithTheLargestKeysAndValuesMoves(t *testing.T) {
	c := startCluster(t)
	store, value := c.dialClient(), strings.Repeat("v", kv.MaxValueSize)
	formatKey := func(index int) string { return fmt.Sprintf("{b}%0*d", kv.MaxKeySize-len("{b}"), index) }
	const keyCount = 3
	for index := range keyCount {
		_, err := store.Execute(t.Context(), "SET", formatKey(index), value[:len(value)>>(2*(index%2))], "ID", "set")
		require.NoError(t, err)
	}
	c.requireSuccess("shard", "move", "--key=b", "--to=1")
	for index := range keyCount {
		actual, _, err := store.Get(t.Context(), formatKey(index))
		require.NoError(t, err)
		require.Len(t, actual, len(value)>>(2*(index%2)))
	}
}

func TestScriptLoadAtAnIdleGatewayReachesAnAddedShard(t *testing.T) {
	c := startCluster(t)
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	testcluster.WaitForOutput(t, testcluster.StartCommand(t, "gateway", "--allow-any-incarnation", "--seeds", c.listSeeds()[0], "--listen", address), "ready")
	gateway := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: -1})
	defer gateway.Close()
	c.requireSuccess("shard", "move", "--key=b", "--to=3")
	digest, err := gateway.ScriptLoad(t.Context(), "return 'loaded'").Result()
	require.NoError(t, err)
	reply, err := c.dialClient().Execute(t.Context(), "EVALSHA", digest, "1", "b")
	require.NoError(t, err)
	require.Equal(t, "loaded", string(reply.Bytes))
}
