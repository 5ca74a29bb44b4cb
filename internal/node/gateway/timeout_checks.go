package gateway

// Checking the routers of 64 shards takes longer than two ticks, so a paced worker spreads that over checkIterationCount iterations.
const checkIterationCount = 32

// timeoutChecks is the progress of a worker through the checks of one routing.MonitorInterval.
type timeoutChecks struct {
	isChecking bool
	// The first uncheckedShardCount shards await their check.
	uncheckedShardCount int
}

// beginTimeoutChecks runs every routing.MonitorInterval.
func (w *worker) beginTimeoutChecks() {
	w.backend.readClock()
	w.checkShards(w.uncheckedShardCount)
	w.timeoutChecks = timeoutChecks{true, len(w.backend.shards)}
}

// continueTimeoutChecks runs in each iteration.
func (w *worker) continueTimeoutChecks() {
	if w.pacer.isOn && !w.loop.IsLagging() {
		w.checkShards(len(w.backend.shards)/checkIterationCount + 1)
	} else {
		w.checkShards(w.uncheckedShardCount)
	}
}

func (w *worker) checkShards(maxCount int) {
	b := w.backend
	w.uncheckedShardCount = min(w.uncheckedShardCount, len(b.shards))
	for range min(maxCount, w.uncheckedShardCount) {
		w.uncheckedShardCount--
		for _, router := range b.shards[w.uncheckedShardCount].listRouters() {
			if router.CheckTimeouts(); router.NeedsSlotMap() {
				b.tracker.RequestRefresh() // The shard may have new members.
			}
		}
	}
	if w.isChecking && w.uncheckedShardCount == 0 {
		w.isChecking = false
		b.checkTimeouts()
	}
}
