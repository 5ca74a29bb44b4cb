package session

import (
	"testing"
	"time"
)

func (h *harness) IsWindowCovered(window time.Duration) bool { return window <= time.Second }

func TestOnlyQuorumRepliesToTimedReadsAreMarked(t *testing.T) {
	h := newHarness(t)
	h.session.SetLeaseWindow(time.Second)
	h.sendUnorderedReads("b", "a", "b")
	h.completeOldestWait(nil)
	h.expectReplies("+a", "-DEFERRED", "-RESUMED 1", "+b")

	h.session.SetLeaseWindow(2 * time.Second)
	h.sendUnorderedReads("", "c", "d")
	h.session.SetLeaseReads(false)
	h.session.SetLeaseWindow(0)
	h.completeOldestWait(nil)
	h.expectReplies("-QUORUM BEGIN", "+c", "+d", "-QUORUM END")

	h.sendUnorderedReads("", "e")
	h.completeOldestWait(nil)
	h.expectReplies("+e")
}
