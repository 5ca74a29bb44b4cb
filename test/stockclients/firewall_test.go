package stockclients

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestDebitDoesNotTryEachDeadConnectionOfAPool(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		node.setDebitScript(func([]string) string { time.Sleep(30 * time.Millisecond); return approvalReply })
		var callers sync.WaitGroup
		for range 32 {
			callers.Go(func() {
				_, err := s.Debit(testcluster.NewContext(t), "card", 10, "burst")
				assert.NoError(t, err)
			})
		}
		callers.Wait()
		node.discardInputOfSockets()
		requireApproval(t, s, 90)
		// On a busy host, a second attempt can start before the first has timed out.
		require.LessOrEqual(t, node.discardedDebitCount.Load(), int64(3))
	})
}
