package feed_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestRecordWithTheLargestHashesIsReadable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	gateway := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", f.Topology.GatewayPort), ReadTimeout: -1, MaxRetries: -1})
	defer gateway.Close()
	ctx := testcluster.NewContext(t)
	// Binary fields have the longest text for their size.
	const fieldCount, stepCount = 2000, 1250
	pairs, expected := []any{"n", "0"}, []client.FeedField{{Field: "n", Value: strconv.Itoa(stepCount)}}
	for index := range fieldCount - 1 {
		field := client.FeedField{Field: string([]byte{byte(index >> 8), byte(index)}), Value: "\x00"}
		pairs, expected = append(pairs, field.Field, field.Value), append(expected, field)
	}
	require.NoError(t, gateway.HSet(ctx, "counters", pairs...).Err())
	_, err := gateway.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
		for range stepCount {
			pipeline.HIncrBy(ctx, "counters", "n", 1)
		}
		return nil
	})
	require.NoError(t, err)

	keys, err := gateway.Do(ctx, "FEEDS").StringSlice()
	require.NoError(t, err)
	cursor := client.FeedBeginning
	for _, command := range []string{"hset", "exec"} {
		streams, err := gateway.XRead(ctx, &redis.XReadArgs{Streams: []string{keys[0], cursor}, Count: 1, Block: -1}).Result()
		require.NoError(t, err)
		require.Equal(t, command, streams[0].Messages[0].Values["command"])
		cursor = streams[0].Messages[0].ID
	}
	records, err := f.readRecords(client.FeedCheckpoint{}, 2)
	require.NoError(t, err)
	require.Len(t, records[1].Effects, stepCount)
	require.Equal(t, expected, records[1].Effects[stepCount-1].Fields)
}

func TestLedgerOfTheGuidePostsAnyKeyIDAndAmount(t *testing.T) {
	t.Parallel()
	python := os.Getenv("LEASEKV_TEST_PYTHON")
	if python == "" {
		t.Skip("LEASEKV_TEST_PYTHON does not name a Python with redis-py")
	}
	guide, err := os.ReadFile("../../docs/change-feed.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)## A ledger consumer.*?```python\n(.*?)```").FindStringSubmatch(string(guide))[1]
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	const large = " 4611686018427387904"
	f.executeCommands("SET card 100", "DEBIT card 1 \xf4\x7a\xc1", "INCR swipes\x1f42", "DECRBY \xff 7",
		"SET {card}large"+large, "DECRBY {card}large"+large, "DECRBY {card}large"+large, "DECRBY {card}large"+large, "DEL {card}large",
		"AUTHORIZE 1 card 5 \xfe HOLD 600", "DEBIT card 60 d")
	consumer := exec.Command(python, "-c", strings.ReplaceAll(script, "6379", strconv.Itoa(f.Topology.GatewayPort)))
	consumer.Dir = t.TempDir()
	// The consumer of release 0.4.0 has created this table, whose columns convert no value.
	const creation = `import sqlite3, sys
sqlite3.connect(sys.argv[1]).execute("CREATE TABLE postings (id, command, request_id, key, spent, held)")`
	require.NoError(t, exec.Command(python, "-c", creation, filepath.Join(consumer.Dir, "ledger.db")).Run())
	process, err := supervisor.StartCommand(consumer)
	require.NoError(t, err)
	defer process.Kill()
	const query = `import sqlite3, sys
print(*sqlite3.connect(sys.argv[1]).execute("SELECT key, TOTAL(spent), TOTAL(held) FROM postings GROUP BY key ORDER BY key"))`
	testcluster.WaitForValue(t, `('card', 61.0, 5.0) ('{card}large', 0.0, 0.0) (b'swipes\x1f42', -1.0, 0.0) (b'\xff', 7.0, 0.0)`+"\n", func() string {
		output, _ := exec.Command(python, "-c", query, filepath.Join(consumer.Dir, "ledger.db")).CombinedOutput()
		return string(output) + process.GetOutput()
	})
	const textQuery = `import sqlite3, sys
print(*sqlite3.connect(sys.argv[1]).execute("SELECT * FROM postings WHERE 'text' IN (typeof(spent), typeof(held))"))`
	output, _ := exec.Command(python, "-c", textQuery, filepath.Join(consumer.Dir, "ledger.db")).CombinedOutput()
	require.Equal(t, "\n", string(output))
}

func TestCheckpointWithAnUnlistedShardIsAnError(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	defer f.store.Close()
	var err error
	f.store, err = client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: f.GetAddresses(), RetryTimeout: time.Second})
	require.NoError(t, err)
	_, err = f.readRecords(client.FeedCheckpoint{1: "1000000000000-7"}, 1)
	require.ErrorIs(t, err, client.ErrFeedTrimmed)
	require.ErrorContains(t, err, "no feed of shard 1")
}
