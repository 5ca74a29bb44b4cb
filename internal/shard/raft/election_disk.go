package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// A vote counts only once it is synced, so this file keeps a node with a stalled disk out of elections.

// canSyncVote is false while the disk is stalled. Such a node would collect votes and be unable to
// use them, and its pre-vote would let a candidate that cannot win disrupt every election.
func (e *election) canSyncVote() bool {
	return e.getWriteDuration() <= e.scaleCurrentTimeout(backoffDivisor)
}

// getDiskTestTime returns when this node writes an empty batch. A stall shows only in an outstanding
// write, so the node would otherwise discover it by blocking an election. The tests begin in the second
// half of a promise, and continue only while the node can be elected, which bounds their number. The second
// one is due after the first election, whose votes would otherwise wait for its sync.
func (e *election) getDiskTestTime() clock.Instant {
	if e.awaitsDiskTest && !e.isWriting {
		return e.now.Raw
	}
	if e.isWriting || e.host.IsLeader() {
		return clock.Never
	}
	interval := e.scaleCurrentTimeout(diskTestDivisor)
	testTime := max(e.promise.until.Add(-interval), e.writeStart.Add(interval+e.scaleCurrentTimeout(backoffDivisor)))
	if e.now.Raw < testTime {
		return testTime
	}
	hasSupport, isKnown := e.checkSupport()
	if expectsElection := e.isPromised() || hasSupport && isKnown; !expectsElection || e.getCampaignTime() == clock.Never {
		return clock.Never
	}
	return testTime
}

func (e *election) requestDiskTest()  { e.awaitsDiskTest = true }
func (e *election) completeDiskTest() { e.awaitsDiskTest = false }
