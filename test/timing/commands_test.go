package timing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// requestIDPlaceholder, as the last argument, is replaced by a new request ID in each call.
const requestIDPlaceholder = "REQUEST_ID"

type commandCase struct {
	name      string
	arguments []string
	// preparation, if not nil, is a command that runs before each call.
	preparation []string
}

// parseCases names each case after its command line.
func parseCases(lines ...string) (cases []commandCase) {
	for _, line := range lines {
		cases = append(cases, commandCase{name: line, arguments: strings.Fields(line)})
	}
	return cases
}

func (c commandCase) getArguments() []string {
	if last := len(c.arguments) - 1; c.arguments[last] == requestIDPlaceholder {
		return append(slices.Clone(c.arguments[:last]), client.NewRequestID())
	}
	return c.arguments
}

func (f *fixture) executeWithLeasekv(ctx context.Context, arguments []string) error {
	_, err := f.leasekv.Execute(ctx, arguments...)
	return err
}

func convertArguments(arguments []string) []any {
	values := make([]any, len(arguments))
	for index, argument := range arguments {
		values[index] = argument
	}
	return values
}

// connectToLeader returns a go-redis client of the leader of shard 0, for the commands without a key.
func (f *fixture) connectToLeader(b *testing.B) *redis.Client {
	node := redis.NewClient(&redis.Options{Addr: f.leaderAddress})
	b.Cleanup(func() { node.Close() })
	return node
}

func (f *fixture) measureCase(b *testing.B, c commandCase, execute func(context.Context, []string) error) {
	var prepare func() error
	if c.preparation != nil {
		prepare = func() error { return f.executeWithLeasekv(b.Context(), c.preparation) }
	}
	f.measureCalls(b, prepare, func() error { return execute(b.Context(), c.getArguments()) })
}

func (f *fixture) measureWithGoRedis(b *testing.B, store redis.UniversalClient, cases []commandCase) {
	for _, c := range cases {
		b.Run(c.name+"/go-redis", func(b *testing.B) {
			f.measureCase(b, c, func(ctx context.Context, arguments []string) error {
				if err := store.Do(ctx, convertArguments(arguments)...).Err(); !errors.Is(err, redis.Nil) {
					return err
				}
				return nil
			})
		})
	}
}

func (f *fixture) measureWithBothClients(b *testing.B, cases []commandCase) {
	for _, c := range cases {
		b.Run(c.name+"/leasekv", func(b *testing.B) { f.measureCase(b, c, f.executeWithLeasekv) })
		f.measureWithGoRedis(b, f.goRedis, []commandCase{c})
	}
}

func startLoadedShard(b *testing.B) *fixture {
	f := startFixture(b, 1)
	f.loadKeys(b, *keysPerShard)
	return f
}

func BenchmarkSmallCommands(b *testing.B) {
	f := startLoadedShard(b)
	require.NoError(b, f.leasekv.Set(b.Context(), "k", []byte("1000000000")))
	f.measureWithBothClients(b, parseCases("GET k", "MGET k k", "EXISTS k", "STRLEN k", "TYPE k", "TTL k", "PTTL k",
		"INCR k", "INCRBY k 2", "DECR k", "DECRBY k 2", "DEBIT k 1 REQUEST_ID", "CREDIT k 1 REQUEST_ID",
		"EXPIRE k 900", "PEXPIRE k 900000", "PERSIST k",
		"SET s 1", "SET s 1 IFEQ 1 GET EX 900", "SETNX s 1", "SETEX s 900 1", "PSETEX s 900000 1", "MSET s 1 {s}2 1"))
	deletions := parseCases("DEL s", "UNLINK s", "DELIFEQ s 1")
	for index := range deletions {
		deletions[index].preparation = []string{"SET", "s", "1"}
	}
	f.measureWithBothClients(b, deletions)
	f.measureWithGoRedis(b, f.connectToLeader(b), parseCases("FCALL debit 1 k 1 REQUEST_ID", "FCALL credit 1 k 1 REQUEST_ID", "DBSIZE", "SCAN 0",
		"HELLO 3", "PING", "ECHO a", "SELECT 0", "READONLY", "READWRITE", "INFO", "COMMAND", "COMMAND COUNT", "COMMAND INFO get", "CONFIG GET *",
		"CLIENT ID", "CLIENT INFO", "CLIENT SETNAME a", "CLIENT GETNAME", "CLIENT SETINFO LIB-NAME a", "CLIENT TRACKING OFF",
		"CLUSTER INFO", "CLUSTER KEYSLOT k", "CLUSTER MYID"))
}

func buildWideCases(keyCount int) []commandCase {
	var keys []string
	for index := range keyCount {
		keys = append(keys, formatKey(index))
	}
	pairCount := min(keyCount, (resp.MaxArgumentCount-1)/2)
	return []commandCase{
		{name: fmt.Sprint("MGET ", keyCount), arguments: append([]string{"MGET"}, keys...)},
		{name: fmt.Sprint("EXISTS ", keyCount), arguments: append([]string{"EXISTS"}, keys...)},
		{name: fmt.Sprint("MSET ", pairCount), arguments: buildMSet(0, pairCount)},
		{name: fmt.Sprint("DEL ", pairCount), arguments: append([]string{"DEL"}, keys[:pairCount]...), preparation: buildMSet(0, pairCount)},
	}
}

func BenchmarkLargeCommands(b *testing.B) {
	f := startLoadedShard(b)
	for _, keyCount := range []int{100, resp.MaxArgumentCount - 1} {
		f.loadKeys(b, slotKeyCount)
		f.measureWithBothClients(b, buildWideCases(keyCount))
	}
	for _, size := range []int{100 << 10, kv.MaxValueSize} {
		key := fmt.Sprint(size>>10, "KiB")
		set := []string{"SET", key, strings.Repeat("v", size)}
		require.NoError(b, f.executeWithLeasekv(b.Context(), set))
		f.measureWithBothClients(b, []commandCase{
			{name: "GET " + key, arguments: []string{"GET", key}},
			{name: "MGET 15x" + key, arguments: append([]string{"MGET"}, slices.Repeat([]string{key}, 15)...)},
			{name: "SET " + key, arguments: set},
		})
	}
}

// BenchmarkPipelines sends 1,000 commands at once on one connection.
func BenchmarkPipelines(b *testing.B) {
	const commandCount = 1000
	f := startLoadedShard(b)
	require.NoError(b, f.leasekv.Set(b.Context(), "100KiB", make([]byte, 100<<10)))
	node := f.connectToLeader(b)
	cases := parseCases("EXISTS k", "GET 100KiB", "SET s 1", "SCAN 0 MATCH *none* COUNT 1000", "INFO", "COMMAND")
	for _, c := range append(cases, buildWideCases(100)[:3]...) {
		b.Run(c.name+"/go-redis", func(b *testing.B) {
			arguments := convertArguments(c.arguments)
			f.measureCalls(b, nil, func() error {
				pipeline := node.Pipeline()
				for range commandCount {
					pipeline.Do(b.Context(), arguments...)
				}
				_, err := pipeline.Exec(b.Context())
				return err
			})
		})
	}
}

func checkCount(expected, actual int64, err error) error {
	if err == nil && actual != expected {
		return fmt.Errorf("expected %d keys, actual %d", expected, actual)
	}
	return err
}

func (f *fixture) scanWithLeasekv(ctx context.Context, pattern string) (keyCount int64, err error) {
	for _, err := range f.leasekv.ScanKeys(ctx, pattern) {
		if err != nil {
			return 0, err
		}
		keyCount++
	}
	return keyCount, nil
}

func (f *fixture) scanWithGoRedis(ctx context.Context, pattern string) (int64, error) {
	var keyCount atomic.Int64
	err := f.goRedis.ForEachMaster(ctx, func(ctx context.Context, node *redis.Client) error {
		iterator := node.Scan(ctx, 0, pattern, 1000).Iterator()
		for range iterator.Vals(ctx) {
			keyCount.Add(1)
		}
		return iterator.Err()
	})
	return keyCount.Load(), err
}

// measureKeyspace times the operations on all keyCount keys.
func (f *fixture) measureKeyspace(b *testing.B, keyCount int) {
	ctx := b.Context()
	measureCount := func(name string, expected int, countKeys func() (int64, error)) {
		b.Run(name, func(b *testing.B) {
			f.measureCalls(b, nil, func() error {
				actual, err := countKeys()
				return checkCount(int64(expected), actual, err)
			})
		})
	}
	measureCount("DBSIZE/leasekv", keyCount, func() (int64, error) { return f.leasekv.CountKeys(ctx) })
	measureCount("DBSIZE/go-redis", keyCount, func() (int64, error) { return f.goRedis.DBSize(ctx).Result() })
	for _, scan := range []struct {
		pattern    string
		matchCount int
	}{{"*", keyCount}, {"*none*", 0}} {
		measureCount("SCAN "+scan.pattern+"/leasekv", scan.matchCount, func() (int64, error) { return f.scanWithLeasekv(ctx, scan.pattern) })
		measureCount("SCAN "+scan.pattern+"/go-redis", scan.matchCount, func() (int64, error) { return f.scanWithGoRedis(ctx, scan.pattern) })
	}
}

func BenchmarkWholeShard(b *testing.B) { startLoadedShard(b).measureKeyspace(b, *keysPerShard) }

// BenchmarkWholeCluster holds 10 million keys, whatever the number of shards.
func BenchmarkWholeCluster(b *testing.B) {
	const keyCount = 10_000_000
	for _, shardCount := range []int{64, 256} {
		b.Run(strconv.Itoa(shardCount), func(b *testing.B) {
			f := startFixture(b, shardCount)
			f.measureWithGoRedis(b, f.connectToLeader(b), parseCases("CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES"))
			b.Run("Dial/leasekv", func(b *testing.B) {
				f.measureCalls(b, nil, func() error {
					store, err := client.Dial(b.Context(), client.Options{AllowAnyIncarnation: true, Addresses: []string{f.leaderAddress}})
					if err != nil {
						return err
					}
					return store.Close()
				})
			})
			f.loadKeys(b, keyCount)
			f.measureKeyspace(b, keyCount)
		})
	}
}

// BenchmarkMassExpiry gives all keys of a shard nearly the same expiry time. A call lasts from that time
// until the node has freed half of its memory; the index, about a third, does not shrink.
func BenchmarkMassExpiry(b *testing.B) {
	const batchSize = 20_000
	f := startFixture(b, 1)
	ctx, node := b.Context(), f.connectToLeader(b)
	getMemoryUsage := func() (int, error) {
		info, err := node.InfoMap(ctx, "memory").Result()
		if err != nil {
			return 0, err
		}
		return strconv.Atoi(info["Memory"]["used_memory"])
	}
	var loadedSize int
	prepare := func() (err error) {
		// The allowance for each key exceeds the time that writing it takes.
		expiryTime := time.Now().Add(time.Second + time.Duration(*keysPerShard)*5*time.Microsecond)
		for first := 0; first < *keysPerShard; first += batchSize {
			pipeline, ttl := node.Pipeline(), time.Until(expiryTime)
			if ttl < time.Millisecond {
				return fmt.Errorf("the expiry time passed before key %d was written", first)
			}
			for index := first; index < min(first+batchSize, *keysPerShard); index++ {
				pipeline.Set(ctx, formatKey(index), "1000", ttl)
			}
			if _, err := pipeline.Exec(ctx); err != nil {
				return err
			}
		}
		loadedSize, err = getMemoryUsage()
		time.Sleep(time.Until(expiryTime))
		return err
	}
	f.measureCalls(b, prepare, func() error {
		for deadline := time.Now().Add(testcluster.Timeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			if size, err := getMemoryUsage(); err != nil || size < loadedSize/2 {
				return err
			}
		}
		return fmt.Errorf("half of %d bytes was not freed within %v", loadedSize, testcluster.Timeout)
	})
}
