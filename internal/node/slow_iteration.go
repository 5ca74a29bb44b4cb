package node

import "time"

// A message that arrives during an iteration normally waits for the next one, and a follower's sync for a third. In a
// lagging loop, a write would so pass eight iterations. Such a loop therefore writes to its peers before it serves
// its clients, and serves the peers once more before the iteration ends. A write then passes two (journal/iterations-of-a-payment.md).

const (
	// slowIterationDuration is the least lag for which that is worth a second call of the process function.
	slowIterationDuration = 50 * time.Millisecond
	// An iteration waits for a sync for its lag / syncWaitDivisor, and at most maxSyncWait.
	syncWaitDivisor  = 16
	maxSyncWait      = 40 * time.Millisecond
	syncPollInterval = time.Millisecond
	// After two consecutive iterations of severeLag, the node uses no grant for grantSuspension.
	severeLag, grantSuspension = 200 * time.Millisecond, 2 * time.Second
)

type lagState struct{ previousLag, suspensionEnd time.Duration }

// suspendGrantsUnderLag takes each iteration. A node with so few of them syncs rarely, so its service saves nothing,
// and each timeout of a route or a grant would cost its writes further iterations.
func (n *node) suspendGrantsUnderLag(endTime, lag time.Duration) {
	state := &n.lagState
	if min(lag, state.previousLag) >= severeLag {
		state.suspensionEnd = endTime + grantSuspension
	}
	if state.previousLag = lag; n.sharedLog != nil {
		n.sharedLog.IsLagging = endTime < state.suspensionEnd
	}
}

// processReplica precedes the clients' work of an iteration.
func (n *node) processReplica() time.Duration {
	if n.loop.GetStallDuration() < slowIterationDuration {
		return n.replica.Process()
	}
	// A wait that a pause has interrupted returns no events. The leader's late heartbeat would request a long promise
	// before it has read the reports for which it hands over (journal/bugs/pausing-leader-lengthens-promise.md).
	n.loop.PollPeers()
	n.replica.FlushBatch()
	defer n.loop.FlushPeers()
	return n.replica.Process()
}

// finishSlowIteration follows the process function, and returns the longest permitted sleep.
func (n *node) finishSlowIteration(sleep time.Duration) time.Duration {
	lag := n.loop.GetStallDuration()
	if lag < slowIterationDuration {
		return sleep
	}
	if previousLag := n.lagState.previousLag; min(previousLag, lag-previousLag) >= slowIterationDuration {
		n.replica.RecordStall(lag) // A single slow iteration is common on a busy host, and must not keep a slow leader.
	}
	for deadline := time.Now().Add(min(lag/syncWaitDivisor, maxSyncWait)); n.fatalErr == nil; time.Sleep(syncPollInterval) {
		n.executor.PollWrites()
		n.loop.PollPeers()
		n.loop.RunTasks()
		sleep = min(sleep, n.processIteration())
		n.loop.FlushPeers()
		if !n.replica.IsWritingEntries() || time.Now().After(deadline) {
			break
		}
	}
	return sleep
}
