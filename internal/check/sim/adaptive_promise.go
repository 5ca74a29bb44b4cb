package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// FirstAdaptiveSeed is the lowest seed whose shard has a min_election_timeout, as in the fast profile.
const FirstAdaptiveSeed = 1_000_000_000_000

const (
	pathWindowCovered Path = "client/window-within-promises"
	pathWindowRefused Path = "client/window-exceeds-promises"
)

// adaptiveFaults join the other faults from FirstAdaptiveSeed on.
var adaptiveFaults = []fault{
	{"longest-short-lease", 3, (*faultGenerator).stretchShortLease},
	{"cut-as-promise-shrinks", 4, (*faultGenerator).cutAsPromiseShrinks},
	{"replayed-short-appends", 4, (*faultGenerator).replayShortAppends},
}

// enableAdaptivePromise gives the settings the proportions of the fast profile, with fewer heartbeats.
func (s *settings) enableAdaptivePromise() {
	s.Timing.MinElectionTimeout = s.Timing.ElectionTimeout / 10
	s.Timing.HeartbeatInterval = s.Timing.MinElectionTimeout / 13
}

func (c *cluster) countWindow(p *process, window time.Duration) {
	if p.replica.IsWindowCovered(window) {
		c.countPath(pathWindowCovered)
	} else {
		c.countPath(pathWindowRefused)
	}
}

// computeToleratedFreeze returns the part of max_clock_pause that the lease of n tolerates.
func (n *node) computeToleratedFreeze() time.Duration {
	return scaleDuration(n.timing.MaxClockPause, float64(n.process.replica.GetLeasePromise())/float64(n.timing.ElectionTimeout))
}

// hasShortLeaseFrozen reports whether a freeze within max_clock_pause may have prolonged the lease of n
// beyond its short promises. Such a lease covers only reads that their client times.
func (n *node) hasShortLeaseFrozen() bool {
	return n.process.replica.GetLeasePromise() < n.timing.ElectionTimeout && n.clock.measureFrozenTime(n.timing.ElectionTimeout) > n.computeToleratedFreeze()
}

// stretchShortLease is stretchLease with the longest freeze that the present lease tolerates.
func (i *faultGenerator) stretchShortLease(_ *node, _ time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	for _, n := range i.nodes {
		n.setClockRate(1 + i.settings.Timing.MaxClockDrift)
	}
	leader.setClockRate(1 - i.settings.Timing.MaxClockDrift)
	i.partitionSide([]*node{leader}, i.scaleTimeout(0.5))
	i.freezeClock(leader, leader.computeToleratedFreeze())
	i.readFromFormerLeader(leader)
	return true
}

// lengthenPromise delays the links of leader until it requests long promises, while a client times its lease. It
// reports whether that node still leads.
func (i *faultGenerator) lengthenPromise(leader *node) bool {
	// A single step to the second delay would cost the leader its quorum.
	for _, delay := range []time.Duration{i.scaleTimeout(0.02), i.scaleTimeout(0.055)} {
		leader.slowDownFor(slowdown{linkDelay: delay}, 7*delay)
		for range 7 {
			i.sendTimedRead(leader, 0)
			i.runFor(delay)
		}
	}
	return leader.isLeader()
}

// readFromFormerLeader sends timed and other reads to former, and writes to its successor.
func (i *faultGenerator) readFromFormerLeader(former *node) {
	for range 15 {
		i.sendTimedRead(former, 0)
		i.sendRead(&read{node: former})
		if successor := i.findLeader(); successor != nil && successor != former {
			i.sendWrite(&writeAttempt{node: successor, write: i.registerWrite(i.drawCommand())})
		}
		i.runFor(i.scaleTimeout(0.02))
	}
}

// observeAppends passes the appends of leader to observe while run runs.
func (c *cluster) observeAppends(leader *node, observe func(message *raft.Message, encoded []byte), run func()) {
	previous := c.interceptMessage
	c.interceptMessage = func(message *raft.Message, encoded []byte) bool {
		if message.Type == raft.MessageAppend && message.From == leader.id {
			observe(message, encoded)
		}
		return previous != nil && previous(message, encoded)
	}
	run()
	c.interceptMessage = previous
}

// cutAsPromiseShrinks cuts the leader off directly behind the first appends that shorten long promises, so that
// their acknowledgements are lost. The leader then pauses or freezes, while a client holds a long window.
func (i *faultGenerator) cutAsPromiseShrinks(_ *node, _ time.Duration) bool {
	leader := i.findLeader()
	if leader == nil || !i.lengthenPromise(leader) {
		return false
	}
	isShort := false
	i.observeAppends(leader, func(message *raft.Message, _ []byte) {
		isShort = message.Append.RequestedPromise < message.Append.MaxPromise/4
	}, func() {
		i.runUntil(i.scaleTimeout(0.7), func() bool { return isShort })
	})
	i.partitionSide([]*node{leader}, i.scaleTimeout(0.5))
	if i.random.drawBool(0.5) || !i.freezeClock(leader, never) {
		leader.pauseFor(i.scaleTimeout(0.25))
	}
	i.readFromFormerLeader(leader)
	return true
}

// replayShortAppends cuts off a leader that holds long promises. Its followers may restart, and
// then receive appends from the time when it requested short ones.
func (i *faultGenerator) replayShortAppends(_ *node, _ time.Duration) bool {
	leader, heartbeats := i.findLeader(), map[raft.NodeID][]byte{}
	if leader == nil {
		return false
	}
	i.observeAppends(leader, func(message *raft.Message, encoded []byte) { heartbeats[message.To] = encoded }, func() {
		i.runFor(2 * i.settings.Timing.HeartbeatInterval)
	})
	if !i.lengthenPromise(leader) {
		return false
	}
	i.partitionSide([]*node{leader}, i.scaleTimeout(0.5))
	i.freezeClock(leader, drawElement(i.random, 0, never))
	// The appends in flight arrive first.
	i.runFor(i.scaleTimeout(0.07))
	restartsFollowers := i.random.drawBool(0.5)
	for _, n := range i.nodes {
		if encoded := heartbeats[n.id]; encoded != nil {
			if restartsFollowers {
				n.endProcess(exitKill, 0)
			}
			i.pushEvent(&event{input: input{message: encoded}, receiver: n, time: i.now + i.scaleTimeout(0.03)})
		}
	}
	i.readFromFormerLeader(leader)
	return true
}
