package stockclients

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// becomeForeign makes n a gateway of another cluster or of a restored copy. It calls onRefusals after its refusalCount-th connection.
func (n *mockNode) becomeForeign(t *testing.T, refusalCount int64, onRefusals func()) {
	var connectionCount, misdirectedCount atomic.Int64
	t.Cleanup(func() { assert.Zero(t, misdirectedCount.Load(), "requests at the foreign gateway") })
	n.setScript(func(command []string) string {
		if command[0] == "GET" || isDebit(command) {
			misdirectedCount.Add(1)
		}
		if !slices.Contains(command, "INCARNATION") {
			return replyAsLeader
		}
		if connectionCount.Add(1) == refusalCount {
			onRefusals()
		}
		return encodeBulk("00000000000000bb")
	})
	n.closeSockets()
}

// beginOutage lasts until the store has refused foreign three times.
func beginOutage(t *testing.T, foreign *mockNode, intended []*mockNode) {
	setResults := func(result string) {
		for _, node := range intended {
			node.setResult(result)
		}
	}
	setResults(closeConnection)
	foreign.becomeForeign(t, 3, func() { setResults(replyAsLeader) })
}

func TestForeignClusterAtTheFirstAddressIsNotUsedDuringAnOutage(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		nodes := startMockGateways(t, 3)
		beginOutage(t, nodes[0], nodes[1:])
		requireApproval(t, openStore(nodes...), 90)
	})
}

func TestPinnedStoreIgnoresAMajorityOfForeignAddresses(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, entry library) {
		nodes := startMockGateways(t, 3)
		beginOutage(t, nodes[0], nodes[2:])
		beginOutage(t, nodes[1], nil)
		requireApproval(t, entry.openOnMocks(t, mockIncarnation, nodes...), 90)
	})
}

func TestRunningStoreDoesNotUseARestoredCopyAtMostOfItsAddresses(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		nodes := startMockGateways(t, 3)
		s := openStore(nodes...)
		beginOutage(t, nodes[1], nodes[:1])
		beginOutage(t, nodes[2], nil)
		requireApproval(t, s, 90)
		requireRead(t, s)
	})
}

func TestServerThatRefusesTheHandshakeIsNotUsed(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, entry library) {
		nodes := startMockGateways(t, 2)
		nodes[0].setScript(func(command []string) string {
			if slices.Contains(command, "INCARNATION") {
				return "-ERR unknown subcommand 'INCARNATION'\r\n"
			} else if command[0] == "GET" {
				return encodeBulk("stale")
			}
			return replyAsLeader
		})
		opened := entry.openOnMocks(t, mockIncarnation, nodes...)
		for range 3 {
			requireRead(t, opened)
		}
	})
}

func TestHandshakeMayTakeLongerThanTheFirstAttempt(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, entry library) {
		node := startMockGateways(t, 1)[0]
		node.setScript(func(command []string) string {
			if command[0] == "HELLO" || slices.Contains(command, "INCARNATION") {
				time.Sleep(600 * time.Millisecond)
			}
			return replyAsLeader
		})
		requireRead(t, entry.openOnMocks(t, mockIncarnation, node))
	})
}
