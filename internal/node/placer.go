package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// outageDelayDivisor gives, from the election timeout, the interval at which a loading node checks
	// whether its shard has a leader.
	outageDelayDivisor = 20
	// moveDelay lets a new leader answer the waiting requests before its threads migrate.
	moveDelay = 20 * time.Millisecond
)

// placer moves the process between the leaders' CPUs and the followers'. It loads its data on all of them
// if its shard, which may be waiting for it, or its host has no leader (journal/cpu-placement.md).
type placer struct {
	node                               *node
	loadCPUs, leaderCPUs, followerCPUs unix.CPUSet
	// currentCPUs and nextCPUs each point to one of the three sets.
	currentCPUs, nextCPUs *unix.CPUSet
	moveTimer, loadTimer  *eventloop.Timer
}

func (n *node) startPlacer() error {
	if !n.options.PlacesByRole {
		return nil
	}
	p := &placer{node: n}
	allowedCPUs, err := affinity.GetAllowed()
	if err != nil {
		return err
	}
	p.leaderCPUs, p.followerCPUs = affinity.SplitByRole(allowedCPUs)
	p.currentCPUs, p.nextCPUs, p.moveTimer = &p.followerCPUs, &p.followerCPUs, n.loop.NewTimer(p.moveProcess)
	n.placer = p
	if n.hostCounters != nil {
		n.startCoalescer(allowedCPUs.Count())
	}
	p.loadCPUs = allowedCPUs
	if n.options.LoadsOnAllCPUs {
		if p.loadCPUs, err = affinity.GetOnline(); err != nil {
			return err
		}
	}
	p.loadTimer = n.loop.NewTimer(p.updateLoadPlacement)
	p.scheduleLoadCheck()
	return affinity.ConfineProcess(p.currentCPUs)
}

func (p *placer) scheduleLoadCheck() {
	p.loadTimer.Reset(p.node.options.Cluster.Timing.ElectionTimeout / outageDelayDivisor)
}

// updateLoadPlacement repeats until the load ends, because the leader can fail or lose its majority during it.
func (p *placer) updateLoadPlacement() {
	switch replica := p.node.replica; {
	case replica.IsLoaded():
	case !p.node.canRestoreOnAllCPUs():
		p.scheduleLoadCheck()
	default:
		p.nextCPUs = &p.loadCPUs
		p.moveProcess()
	}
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
	if cpus != p.nextCPUs {
		p.nextCPUs = cpus
		p.moveTimer.Reset(moveDelay)
	}
}

func (p *placer) moveProcess() {
	if p.nextCPUs == p.currentCPUs {
		return
	}
	p.currentCPUs = p.nextCPUs
	if err := affinity.ConfineProcess(p.currentCPUs); err != nil {
		p.node.logger.Warn("the node stays on its previous CPUs", "error", err)
	}
}
