package redisclients_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestMemoryLimitRefusesWritesAndEvictsNothing(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--memory-limit-mib", "1"}})
	ctx, client := testcluster.NewContext(t), newNodeClient(t, cluster.WaitForLeader(0))
	const refusal = "-OOM the data of this shard is at the memory limit of 1048576 bytes (memory_limit_mib)"
	require.NoError(t, client.Set(ctx, "card", 100, 0).Err())
	checkEqual(t, "DEBIT", "[1 40]", formatResult(client.Do(ctx, "DEBIT", "card", 60, "first")))

	// Each record occupies 128 KiB, so the ninth is refused. Keys with a TTL are not evicted either.
	const keyCount = 8
	value := strings.Repeat("v", 127<<10)
	for index := range keyCount {
		checkEqual(t, "SET", "OK", formatResult(client.Do(ctx, "SET", index, value, "EX", 3600)))
	}
	for _, disrupt := range []func(*testing.T, *testcluster.Cluster){func(*testing.T, *testcluster.Cluster) {}, replaceLeader, restartCluster} {
		disrupt(t, cluster)
		client = newNodeClient(t, cluster.WaitForLeader(0))
		for _, arguments := range [][]any{{"SET", "new", 1}, {"MSET", "new", 1}, {"INCR", "new"}, {"DEBIT", "card", 1, "second"}} {
			checkEqual(t, fmt.Sprint(arguments), refusal, formatResult(client.Do(ctx, arguments...)))
		}
		checkEqual(t, "repeated DEBIT", "[1 40]", formatResult(client.Do(ctx, "DEBIT", "card", 60, "first")))
		checkEqual(t, "DBSIZE", keyCount+1, client.DBSize(ctx).Val())
		for index := range keyCount {
			checkEqual(t, fmt.Sprint("key ", index, " is intact"), true, client.Get(ctx, fmt.Sprint(index)).Val() == value)
		}
	}

	pipeline := client.Pipeline()
	commands := []*redis.Cmd{pipeline.Do(ctx, "SET", "new", 1), pipeline.Do(ctx, "DEL", 0), pipeline.Do(ctx, "DEBIT", "card", 1, "second")}
	_, _ = pipeline.Exec(ctx) // Each command holds its own error.
	for index, expected := range []string{refusal, "1", "[1 39]"} {
		checkEqual(t, fmt.Sprint(commands[index].Args()), expected, formatResult(commands[index]))
	}
}

func TestMemoryLimitHasAnUpperBound(t *testing.T) {
	actual, err := testcluster.RunCommand(t, "config", "m1=127.0.0.1", "--replicas", "1", "--memory-limit-mib", "8193")
	if expected := "memory_limit_mib = 8193: must be between 1 and 8192"; err == nil || !strings.Contains(actual, expected) {
		t.Errorf("expected a failure with %q, actual error %v and output %q", expected, err, actual)
	}
}
