package routing

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	// The leader gets the reads back after this many consecutive timely probes. The number doubles
	// whenever it is overdue again within relapseWindow.
	minRecoveryCount, maxRecoveryCount = 2, 128
	relapseWindow                      = time.Second
	// For overloadWindow after reads have left a slow replica, they wait for a slow leader until ReadTimeout, unless a replica is idle.
	overloadWindow = 10 * time.Second
	// slowProbePeriod is the number of checks between probes once each replica has had two.
	slowProbePeriod = 5
	// idleLatencyDivisor gives, from the check interval, the longest probe of a replica that has spare capacity.
	idleLatencyDivisor = 2
	// The budgets of probes. A replica needs a majority to answer one, and a leader only its lease.
	replicaBurstCount, maxReplicaProbeDelay = 2, 2 * time.Second
	leaderBurstCount, maxLeaderProbeDelay   = 4, 250 * time.Millisecond
)

// readFallback sends a shard's reads to one replica while the leader is overdue. On a connection that
// has sent READONLY, a replica answers linearizably by querying a majority, so a false suspicion costs only time.
type readFallback[P any] struct {
	router      *Router[P]
	detector    overdueDetector
	timer       Timer
	isScheduled bool
	checkTime   time.Duration // at which the scheduled check is due
	resultCount int           // reads.resultCount at the last check
	resultTime  time.Duration // of the last check that found new results

	candidates map[string]*Connection[P] // READONLY connections by address, including reads.replica
	// probeCount and overdueCount count the probes and the checks since the current node became overdue.
	probeCount, overdueCount int
	isAwaitingReplica        bool // no replica has answered since then

	replicaBudget, leaderBudget attemptBudget

	hasLeaderAnswered          bool // its last probe, since the reads left it
	overloadEndTime            time.Duration
	timelyCount, recoveryCount int
	relapseEndTime             time.Duration
}

func (f *readFallback[P]) initialize(router *Router[P]) {
	f.router, f.candidates, f.detector = router, map[string]*Connection[P]{}, newOverdueDetector()
	f.replicaBudget, f.leaderBudget = newAttemptBudget(replicaBurstCount, maxReplicaProbeDelay), newAttemptBudget(leaderBurstCount, maxLeaderProbeDelay)
	f.timer = router.host.NewTimer(f.checkReads)
}

func (f *readFallback[P]) scheduleCheck() {
	if !f.isScheduled {
		f.isScheduled, f.checkTime = true, f.router.host.ReadClock()+f.detector.interval
		f.timer.Reset(f.detector.interval)
	}
}

// receivesReads reports whether new reads go to c.
func (f *readFallback[P]) receivesReads(c *Connection[P]) bool {
	reads := &f.router.reads
	return c == reads.replica || reads.replica == nil && c.pipeline == reads && c.isActive
}

// checkReads runs once in each detector interval while the shard is being read.
func (f *readFallback[P]) checkReads() {
	r, reads, checkCount := f.router, &f.router.reads, 0
	if f.isScheduled = false; r.isClosed {
		return
	}
	now, deferredCount := r.host.ReadClock(), 0
	for _, c := range r.connections {
		if c.pipeline != reads {
			continue
		}
		if c.wait.recordCheck(c.countSent(), c.answeredCount); c.hasOverdueDeferral(now) {
			c.wait.checkCount = overdueCheckCount
		}
		if f.receivesReads(c) {
			checkCount, deferredCount = max(checkCount, c.wait.checkCount), deferredCount+c.deferred.CountRequests()
		}
	}
	newResultCount := reads.resultCount - f.resultCount
	if f.resultCount = reads.resultCount; newResultCount > 0 {
		f.resultTime = now
	}
	reads.hedges.budget += newResultCount
	// The first dial is no stall. Otherwise clients that start together would dial every replica.
	isStarting := reads.resultCount == 0 && !r.locator.IsSearching()
	f.detector.recordCheck(checkCount, reads.pendingCount > deferredCount && !isStarting, newResultCount > 0)
	// A late check shows that this process lacks CPU time, which delays both a request and its reply.
	f.detector.raiseInterval(2 * (now - f.checkTime))
	switch {
	case reads.replica != nil && f.hasLeaderAnswered && f.detector.isSlow():
		// Reads cost the shard several times as much on a replica, so they would prolong an overload there.
		f.replicaBudget.exhaustBalance(now)
		f.overloadEndTime = now + overloadWindow
		f.redirectReads(nil)
	case !f.detector.isOverdue():
		f.probeCount, f.overdueCount = 0, 0
	default:
		f.probeNextReplica()
	}
	if reads.replica != nil {
		f.probeLeader()
	}
	f.hedgeOverdueReads()
	if reads.pendingCount > 0 || newResultCount > 0 {
		f.scheduleCheck()
	}
}

// hedgeOverdueReads copies the reads that other nodes still hold to the node that now receives the reads.
func (f *readFallback[P]) hedgeOverdueReads() {
	r := f.router
	for _, c := range r.connections {
		if c.wait.checkCount >= overdueCheckCount && !f.receivesReads(c) {
			r.reads.hedgeRequests(c)
		}
	}
	r.reads.dispatchRequests()
}

// compareReplicas orders addresses by rendezvous hashing. All clients thus prefer the same replica, where
// their reads share queries, and the shards of a failed machine spread over the other machines.
func (f *readFallback[P]) compareReplicas(left, right string) int {
	leftHash, rightHash := sha256.Sum256([]byte(f.router.shard.ProbeKey+left)), sha256.Sum256([]byte(f.router.shard.ProbeKey+right))
	return bytes.Compare(leftHash[:], rightHash[:])
}

func (f *readFallback[P]) isOverloaded() bool { return f.router.host.ReadClock() < f.overloadEndTime }

// isOutage reports whether the reads have no node, or none has answered for so long that an overload is the lesser risk.
func (f *readFallback[P]) isOutage() bool {
	timeout := outageDelay
	if f.isOverloaded() {
		timeout = ReadTimeout
	}
	_, isLeaderUsable := f.router.locator.GetLeader()
	return !isLeaderUsable && f.router.reads.replica == nil || time.Duration(f.detector.stallCount)*f.detector.interval >= timeout
}

// probeNextReplica probes one more replica, unless so many probes are under way that one must reach a live node.
func (f *readFallback[P]) probeNextReplica() {
	r, probingCount := f.router, 0
	r.idleDuration = 0
	f.overdueCount++
	for _, c := range f.candidates {
		if c != r.reads.replica && c.isWaiting() && c.silence < ReadTimeout {
			probingCount++
		}
	}
	followers := r.locator.listFollowers()
	if probingCount >= r.locator.countSufficientProbes() || f.probeCount >= 2*len(followers) && f.overdueCount%slowProbePeriod != 0 {
		return
	}
	if !r.admitAttempt(&f.replicaBudget) && (!f.isOutage() || f.probeCount >= r.locator.countSufficientProbes()) {
		return
	}
	slices.SortFunc(followers, f.compareReplicas)
	for range followers {
		address := followers[f.probeCount%len(followers)]
		f.probeCount++
		if c := f.candidates[address]; c == nil || c != r.reads.replica && !c.isWaiting() {
			f.probeReplica(address)
			return
		}
	}
}

func (f *readFallback[P]) probeReplica(address string) {
	if f.candidates[address] == nil {
		f.candidates[address] = f.router.openConnection(address)
	}
	c := f.candidates[address]
	f.isAwaitingReplica = true
	c.runWhenOpen(func() {
		c.sendCommand(func(resp.Reply) {}, "READONLY") // the probe shows whether it took effect
		c.sendProbe(func(result probeResult) {
			if result.isLinearizable {
				f.handleReplicaAnswer(c, result.latency)
			}
		})
	})
}

// handleReplicaAnswer takes the first replica that answers, and later a preferred one that is timely.
func (f *readFallback[P]) handleReplicaAnswer(c *Connection[P], latency time.Duration) {
	if f.isAwaitingReplica {
		f.isAwaitingReplica = false
		f.detector.raiseInterval(latency)
	}
	current := f.router.reads.replica
	isPreferred := current != nil && latency < f.detector.interval && f.compareReplicas(c.address, current.address) < 0
	if !f.detector.isOverdue() && !isPreferred {
		return
	}
	// Reads cost a replica more than the leader, so a node that still answers is left only for an idle replica.
	// A lagging node answers in bursts, so it also counts if it has answered during a slow probe.
	isAnswering := f.detector.stallCount == 0 || latency >= SuspicionTimeout && f.router.host.ReadClock()-f.resultTime < latency
	if isAnswering && latency > f.detector.interval/idleLatencyDivisor && !isPreferred {
		return
	}
	if current == nil && f.isOverloaded() && latency > f.detector.minInterval/idleLatencyDivisor && !f.isOutage() {
		f.probeCount = 0 // This replica is alive, so an outage must probe it again.
		return
	}
	if current == nil {
		f.hasLeaderAnswered = false
		f.timelyCount, f.recoveryCount = 0, min(2*f.recoveryCount, maxRecoveryCount)
		if f.router.host.ReadClock() >= f.relapseEndTime {
			f.recoveryCount = minRecoveryCount
		}
	}
	c.pipeline = &f.router.reads
	f.redirectReads(c)
}

// findIdleLeader returns a read connection to the leader if that has answered all its reads and probes, or else nil.
func (f *readFallback[P]) findIdleLeader() (leader *Connection[P]) {
	r := f.router
	for _, c := range r.connections {
		if c.isActive && c.pipeline == &r.reads {
			if leader = c; c.isWaiting() {
				return nil
			}
		}
	}
	return leader
}

// probeLeader tests whether the leader is timely again.
func (f *readFallback[P]) probeLeader() {
	r, leader := f.router, f.findIdleLeader()
	if leader == nil || !r.admitAttempt(&f.leaderBudget) {
		return
	}
	leader.sendProbe(func(result probeResult) {
		f.hasLeaderAnswered = result.isLeader
		if f.timelyCount++; !result.isLeader || result.latency > f.detector.getOverdueLatency() {
			f.timelyCount = 0
		}
		if f.timelyCount >= f.recoveryCount && r.reads.replica != nil {
			f.relapseEndTime = r.host.ReadClock() + relapseWindow
			f.redirectReads(nil)
		}
	})
}

// redirectReads sends new reads to replica, or to the leader if replica is nil.
func (f *readFallback[P]) redirectReads(replica *Connection[P]) {
	if reads := &f.router.reads; reads.replica != replica {
		reads.replica, reads.isBackingOff = replica, false
	}
	f.detector.resetWait()
	f.hedgeOverdueReads()
}

// handleLoss looks for a replica at once, because a connection for the reads has failed.
func (f *readFallback[P]) handleLoss() {
	if f.isScheduled && !f.router.isClosed {
		f.resultCount = f.router.reads.resultCount
		f.detector.markOverdue()
		f.probeNextReplica()
	}
}

func (f *readFallback[P]) closeCandidates() {
	for _, c := range f.candidates {
		c.HandleClose(errUnused)
	}
}

// removeCandidate forgets c, a closed connection, if it led to a replica.
func (f *readFallback[P]) removeCandidate(c *Connection[P]) {
	if f.candidates[c.address] != c {
		return
	}
	delete(f.candidates, c.address)
	if reads := &f.router.reads; reads.replica == c {
		reads.replica = nil
		f.handleLoss()
	} else if f.detector.isOverdue() && f.probeCount < len(f.router.locator.listFollowers()) {
		f.handleLoss()
	}
}
