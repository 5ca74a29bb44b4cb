package stockclients

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestClusterClientsReadEveryFeed(t *testing.T) {
	cluster, store := startFilledCluster(t, topology.ProfileDefault)
	transfer := []string{"transfer", "--data-dir", string(cluster.Directory), "--all", "--to-machine"}
	streams, err := store.Do(t.Context(), "FEEDS").StringSlice()
	require.NoError(t, err)
	keys, recordCount := map[any]bool{}, 0
	for _, stream := range streams {
		for cursor, pageCount := "0", 0; ; pageCount++ {
			pages, err := store.XRead(t.Context(), &redis.XReadArgs{Streams: []string{stream, cursor}, Count: 100, Block: 10 * time.Millisecond}).Result()
			if errors.Is(err, redis.Nil) {
				break
			}
			require.NoError(t, err)
			for _, message := range pages[0].Messages {
				cursor, keys[message.Values["key"]] = message.ID, true
				recordCount++
			}
			if pageCount < 2 {
				testcluster.RequireSuccess(t, append(transfer, fmt.Sprint("m", 1+pageCount))...)
			}
		}
	}
	require.Len(t, keys, scannedKeyCount)
	scripts := map[string][]string{"redis-py": {"-B", "testdata/feed.py"}, "ioredis": {"testdata/feed.mjs", nodeDirectory}}
	for _, installed := range findInstalledLibraries(t) {
		if arguments := scripts[installed.name]; arguments != nil {
			arguments = append(arguments, strconv.Itoa(cluster.Topology.Nodes[0].ClientPort))
			output, err := exec.CommandContext(testcluster.NewContext(t), installed.probe[0], arguments...).CombinedOutput()
			require.NoError(t, err, "%s: %s", installed.name, output)
			require.Equal(t, fmt.Sprintln(recordCount), string(output), installed.name)
		}
	}
}
