package redisclients_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// commandScript has one "command => expected reply" per line. An expected error is a prefix.
// The character @ becomes a hash tag that differs for each run of the script.
const commandScript = `
	GET @s => nil
	SET @s 1 XX => nil
	SET @s 1 NX => OK
	SET @s 2 NX => nil
	SET @s 2 XX GET => 1
	SET @s 3 IFEQ 1 => nil
	SET @s 3 IFEQ 1 GET => 2
	set @s 3 ifeq 2 => OK
	SET @missing 3 IFEQ 2 => nil
	SET @s 4 NX XX => -ERR syntax error
	SET @s 4 IFEQ 3 NX => -ERR syntax error
	SET @s 4 EX => -ERR syntax error
	SET @s 4 EX 5 KEEPTTL => -ERR syntax error
	SET @s 4 EX 0 => -ERR invalid expire time
	SET @s 4 PX 9223372036854775807 => -ERR invalid expire time
	SET @s 4 EXAT 5 ID a => -ERR ID cannot be combined with EXAT
	SET @s => -ERR wrong number of arguments for 'set' command
	SETNX @s 5 => 0
	GET @s => 3
	STRLEN @s => 1
	TYPE @s => string
	DELIFEQ @s 2 => 0
	DELIFEQ @s 3 => 1
	TYPE @s => none
	SETNX @s 5 => 1

	MSET @a 1 @b 2 @a 3 => OK
	MGET @a @missing @b => [3 <nil> 2]
	EXISTS @a @a @missing => 2
	MSET @a 1 @b => -ERR wrong number of arguments for 'mset' command
	MSET @a 9 other 9 => -CROSSSLOT
	MGET @a other => -CROSSSLOT
	GET @a => 3
	DEL @a @a @missing => 1
	UNLINK @b => 1

	INCR @n => 1
	INCRBY @n 41 => 42
	DECR @n => 41
	DECRBY @n 50 => -9
	INCRBY @n 1.5 => -ERR value is not an integer or out of range
	INCRBY @n -9223372036854775807 => -ERR increment or decrement would overflow
	DECRBY @n -9223372036854775808 => -ERR decrement would overflow
	SET @text 01 => OK
	INCR @text => -ERR value is not an integer or out of range
	GET @n => -9

	TTL @missing => -2
	PTTL @n => -1
	EXPIRE @missing 10 => 0
	EXPIRE @n 1000 XX => 0
	EXPIRE @n 1000 NX => 1
	EXPIRE @n 500 GT => 0
	PEXPIRE @n 500000 LT => 1
	EXPIRE @n 500 NX GT => -ERR NX and XX, GT or LT options
	EXPIRE @n -9999999999999999 => -ERR invalid expire time in 'expire' command
	SET @n 1 KEEPTTL => OK
	PERSIST @n => 1
	PERSIST @n => 0
	SETEX @n 1000 2 => OK
	SET @n 3 => OK
	TTL @n => -1
	EXPIRE @n -1 => 1
	EXISTS @n => 0

	DEBIT @card 10 first => -NOKEY
	SET @card 100 => OK
	DEBIT @card 10 first => -NOKEY
	DEBIT @card 60 second => [1 40]
	DEBIT @card 60 third => [0 40]
	CREDIT @card 25 fourth => [1 65]
	DEBIT @card 60 second => [1 40]
	DEBIT @card 60 third => [0 40]
	DEBIT @card 61 second => -IDCONFLICT
	CREDIT @card 60 second => -IDCONFLICT
	FCALL debit 1 @card 60 second => [1 40]
	FCALL debit 1 @card 65 fifth => [1 0]
	FCALL credit 1 @card 5 sixth => [1 5]
	FCALL other 1 @card 5 seventh => -ERR unknown function
	FCALL debit 2 @card 5 seventh => -ERR numkeys
	DEBIT @card 0 seventh => -ERR amount "0" is not a positive
	DEBIT @card -5 seventh => -ERR amount "-5" is not a positive
	CREDIT @card 9223372036854775807 eighth => -BADVALUE increment or decrement would overflow
	DEBIT @text 1 first => -BADVALUE value is not an integer
	GET @card => 5
	DEL @card => 1
	DEBIT @card 60 second => [1 40]`

func formatResult(command *redis.Cmd) string {
	value, err := command.Result()
	switch {
	case errors.Is(err, redis.Nil):
		return "nil"
	case err != nil:
		return "-" + err.Error()
	}
	return fmt.Sprint(value)
}

// runCommandScript submits each line with submit, calls flush, and compares the replies.
func runCommandScript(t *testing.T, hashTag string, submit func(arguments []any) *redis.Cmd, flush func()) {
	var commands []*redis.Cmd
	var expectedReplies []string
	for line := range strings.Lines(strings.ReplaceAll(commandScript, "@", "{"+hashTag+"}")) {
		if text, expected, found := strings.Cut(strings.TrimSpace(line), " => "); found {
			var arguments []any
			for field := range strings.FieldsSeq(text) {
				arguments = append(arguments, field)
			}
			commands, expectedReplies = append(commands, submit(arguments)), append(expectedReplies, expected)
		}
	}
	flush()
	for index, expected := range expectedReplies {
		actual := formatResult(commands[index])
		if isError := commands[index].Err() != nil; actual != expected && (!isError || !strings.HasPrefix(actual, expected)) {
			t.Errorf("%v: expected %q, actual %q", commands[index].Args(), expected, actual)
		}
	}
}

func TestCommandSemantics(t *testing.T) {
	forEachReadMode(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := testcluster.NewContext(t)
		for _, protocol := range []int{2, 3} {
			client := newClusterClient(t, cluster, protocol)
			runCommandScript(t, fmt.Sprint("single", protocol), func(arguments []any) *redis.Cmd { return client.Do(ctx, arguments...) }, func() {})

			// A cluster pipeline would reorder FCALL, whose key go-redis cannot find in untyped arguments.
			hashTag := fmt.Sprint("pipelined", protocol)
			leader, err := client.MasterForKey(ctx, hashTag)
			require.NoError(t, err)
			pipeline := leader.Pipeline()
			runCommandScript(t, hashTag, func(arguments []any) *redis.Cmd { return pipeline.Do(ctx, arguments...) },
				func() { _, _ = pipeline.Exec(ctx) }) // each command holds its own error
		}
		unusedCounter := map[bool]string{true: "lease_reads", false: "quorum_reads"}[cluster.Topology.IsQuorumRead]
		checkEqual(t, unusedCounter, 0, sumCounter(t, cluster, unusedCounter))
	})
}

func TestKeysExpireOnAnIdleShard(t *testing.T) {
	client, ctx := newClusterClient(t, startCluster(t, topology.ReadModeLease), 3), testcluster.NewContext(t)
	require.NoError(t, client.Set(ctx, "long", "v", time.Hour).Err())
	const ttl = 300 * time.Millisecond
	start := time.Now()
	require.NoError(t, client.Set(ctx, "short", "v", ttl).Err())
	testcluster.WaitForValue(t, "nil", func() string { return formatResult(client.Do(ctx, "GET", "short")) })
	if elapsed := time.Since(start); elapsed < ttl {
		t.Errorf("expected the key to exist for %v, actual %v", ttl, elapsed)
	}
	if actual := client.TTL(ctx, "long").Val(); actual < time.Hour-2*testcluster.Timeout || actual > time.Hour {
		t.Errorf("expected a TTL just below %v, actual %v", time.Hour, actual)
	}
	checkEqual(t, "DBSIZE", 1, client.DBSize(ctx).Val())
}

func TestScanVisitsEveryMatchingKey(t *testing.T) {
	cluster := startCluster(t, topology.ReadModeLease)
	client, ctx := newClusterClient(t, cluster, 3), testcluster.NewContext(t)
	const cardCount = 2000
	pipeline := client.Pipeline()
	for index := range cardCount {
		pipeline.Set(ctx, fmt.Sprint("card:", index), 1, 0)
		pipeline.Set(ctx, fmt.Sprint("user:", index), 1, 0)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	keys := map[string]bool{}
	for shard := range shardCount {
		leader := newNodeClient(t, cluster.WaitForLeader(shard))
		for cursor, isDone := uint64(0), false; !isDone; isDone = cursor == 0 {
			var page []string
			page, cursor, err = leader.Scan(ctx, cursor, "c?rd:[0-9]*", 100).Result()
			require.NoError(t, err)
			for _, key := range page {
				keys[key] = true
			}
		}
	}
	checkEqual(t, "scanned keys", cardCount, len(keys))
	checkEqual(t, "DBSIZE", 2*cardCount, client.DBSize(ctx).Val())
}
