package redisclients_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func connectGateway(t *testing.T, cluster *testcluster.Cluster) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: startGateway(t, cluster), ClientName: "test", MaxRetries: -1, ReadTimeout: testcluster.Timeout})
	t.Cleanup(func() { client.Close() })
	return client
}

// requireReplies runs the lines "argument | argument ... => part of the reply or of the error".
func requireReplies(t *testing.T, client *redis.Client, lines string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(lines)) {
		command, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		var arguments []any
		for argument := range strings.SplitSeq(command, " | ") {
			arguments = append(arguments, argument)
		}
		require.Contains(t, fmt.Sprintln(client.Do(t.Context(), arguments...).Result()), expected, "%.200s", command)
	}
}

func TestLimitsAndFailuresChangeNothing(t *testing.T) {
	client := connectGateway(t, testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}))
	requireReplies(t, client, `
		EVAL | redis.call('set', KEYS[1], 1) error('late') | 1 | {a}1 => late
		EVAL | redis.call('set', KEYS[1], 1) while true do pcall(function() while true do end end) end | 1 | {a}1 => budget of 250ms
		EVAL | redis.call('set', KEYS[1], 1) redis.call('get', '{a}2') | 1 | {a}1 => not in KEYS
		EVAL | for i = 1, 2 do redis.call('setrange', KEYS[i], 600000, 1) end | 2 | {a}1 | {a}2 => that a script changes may hold at most
		EVAL_RO | redis.call('set', KEYS[1], 1) | 1 | {a}1 => not allowed from read-only scripts
		EVAL | redis.call('set', KEYS[1], 1, 'id', 'a') | 1 | {a}1 => request ID
		EVAL | redis.call('debit', KEYS[1], 1, 'a') | 1 | {a}1 => cannot run in a script
		EVAL | redis.call('dbsize') | 0 => cannot run in a script
		EVAL | redis.call('eval', '', 0) | 0 => cannot run in a script
		EVAL | return 1 | 2 | a | b => CROSSSLOT
		EVAL | return 1 | 2 | a => numkeys
		EVAL | `+strings.Repeat(" ", kv.MaxScriptSize)+`return | 0 => maximum script size
		SETBIT | {a}1 | 8388608 | 1 => exceeds maximum allowed size
		SETRANGE | {a}1 | 1048576 | a => exceeds maximum allowed size
		HSET | {a}1 | a | `+strings.Repeat("a", kv.MaxHashSize)+` => a hash may have at most
		EVAL | local t = {} for i = 1, 4002 do t[i] = i end redis.call('hset', KEYS[1], unpack(t)) | 1 | {a}1 => a hash may have at most
		DBSIZE => 0 <nil>
		EVAL | redis.call('incr', KEYS[1]) return {err = 'TRYAGAIN later'} | 1 | {a}1 => ERR script error: TRYAGAIN later
		EVAL | return {err = 'OOM full'} | 1 | {a}1 => ERR script error: OOM full
		EVAL | return {err = 'THROTTLED'} | 1 | {a}1 => ERR script error: THROTTLED
		EVAL | return {ok = ('a\r\n'):rep(50000)} | 1 | {a}1 => a  a
		GET | {a}1 => 1 <nil>
		SCRIPT | LOAD | return ( => Error compiling script
		SCRIPT | EXISTS | `+kv.ComputeScriptDigest([]byte("return ("))+` => [0]
		SLOWLOG | GET | 1 => EVALSHA
		SLOWLOG | RESET => OK
		SLOWLOG | LEN => 0 <nil>
		CLIENT | LIST => name=test db=0 resp=3`)

	results, _ := client.TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		pipeline.Incr(t.Context(), "{a}1")
		pipeline.Eval(t.Context(), "redis.call('incr', KEYS[1]) redis.call('incr', KEYS[2]) error('late')", []string{"{a}1", "{a}2"})
		return pipeline.MGet(t.Context(), "{a}1", "{a}2").Err()
	})
	require.Equal(t, []any{"2", nil}, results[2].(*redis.SliceCmd).Val())
}

func TestNoCommandOrScriptChangesWhatIsHeld(t *testing.T) {
	requireReplies(t, connectGateway(t, testcluster.Start(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1})), `
		MSET | {a}card | 100 | {a}other | 5 => OK
		AUTHORIZE | 1 | {a}card | 30 | hotel | HOLD | 600000 => approved
		GETDEL | {a}card => HELD
		GETEX | {a}card | EXAT | 1 => HELD
		GETSET | {a}card | 1 => HELD
		SET | {a}card | 1 | EXAT | 1 => HELD
		EXPIREAT | {a}card | 1 => HELD
		APPEND | {a}card | 0 => HELD
		SETBIT | {a}card | 0 | 1 => HELD
		SETRANGE | {a}card | 0 | 9 => HELD
		INCRBYFLOAT | {a}card | 0.5 => HELD
		RENAME | {a}card | {a}other => HELD
		RENAME | {a}other | {a}card => HELD
		COPY | {a}other | {a}card | REPLACE => HELD
		HSET | {a}card | a | 1 => WRONGTYPE
		EVAL | return redis.pcall('del', KEYS[1]) | 1 | {a}card => HELD
		EVAL | return redis.pcall('mset', KEYS[1], 1) | 1 | {a}card => HELD
		EVAL | redis.call('decrby', KEYS[1], 10) return redis.call('balance', KEYS[1]) | 1 | {a}card => [100 10 30 60]
		VOID | {a}card | hotel | void => <nil>
		DEBIT | {a}card | 20 | debit => [1 70]
		INCRBYFLOAT | {a}card | -5 => 65
		RENAME | {a}card | {a}other => OK
		COPY | {a}other | {a}card => 1
		VOID | {a}card | debit | late => <nil>
		BALANCE | {a}card => [100 35 0 65]
		HSET | {a}hash | 1 | 1 => 1
		DEBIT | {a}hash | 1 | debit => BADVALUE
		SET | {a}hash | 1 | GET | ID | set => WRONGTYPE
		SCAN | 0 | TYPE | hash | COUNT | 1000 => [{a}hash]]
		HRANDFIELD | {a}hash | -2 | WITHVALUES => [[1 1] [1 1]]`)
}

func TestUnixTimesBecomeTTLs(t *testing.T) {
	ctx, client := t.Context(), connectGateway(t, testcluster.Start(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1}))
	require.WithinDuration(t, time.Now(), client.Time(ctx).Val(), time.Minute)
	expiryTime := time.Now().Add(time.Hour)
	require.NoError(t, client.SetArgs(ctx, "key", 1, redis.SetArgs{ExpireAt: expiryTime}).Err())
	require.InEpsilon(t, time.Hour, client.TTL(ctx, "key").Val(), 0.02)
	require.WithinDuration(t, expiryTime, time.Unix(0, 0).Add(client.PExpireTime(ctx, "key").Val()), time.Minute)

	expiryTime = time.Now().Add(300 * time.Millisecond).Truncate(time.Millisecond)
	require.True(t, client.PExpireAt(ctx, "key", expiryTime).Val())
	testcluster.WaitForValue(t, "none", func() string { return client.Type(ctx, "key").Val() })
	require.False(t, time.Now().Before(expiryTime))
}

func TestLoadedScriptRunsThroughAnotherGatewayAfterRestarts(t *testing.T) {
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{ShardCount: 2})
	first, second := connectGateway(t, cluster), connectGateway(t, cluster)
	waitForSlotMaps(t, cluster)
	digests := []string{first.ScriptLoad(ctx, "return KEYS[1]").Val(), newClusterClient(t, cluster, 3).ScriptLoad(ctx, "return (KEYS[1])").Val()}
	require.NoError(t, cluster.Faults.KillNodes(ctx, cluster.Topology.Nodes))
	for _, key := range []string{"a", "b", "c", "d"} {
		for _, digest := range digests {
			testcluster.WaitForValue(t, key+"<nil>", func() string { return fmt.Sprint(second.EvalShaRO(ctx, digest, []string{key}).Result()) })
		}
	}
	require.Equal(t, []bool{true, false}, second.ScriptExists(ctx, digests[0], "unknown").Val())
	require.NoError(t, second.ScriptFlush(ctx).Err())
	require.ErrorContains(t, second.EvalSha(ctx, digests[0], []string{"a"}).Err(), "NOSCRIPT")
}

// Pipelines of fast scripts, slow scripts and plain writes compete for one key. None may fail, starve, or lose its order.
func TestScriptsAndWritesShareAHotKey(t *testing.T) {
	const roundCount, pipelineSize = 10, 20
	ctx, client := t.Context(), connectGateway(t, testcluster.Start(t, testcluster.Options{ShardCount: 1, Profile: topology.ProfileDefault}))
	const increment = `local value = (redis.call('get', KEYS[1]) or 0) + 1
		redis.call('set', KEYS[2], 1, 'px', 2, 'nx') redis.call('set', KEYS[1], value) return value`
	sources := []string{"", "", increment, increment, "string.rep('a', 100000) " + increment}
	var workers sync.WaitGroup
	for _, source := range sources {
		workers.Go(func() {
			var previous int64
			for range roundCount {
				pipeline := client.Pipeline()
				for range pipelineSize {
					if source == "" {
						pipeline.Do(ctx, "INCR", "{a}counter")
					} else {
						pipeline.Eval(ctx, source, []string{"{a}counter", "{a}window"})
					}
				}
				results, err := pipeline.Exec(ctx)
				if !assert.NoError(t, err) {
					return
				}
				for _, result := range results {
					value, _ := result.(*redis.Cmd).Int64()
					assert.Greater(t, value, previous)
					previous = value
				}
			}
		})
	}
	workers.Wait()
	require.Equal(t, fmt.Sprint(len(sources)*roundCount*pipelineSize), client.Get(ctx, "{a}counter").Val())
}

// The script first waits for the write before it, and so reserves its slot. On a busy host it may end before the other replies.
func TestEndlessScriptDelaysNoReadOrWriteOfItsKey(t *testing.T) {
	address := testcluster.Start(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1}).WaitForLeader(0).GetClientAddress()
	waitForTransactions(t, address)
	looping, other := dialServer(t, address), dialServer(t, address)
	testcluster.WaitForValue(t, ":0\r\n", func() string {
		exchangePipeline(t, looping, "SLOWLOG RESET", "DEL key")
		var script sync.WaitGroup
		defer script.Wait()
		script.Go(func() {
			exchangeCommands(t, looping, []string{"INCR", "key"}, []string{"EVAL", "while true do end", "1", "key"})
		})
		testcluster.WaitForValue(t, ":1\r\n", func() string { return exchangePipeline(t, other, "EXISTS key")[0] })
		require.Equal(t, []string{":2\r\n", "$1\r\n2\r\n"}, exchangePipeline(t, other, "INCR key", "GET key"))
		return exchangePipeline(t, other, "SLOWLOG LEN")[0]
	})
}
