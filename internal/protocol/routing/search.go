package routing

import (
	"slices"
	"time"
)

// maxRelaxedProbeDelay bounds the time between probes while a replica answers the reads. Only writes
// then wait for the search, and the probes of many clients would delay that replica.
const maxRelaxedProbeDelay = 100 * time.Millisecond

// The budget of a search. A leader that is only suspected may be overloaded, which probes would prolong.
const (
	// readSearchDelay precedes such a search if only reads are pending, which replicas answer.
	readSearchDelay = 2 * time.Second

	suspectedBurstCount, maxSuspectedProbeDelay = 2, 2 * time.Second
	failedBurstCount, maxFailedProbeDelay       = 8, 200 * time.Millisecond
)

// leaderSearch sends the probes that the Locator asks for, and moves the pipelines to the leader that they find.
type leaderSearch[P any] struct {
	router *Router[P]
	probes map[string]*Connection[P] // by address
	// slowProbes holds the oldest timed-out probe of each address. It stays open beside the newer ones,
	// which all time out if the node is slow.
	slowProbes                    map[string]*Connection[P]
	timer                         Timer
	suspectedBudget, failedBudget attemptBudget
	isScheduled                   bool
	duration                      time.Duration // in monitor intervals
	followerProbeCount            int           // within duration
}

func (s *leaderSearch[P]) initialize(router *Router[P]) {
	s.router, s.probes, s.slowProbes = router, map[string]*Connection[P]{}, map[string]*Connection[P]{}
	s.suspectedBudget, s.failedBudget = newAttemptBudget(suspectedBurstCount, maxSuspectedProbeDelay), newAttemptBudget(failedBurstCount, maxFailedProbeDelay)
	s.timer = router.host.NewTimer(s.continueSearch)
}

// isNeeded is false for an idle shard, which sends no probes.
func (s *leaderSearch[P]) isNeeded() bool {
	r := s.router
	isInUse := r.isEager || r.fallback.isScheduled || r.scans.pendingCount+r.writes.pendingCount > 0
	return isInUse && r.locator.IsSearching() && !r.isClosed
}

// checkSearch runs every MonitorInterval.
func (s *leaderSearch[P]) checkSearch() {
	if s.isNeeded() {
		s.duration += MonitorInterval
		s.startSearch()
	} else if !s.router.locator.IsSearching() {
		s.duration, s.followerProbeCount = 0, 0 // The probes stay open, because a slow leader is soon suspected again.
	}
}

func (s *leaderSearch[P]) reportFailure(address, redirect string, cause error) {
	s.router.locator.ReportFailure(address, redirect)
	s.router.host.RecordLeaderChange(cause)
	s.continueSearch()
}

func (s *leaderSearch[P]) startSearch() {
	if !s.isScheduled {
		s.continueSearch()
	}
}

// continueSearch sends the probe that is due, if any, and schedules its own next call.
func (s *leaderSearch[P]) continueSearch() {
	if s.isScheduled = s.isNeeded(); !s.isScheduled {
		return
	}
	address, delay := s.beginProbe()
	if s.router.reads.replica != nil && s.router.reads.refusalCount == 0 {
		delay = max(delay, min(s.duration/10, maxRelaxedProbeDelay))
	}
	s.timer.Reset(delay)
	s.router.idleDuration = 0
	if address == "" {
		return
	}
	if s.probes[address] == nil {
		s.probes[address] = s.router.openConnection(address)
	}
	c := s.probes[address]
	c.waitForLeader(func(result probeResult) { s.endProbe(c, result) })
}

func (s *leaderSearch[P]) isPostponed() bool {
	_, isUsable := s.router.locator.GetLeader()
	return isUsable && s.router.scans.pendingCount+s.router.writes.pendingCount == 0 && s.duration < readSearchDelay
}

// beginProbe is Locator.BeginProbe within the budget.
func (s *leaderSearch[P]) beginProbe() (address string, delay time.Duration) {
	r, now, budget := s.router, s.router.host.ReadClock(), &s.failedBudget
	leader, isUsable := r.locator.GetLeader()
	if s.isPostponed() {
		return "", MonitorInterval
	}
	if isUsable {
		budget = &s.suspectedBudget
	}
	waitingCount := 0
	for _, c := range s.probes {
		if c.address != leader && (c.isAwaitingLeader || !c.isOpen && !c.isTimedOut()) {
			waitingCount++
		}
	}
	budgetDelay := budget.computeDelay(now, r.countResults())
	if s.duration >= outageDelay-SuspicionTimeout && s.followerProbeCount < r.locator.countSufficientProbes() {
		budgetDelay = 0
	}
	r.locator.limitProbes(now+budgetDelay, waitingCount)
	if address, delay = r.locator.BeginProbe(now); address != "" {
		if budget.recordAttempt(now); address != leader {
			s.followerProbeCount++
		}
	}
	return address, delay
}

// handleTimeout lets the node of c, a timed-out connection, be probed again if c carries writes or a probe.
func (s *leaderSearch[P]) handleTimeout(c *Connection[P]) {
	switch {
	case c.isActive && c.isOpen && c.pipeline == &s.router.writes && c.silence < c.pipeline.replyTimeout+MonitorInterval:
		s.router.locator.probeLeaderNext()
	case s.probes[c.address] != c:
	case s.slowProbes[c.address] == nil:
		s.removeProbe(c)
		s.slowProbes[c.address] = c
	default:
		c.closeAfterSilence()
	}
}

func (s *leaderSearch[P]) endProbe(c *Connection[P], result probeResult) {
	if s.slowProbes[c.address] == c {
		if newer := s.probes[c.address]; newer != nil {
			newer.HandleClose(errUnused)
		}
		delete(s.slowProbes, c.address)
		s.probes[c.address] = c
	}
	previous, wasUsable := s.router.locator.GetLeader()
	if s.router.locator.EndProbe(c.address, result.isLeader, result.redirect) {
		if s.adoptLeader(c); !wasUsable || c.address != previous {
			s.closeProbes()
			s.router.host.RecordLeaderChange(nil)
		}
	}
	s.continueSearch()
}

// adoptLeader gives the reads the connection of the probe that the leader has answered, which saves
// them a dial and any TLS handshake.
func (s *leaderSearch[P]) adoptLeader(probe *Connection[P]) {
	r := s.router
	for _, c := range slices.Backward(r.connections) { // a connection may remove itself
		if c.isActive && c.address != probe.address {
			c.retireConnection()
		} else if c.isActive && c.isTimedOut() {
			c.pipeline.replyTimeout = min(2*c.pipeline.replyTimeout, max(c.pipeline.RetryTimeout, c.pipeline.minReplyTimeout))
			c.pipeline.deactivateConnection(c)
			c.closeAfterSilence()
		}
	}
	if r.reads.activeCount < r.reads.ConnectionCount {
		delete(s.probes, probe.address)
		r.reads.activateConnection(probe)
	}
	r.fallback.redirectReads(nil)
	for _, p := range r.getPipelines() {
		p.dispatchRequests()
	}
	s.duration, s.followerProbeCount = 0, 0
}

func (s *leaderSearch[P]) closeProbes() {
	s.duration, s.followerProbeCount = 0, 0
	for _, c := range s.probes {
		c.HandleClose(errUnused)
	}
	for _, c := range s.slowProbes {
		c.HandleClose(errUnused)
	}
}

// removeProbe forgets c, a closed connection, if it carried probes.
func (s *leaderSearch[P]) removeProbe(c *Connection[P]) {
	if s.slowProbes[c.address] == c {
		delete(s.slowProbes, c.address)
	}
	if s.probes[c.address] == c {
		delete(s.probes, c.address)
		s.router.locator.EndProbe(c.address, false, "")
	}
}
