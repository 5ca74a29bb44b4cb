package redisclients_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMixedPipelineAcrossShards(t *testing.T) {
	forEachReadMode(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := testcluster.NewContext(t)
		const keyCount, roundCount = 20, 1000
		for _, protocol := range []int{2, 3} {
			pipeline := newClusterClient(t, cluster, protocol).Pipeline()
			var reads []*redis.StringCmd
			for index := range keyCount * roundCount {
				key := fmt.Sprint("counter:", protocol, ":", index%keyCount)
				pipeline.Incr(ctx, key)
				reads = append(reads, pipeline.Get(ctx, key))
			}
			_, err := pipeline.Exec(ctx)
			require.NoError(t, err)
			for index, read := range reads {
				if expected, actual := fmt.Sprint(index/keyCount+1), read.Val(); actual != expected {
					t.Fatalf("read %d: expected %s, actual %s", index, expected, actual)
				}
			}
		}
		status, err := cluster.Admin.GetStatus(ctx, cluster.WaitForLeader(0))
		require.NoError(t, err)
		if limit := raft.Index(roundCount); status.Replica.CommitIndex > limit {
			t.Errorf("expected the writes to share at most %d log entries, actual %d", limit, status.Replica.CommitIndex)
		}
	})
}

func TestTypedCalls(t *testing.T) {
	cluster, ctx := startCluster(t, topology.ReadModeLease), testcluster.NewContext(t)
	for _, protocol := range []int{2, 3} {
		client, key := newClusterClient(t, cluster, protocol), fmt.Sprint("card:", protocol)
		checkEqual(t, "SetNX", true, client.SetNX(ctx, key, 100, 0).Val())
		checkEqual(t, "FCall", "[1 70]", formatResult(client.FCall(ctx, "debit", []string{key}, 30, "id")))
		checkEqual(t, "CLUSTER SHARDS", shardCount, len(client.ClusterShards(ctx).Val()))
		checkEqual(t, "first key of DEBIT", 1, client.Command(ctx).Val()["debit"].FirstKeyPos)

		_, err := client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
			pipeline.Incr(ctx, key)
			return pipeline.Incr(ctx, key).Err()
		})
		checkEqual(t, "error of the transaction", nil, err)
		checkEqual(t, "GET after the transaction", "72", client.Get(ctx, key).Val())
	}
}

func TestInvalidRequestsLoseNothing(t *testing.T) {
	cluster, ctx := startCluster(t, topology.ReadModeLease), testcluster.NewContext(t)
	client := newClusterClient(t, cluster, 3)
	value := strings.Repeat("\r\n\x00\xff", kv.MaxValueSize/4)
	require.NoError(t, client.Set(ctx, "key", value, 0).Err())
	for oversizedValue, expected := range map[string]string{value + "v": "exceeds the limit of 1048576", strings.Repeat(value, 30): "maximum request size"} {
		if actual := fmt.Sprint(client.Set(ctx, "key", oversizedValue, 0).Err()); !strings.Contains(actual, expected) {
			t.Errorf("expected an error with %q, actual %q", expected, actual)
		}
	}
	leader := cluster.WaitForLeader(slot.NewEvenMap(shardCount).FindKeyShard([]byte("key")))
	for input, expected := range map[string]string{
		"*1\r\n$9223372036854775807\r\nx\r\n": "invalid bulk length",
		"*2\r\n$3\r\nDEL\r\n$2\r\nkey\r\n":    "expected CRLF",
		"DEL \"key\r\n":                       "unbalanced quotes",
		"POST / HTTP/1.1\r\n\r\n":             "HTTP request",
		strings.Repeat("x", 1<<20):            "maximum inline command size",
	} {
		socket, err := net.Dial("tcp", leader.GetClientAddress())
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testcluster.Timeout)))
		_, err = io.WriteString(socket, input+"DEL key\r\n")
		require.NoError(t, err)
		actual, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.NoError(t, socket.Close())
		if !strings.HasPrefix(string(actual), "-ERR Protocol error") || !strings.Contains(string(actual), expected) {
			t.Errorf("%.40q: expected a protocol error with %q, actual %q", input, expected, actual)
		}
	}
	checkEqual(t, "value is intact", true, client.Get(ctx, "key").Val() == value)
}
