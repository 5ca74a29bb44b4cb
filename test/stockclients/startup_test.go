package stockclients

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestDebitBeforeTheFirstSlotMapDoesNotWaitForAnotherShard(t *testing.T) {
	t.Parallel()
	for _, entry := range findInstalledLibraries(t) {
		if entry.name != "go-redis" && entry.name != "ioredis" {
			continue // The other stores accept no call before their first slot map.
		}
		t.Run(entry.name, func(t *testing.T) {
			const stalledDebitCount = 4
			nodes := startMockCluster(t, 2) // The key "b" belongs to the first shard, and "a" to the second.
			for _, node := range nodes {
				node.setResult(closeConnection)
			}
			s := entry.open(t, []string{nodes[1].address})
			t.Cleanup(func() { s.Close() })
			stalledResults := make(chan error, stalledDebitCount)
			for index := range stalledDebitCount {
				ctx := testcluster.NewContext(t)
				go func() {
					_, err := s.Debit(ctx, "b", 1, fmt.Sprint(index))
					stalledResults <- err
				}()
			}
			abandonDebit(t, s) // lasts until the store has had no reply for 500 ms
			time.AfterFunc(500*time.Millisecond, func() { nodes[1].setResult(replyAsLeader) })
			_, err := s.Debit(testcluster.NewContext(t), "a", 1, "other shard")
			require.NoError(t, err)
			require.Empty(t, stalledResults)
		})
	}
}
