package routing

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// leaderSearch sends the probes that the Locator asks for, and moves the pipelines to the leader that they find.
type leaderSearch[P any] struct {
	router      *Router[P]
	probeKey    string
	probes      map[string]*Connection[P] // by address
	timer       Timer
	isScheduled bool
	duration    time.Duration // in monitor intervals
}

func (s *leaderSearch[P]) initialize(router *Router[P], probeKey string) {
	s.router, s.probeKey, s.probes = router, probeKey, map[string]*Connection[P]{}
	s.timer = router.host.NewTimer(s.continueSearch)
}

// isNeeded is false for an idle shard, which sends no probes.
func (s *leaderSearch[P]) isNeeded() bool {
	r := s.router
	return r.locator.IsSearching() && !r.isClosed && (r.isEager || r.reads.pendingCount+r.writes.pendingCount > 0)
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
	address, delay := s.router.locator.BeginProbe(s.router.host.ReadClock())
	s.timer.Reset(delay)
	if address == "" {
		return
	}
	if s.probes[address] == nil {
		s.probes[address] = s.router.openConnection(address)
	}
	c := s.probes[address]
	c.runWhenOpen(func() {
		c.sendCommand(func(reply resp.Reply) {
			redirect, _ := ParseMoved(reply.Bytes, address)
			s.endProbe(c, reply.Kind == resp.KindInteger, redirect)
		}, "EXISTS", s.probeKey)
	})
}

func (s *leaderSearch[P]) endProbe(c *Connection[P], isLeader bool, redirect string) {
	if s.router.locator.EndProbe(c.address, isLeader, redirect) {
		s.adoptLeader(c)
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
		}
	}
	if r.reads.activeCount < r.reads.ConnectionCount {
		delete(s.probes, probe.address)
		r.reads.activateConnection(probe)
	}
	for _, p := range r.getPipelines() {
		p.dispatchRequests()
	}
	s.closeProbes()
	r.host.RecordLeaderChange(nil)
}

func (s *leaderSearch[P]) closeProbes() {
	for _, c := range s.probes {
		c.HandleClose(errUnused)
	}
}

// removeProbe forgets c, a closed connection, if it carried probes.
func (s *leaderSearch[P]) removeProbe(c *Connection[P]) {
	if s.probes[c.address] == c {
		delete(s.probes, c.address)
		s.router.locator.EndProbe(c.address, false, "")
	}
}
