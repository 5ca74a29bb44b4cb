package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// outageDelayDivisor gives, from the election timeout, the time after its start at which a node
	// that has heard no leader assumes that the whole cluster is starting.
	outageDelayDivisor = 20
	// moveDelay lets a new leader answer the waiting requests before its threads migrate.
	moveDelay = 20 * time.Millisecond
	// A node that answers maxHomeReadRate reads a second itself leaves its home CPU for homeReturnDelay.
	maxHomeReadRate = 20_000
	homeReturnDelay = time.Second
)

// placer moves the process between the leaders' CPUs and the followers'. While the whole cluster
// is starting there are no reads to protect, so the node loads its data on all of them
// (journal/cpu-placement.md). A home CPU from the supervisor takes precedence.
type placer struct {
	node                               *node
	loadCPUs, leaderCPUs, followerCPUs unix.CPUSet
	// roleCPUs points to one of the three sets.
	roleCPUs    *unix.CPUSet
	homeCPU     int
	busyTime    time.Time
	currentCPUs unix.CPUSet
	moveTimer   *eventloop.Timer
}

func (n *node) startPlacer() error {
	if !n.options.PlacesByRole && n.hostCounters == nil {
		return nil
	}
	p := &placer{node: n, homeCPU: affinity.NoCPU}
	allowedCPUs, err := affinity.GetAllowed()
	if err != nil {
		return err
	}
	p.leaderCPUs, p.followerCPUs = affinity.SplitByRole(allowedCPUs)
	p.currentCPUs, p.roleCPUs, p.moveTimer = p.followerCPUs, &p.followerCPUs, n.loop.NewTimer(p.moveProcess)
	if n.placer = p; !n.options.PlacesByRole {
		p.leaderCPUs, p.followerCPUs, p.currentCPUs = allowedCPUs, allowedCPUs, allowedCPUs
		return nil
	}
	if n.hostCounters != nil {
		n.coalescer = &coalescer{hostLoad: &n.hostCounters.RequestLoad, cpuCount: allowedCPUs.Count(), countRunnableThreads: countRunnableThreads}
	}
	p.loadCPUs = allowedCPUs
	if n.options.LoadsOnAllCPUs {
		if p.loadCPUs, err = affinity.GetOnline(); err != nil {
			return err
		}
	}
	n.loop.NewTimer(func() {
		if !n.network.hasHeardLeader && !n.replica.IsLoaded() {
			p.scheduleMove(&p.loadCPUs)
		}
	}).Reset(n.options.Cluster.Timing.ElectionTimeout / outageDelayDivisor)
	return affinity.ConfineProcess(&p.currentCPUs)
}

// updatePlacement follows a change of the route. A node stays where it is during a handover or an
// election, which a migration would delay.
func (p *placer) updatePlacement() {
	switch route := p.node.replica.GetRoute(); {
	case route.Leader == p.node.self.ID || route.Substitute == p.node.self.ID:
		p.scheduleMove(&p.leaderCPUs)
	case route.Leader != raft.None || route.IsCutOff:
		p.scheduleMove(&p.followerCPUs)
	}
}

func (p *placer) scheduleMove(cpus *unix.CPUSet) {
	if cpus != p.roleCPUs {
		p.roleCPUs = cpus
		p.moveTimer.Reset(moveDelay)
	}
}

// followHomeCPU runs in each iteration. A node that loads or recovers would take the CPU from its leader.
func (p *placer) followHomeCPU(now time.Time) {
	if p.node.pressure.GetReadRate() > maxHomeReadRate {
		p.busyTime = now
	}
	homeCPU := p.node.hostCounters.GetHomeCPU(p.node.self.Shard)
	if homeCPU != affinity.NoCPU && (p.node.replica.IsCatchingUp() || now.Sub(p.busyTime) < homeReturnDelay) {
		homeCPU = affinity.NoCPU
	}
	if homeCPU != p.homeCPU {
		p.homeCPU = homeCPU
		p.moveTimer.Reset(0)
	}
}

func (p *placer) moveProcess() {
	cpus := *p.roleCPUs
	if p.homeCPU != affinity.NoCPU {
		cpus.Zero()
		cpus.Set(p.homeCPU)
	}
	if cpus == p.currentCPUs {
		return
	}
	p.currentCPUs = cpus
	if err := affinity.ConfineProcess(&p.currentCPUs); err != nil {
		p.node.logger.Warn("the node stays on its previous CPUs", "error", err)
	}
}
