package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	pathClientLeaseAccepted Path = "client/client-timed-lease-accepted"
	pathStaleLeaseDeclined  Path = "client/lease-of-deposed-leader-declined"
)

// timedConnection is a connection whose client times the lease.
type timedConnection struct {
	*connection
	timer clientlease.Timer
}

// isServingInBounds is isServing, unless an unbounded freeze may have prolonged the lease of n. Only the
// replies of such a node are checked.
func (n *node) isServingInBounds() bool {
	return n.isServing() && n.areFreezesInBounds()
}

func (n *node) areFreezesInBounds() bool {
	return (!n.cluster.settings.RequiresClientLease || len(n.clock.freezes) == 0) && (!n.timing.IsAdaptive() || !n.hasShortLeaseFrozen())
}

func (w *workload) scheduleTimedRead(span time.Duration) {
	if w.settings.RequiresClientLease || w.settings.Timing.IsAdaptive() {
		w.scheduleRequest(w.random.drawUniform(0, span), func() { w.sendTimedRead(w.pickServer(), 0) })
	}
}

// sendTimedRead reads from n with the slowest client clock that the fault model allows. The reply to
// a probe takes reportDelay.
func (w *workload) sendTimedRead(n *node, reportDelay time.Duration) {
	p := n.process
	if p == nil {
		return
	}
	if p.timedConnection == nil {
		p.timedConnection = &timedConnection{connection: p.openConnection()}
	}
	k := p.timedConnection
	probe, isProbeDue := k.timer.PrepareRead(scaleDuration(w.now, 1-raft.MaxClientClockDrift))
	if isProbeDue {
		w.writeTrace("%v %v", k, probe.ListArguments())
		n.postTask(func() {
			k.session.SetLeaseReads(probe.AcceptsLease)
			k.session.SetLeaseWindow(probe.Window)
			if probe.Window != 0 && n.isServing() {
				w.countWindow(p, probe.Window)
			}
			report := p.replica.ReportClientLease()
			w.scheduleTask(reportDelay, func() { k.timer.HandleReport(probe, report) })
		})
		if probe.AcceptsLease {
			w.countPath(pathClientLeaseAccepted)
		} else if n.isServing() && p.wonTerm < w.newestTerm {
			w.countPath(pathStaleLeaseDeclined)
		}
	}
	r := &read{startVersion: w.observedVersion, beginsWhenSent: true}
	n.postTask(func() { k.receiveRequests(r) })
}

// freezeBeyondPromises cuts the leader off while a client holds a lease on it, and stops its clocks
// unobservably until a successor has acknowledged writes. The client keeps reading from it.
func (i *faultGenerator) freezeBeyondPromises(_ *node, duration time.Duration) bool {
	leader := i.findLeader()
	if leader == nil || !i.settings.RequiresClientLease {
		return false
	}
	for _, n := range i.nodes {
		n.setClockRate(1 + i.settings.Timing.MaxClockDrift)
	}
	for range 2 + i.random.IntN(3) {
		i.runFor(i.random.drawUniform(0, 2*i.settings.Timing.HeartbeatInterval))
		i.sendTimedRead(leader, drawElement(i.random, 0, 0, duration))
	}
	i.runFor(i.settings.LinkLatency)
	i.partitionSide([]*node{leader}, i.scaleTimeout(1.6))
	i.freezeClock(leader, never)
	i.runFor(i.scaleTimeout(0.8))
	for range 25 {
		i.sendTimedRead(leader, 0)
		if successor := i.findLeader(); successor != nil && successor != leader {
			i.sendWrite(&writeAttempt{node: successor, write: i.registerWrite(i.drawCommand())})
		}
		i.runFor(i.scaleTimeout(0.02))
	}
	return true
}
