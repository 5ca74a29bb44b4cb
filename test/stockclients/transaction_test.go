package stockclients

import (
	"errors"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestRueidisSurvivesAnAbandonedTransaction(t *testing.T) {
	// rueidis cleans a connection up only in its pipelining mode, which a cancellable context without a deadline selects.
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), t.Context()
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: cluster.GetAddresses()})
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Do(ctx, client.B().Set().Key("limit").Value("100").Build()).Error())
	// The second round reuses the connection of the first.
	for range 2 {
		err := client.Dedicated(func(connection rueidis.DedicatedClient) error {
			value, err := connection.Do(ctx, connection.B().Get().Key("limit").Build()).ToString()
			require.NoError(t, err)
			require.Equal(t, "100", value)
			return connection.Do(ctx, connection.B().Multi().Build()).Error()
		})
		require.ErrorContains(t, err, "MULTI is not supported")
	}
}

func TestTransactionsOfClusterClientsFollowATransfer(t *testing.T) {
	cluster, store := startFilledCluster(t, topology.ProfileDefault)
	transfer := []string{"transfer", "--data-dir", string(cluster.Directory), "--all", "--to-machine"}
	scripts := map[string][]string{
		"redis-py":   {"-B", "testdata/transaction.py"},
		"ioredis":    {"testdata/transaction.mjs", nodeDirectory, "ioredis"},
		"node-redis": {"testdata/transaction.mjs", nodeDirectory, "redis"},
	}
	for _, installed := range findInstalledLibraries(t) {
		t.Run(installed.name, func(t *testing.T) {
			ctx, key := testcluster.NewContext(t), installed.name
			testcluster.RequireSuccess(t, append(transfer, "m1")...)
			if script := scripts[installed.name]; script != nil {
				arguments := slices.Concat(script, []string{strconv.Itoa(cluster.Topology.Nodes[0].ClientPort), key, cluster.Executable}, transfer, []string{"m2"})
				output, err := exec.CommandContext(ctx, installed.probe[0], arguments...).CombinedOutput()
				require.NoError(t, err, "%s", output)
				require.Equal(t, "2 4\n", string(output))
				return
			}
			incrementTwice := func() {
				_, err := store.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
					return errors.Join(pipeline.Incr(ctx, key).Err(), pipeline.Incr(ctx, key).Err())
				})
				require.NoError(t, err)
			}
			if installed.name == "rueidis" {
				incrementTwice = newRueidisTransaction(t, cluster, key)
			}
			incrementTwice()
			testcluster.RequireSuccess(t, append(transfer, "m2")...)
			incrementTwice()
			require.Equal(t, "4", store.Get(ctx, key).Val())
		})
	}
}

// newRueidisTransaction retries, because after MOVED the library resends only EXEC, which then fails.
func newRueidisTransaction(t *testing.T, cluster *testcluster.Cluster, key string) func() {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: cluster.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return func() {
		testcluster.WaitUntil(t, func() error {
			b := client.B()
			return client.DoMulti(t.Context(), b.Multi().Build(), b.Incr().Key(key).Build(), b.Incr().Key(key).Build(), b.Exec().Build())[3].Error()
		})
	}
}

func TestClusterClientsGetNoOKForASeparateMulti(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}), testcluster.NewContext(t)
	for _, isAnonymous := range []bool{false, true} {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.GetAddresses(), DisableIdentity: isAnonymous})
		require.ErrorContains(t, client.Do(ctx, "multi").Err(), "MULTI is not supported")
		require.Equal(t, "OK", client.Set(ctx, "card", 1, 0).Val())
		require.NoError(t, client.Close())
	}
	// Nodes accept it from redis-py, whose cluster client cannot send it.
	for _, installed := range findInstalledLibraries(t) {
		if installed.name == "redis-py" {
			const program = "import redis, sys; redis.RedisCluster('127.0.0.1', int(sys.argv[1])).execute_command('MULTI')"
			output, _ := exec.CommandContext(ctx, installed.probe[0], "-c", program, strconv.Itoa(cluster.Topology.Nodes[0].ClientPort)).CombinedOutput()
			require.Contains(t, string(output), "No way to dispatch this command")
		}
	}
}
