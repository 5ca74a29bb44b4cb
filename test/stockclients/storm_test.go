package stockclients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

func TestStalledDebitsHaveFewAttemptsAndLeaveNoSockets(t *testing.T) {
	// The attempts start after 0, 0.5, 1 and 2 s.
	const debitCount, maxAttemptCount, callTimeout = 100, 4, 3 * time.Second
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		var attemptCount atomic.Int64
		node.setDebitScript(func([]string) string { attemptCount.Add(1); return stopReplying })
		var debits sync.WaitGroup
		for index := range debitCount {
			debits.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				_, err := s.Debit(ctx, "card", 1, fmt.Sprint(index))
				assert.ErrorContains(t, err, "outcome unknown")
			})
		}
		clocktest.WaitUntil(t, testcluster.Timeout, "a debit is stalled", func() bool { return attemptCount.Load() > 0 })
		requireRead(t, s)
		debits.Wait()
		require.LessOrEqual(t, attemptCount.Load(), int64(debitCount*maxAttemptCount))
		clocktest.WaitUntil(t, testcluster.Timeout, "only the socket of the read is open", func() bool { return node.openSocketCount.Load() <= 1 })
	})
}
