package stockclients

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/examples/clients"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// storeOpener returns a store that has answered one read.
type storeOpener func(seeds ...*mockNode) store

// forEachLibrary runs the subtests together whatever -parallel is, because they mostly wait.
func forEachLibrary(t *testing.T, test func(t *testing.T, entry library)) {
	t.Parallel()
	var subtests sync.WaitGroup
	for _, entry := range findInstalledLibraries(t) {
		subtests.Go(func() { t.Run(entry.name, func(t *testing.T) { test(t, entry) }) })
	}
	subtests.Wait()
}

func runWithEachLibrary(t *testing.T, test func(t *testing.T, openStore storeOpener)) {
	forEachLibrary(t, func(t *testing.T, entry library) {
		test(t, func(seeds ...*mockNode) store {
			opened := entry.openOnMocks(t, "", seeds...)
			requireRead(t, opened)
			return opened
		})
	})
}

func (l library) openOnMocks(t *testing.T, incarnation string, seeds ...*mockNode) store {
	var addresses []string
	for _, seed := range seeds {
		addresses = append(addresses, seed.address)
	}
	opened := l.openPinned(t, incarnation, addresses)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func requireRead(t *testing.T, s store) {
	t.Helper()
	actual, err := s.Get(testcluster.NewContext(t), "card")
	require.NoError(t, err)
	require.Equal(t, "card", actual)
}

func requireApproval(t *testing.T, s store, remaining int64) {
	t.Helper()
	actual, err := s.Debit(testcluster.NewContext(t), "card", 10, "swipe")
	require.NoError(t, err)
	require.Equal(t, clients.Decision{IsApproved: true, Remaining: remaining}, actual)
}

func abandonDebit(t *testing.T, s store) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := s.Debit(ctx, "card", 10, "abandoned")
	require.ErrorContains(t, err, "outcome unknown")
}

func TestEachCallGetsItsOwnReplyWhileConnectionsFail(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		var handshakeCount, readCount atomic.Int64
		node.setScript(func(command []string) string {
			if slices.Equal(command, []string{"CLIENT", "DEADLINE", "0"}) && handshakeCount.Add(1)%2 == 0 {
				return closeConnection
			}
			if time.Sleep(time.Millisecond); command[0] != "GET" {
				return replyAsLeader
			}
			if count := readCount.Add(1); count%17 == 0 {
				return closeConnection
			} else if count%2 == 0 {
				return "-TRYAGAIN no leader\r\n"
			}
			return replyAsLeader
		})
		var callers sync.WaitGroup
		for caller := range 32 {
			callers.Go(func() {
				for index := range 20 {
					expected := fmt.Sprint("card:", caller, ":", index)
					actual, err := s.Get(testcluster.NewContext(t), expected)
					assert.Equal(t, []any{expected, nil}, []any{actual, err})
				}
			})
		}
		callers.Wait()
	})
}

func TestErrorReplyReachesOnlyItsOwnCall(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		node.setScript(func(command []string) string {
			if command[0] == "GET" && strings.HasPrefix(command[1], "invalid") {
				return "-ERR " + command[1] + ".\r\n"
			}
			return replyAsLeader
		})
		var reads sync.WaitGroup
		for index := range 20 {
			reads.Go(func() {
				actual, err := s.Get(testcluster.NewContext(t), fmt.Sprint(index))
				assert.NoError(t, err)
				assert.Equal(t, fmt.Sprint(index), actual)
			})
			reads.Go(func() {
				_, err := s.Get(testcluster.NewContext(t), fmt.Sprint("invalid", index))
				assert.ErrorContains(t, err, fmt.Sprint("invalid", index, "."))
			})
		}
		reads.Wait()
	})
}

func TestAbandonedDebitIsNotSentAfterAnOutage(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		node.setResult(closeConnection)
		for range 6 {
			abandonDebit(t, s)
		}
		// The outage continues, so that no debit that was sent before its deadline is still on its way.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := s.Get(ctx, "card")
		require.Error(t, err)
		var abandonedCount atomic.Int64
		node.setDebitScript(func(command []string) string {
			if slices.Contains(command, "abandoned") {
				abandonedCount.Add(1)
			}
			return approvalReply
		})
		requireApproval(t, s, 90)
		require.Zero(t, abandonedCount.Load())
	})
}

func TestDebitEndsBeforeItsRequestIDCanExpire(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		getFirstAttemptTime := sync.OnceValue(time.Now)
		node.setDebitScript(func([]string) string {
			if time.Since(getFirstAttemptTime()) >= time.Minute {
				return approvalReply // a second charge
			}
			return "-UNCERTAIN no progress\r\n"
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := s.Debit(ctx, "card", 10, "swipe")
		require.ErrorContains(t, err, "outcome unknown")
	})
}

func TestDebitEndsWhileNoConnectionOpens(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		node.setResult(closeConnection)
		const callerTimeout = 90 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
		defer cancel()
		startTime := time.Now()
		_, err := s.Debit(ctx, "card", 10, "swipe")
		require.ErrorContains(t, err, "outcome unknown")
		require.Less(t, time.Since(startTime), callerTimeout-10*time.Second)
	})
}

func TestDebitHasADeadlineAtTheGateway(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		var hasDeadline atomic.Bool
		node.setScript(func(command []string) string {
			if slices.Equal(command, []string{"CLIENT", "DEADLINE", fmt.Sprint(mockClockMilliseconds + 25_000)}) {
				hasDeadline.Store(true)
			}
			if isDebit(command) && !hasDeadline.Load() {
				return "-ERR the debit has no deadline\r\n"
			}
			return replyAsLeader
		})
		requireApproval(t, openStore(node), 90)
	})
}

func TestCloseLeavesAPendingDebitUnknown(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		closeOnce := sync.OnceValue(func() error { return closeStore(s) })
		node.setDebitScript(func([]string) string {
			_ = closeOnce() // checked below
			return stopReplying
		})
		_, err := s.Debit(testcluster.NewContext(t), "card", 10, "swipe")
		require.ErrorContains(t, err, "outcome unknown")
		require.NoError(t, closeOnce())
	})
}

func TestOnlyRememberedErrorsSettleADebit(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		for code, isUnknown := range map[string]bool{"NOKEY": false, "BADVALUE": false, "IDCONFLICT": false, "OOM": true, "ERR": true, "WRONGPASS": true} {
			node.setDebitScript(func([]string) string { return "-" + code + " the cause\r\n" })
			_, err := s.Debit(testcluster.NewContext(t), "card", 10, "swipe")
			require.ErrorContains(t, err, "the cause")
			require.Equal(t, isUnknown, strings.Contains(err.Error(), "outcome unknown"), err)
		}
	})
}

func TestRemainingBalanceIsExact(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		for _, expected := range []int64{0, 1<<53 - 3, 1<<53 + 1, 1e18 + 1, math.MaxInt64, math.MinInt64} {
			node.setDebitScript(func([]string) string { return fmt.Sprintf("*2\r\n:1\r\n:%d\r\n", expected) })
			requireApproval(t, s, expected)
		}
	})
}

func TestDebitSettlesOnASlowShard(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		node.setDebitScript(func([]string) string { time.Sleep(6 * time.Second); return approvalReply })
		requireApproval(t, openStore(node), 90)
	})
}

func TestRefusedDebitIsResentOnANewConnection(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		var hasRefused atomic.Bool
		node.setDebitScript(func([]string) string {
			if hasRefused.Swap(true) {
				return approvalReply
			}
			return "-TRYAGAIN overloaded\r\n"
		})
		requireApproval(t, openStore(node), 90)
	})
}

func TestCallsLeaveAFailedGateway(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		for _, result := range []string{"-ERR max number of clients reached: the connection limit is 100\r\n", stopReplying, closeConnection} {
			nodes := startMockGateways(t, 2)
			nodes[0].setResult(result)
			requireApproval(t, openStore(nodes...), 90)
		}
	})
}

func TestDeadlineIsSentAgainAfterAnIdleConnectionCloses(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockGateways(t, 1)[0]
		s := openStore(node)
		for range 3 {
			// The delays let the library see the end of the connection while no command is pending.
			time.Sleep(100 * time.Millisecond)
			node.closeSockets()
			time.Sleep(100 * time.Millisecond)
			requireApproval(t, s, 90)
		}
	})
}
