package chaos

import (
	"context"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// probeKind is the way in which a prober reaches its node.
type probeKind int

const (
	probeDirect probeKind = iota
	// probeReadOnly begins each connection with READONLY, after which followers answer too.
	probeReadOnly
	// probeThroughEndpoint reads from the shared memory of a leader.
	probeThroughEndpoint
)

func (s *session) listProbeKinds(node topology.Node) []probeKind {
	if s.cluster.HasEndpoint(node.Machine) {
		return []probeKind{probeDirect, probeReadOnly, probeThroughEndpoint}
	}
	return []probeKind{probeDirect, probeReadOnly}
}

func (p *prober) getAddress() string {
	if machine, _ := p.session.cluster.FindMachine(p.node.Machine); p.kind == probeThroughEndpoint {
		return machine.GetEndpointAddress()
	}
	return p.node.GetClientAddress()
}

func getEndpoint(node topology.Node) service.Instance {
	return service.Instance{Machine: node.Machine, Kind: service.Endpoint}
}

func healEndpoint(_ context.Context, cluster *localCluster, node topology.Node) error {
	return cluster.Faults.HealService(getEndpoint(node))
}

func pauseEndpoint() faultKind {
	return faultKind{description: "its endpoint paused", end: healEndpoint, begin: func(_ context.Context, cluster *localCluster, node topology.Node) error {
		return cluster.Faults.PauseService(getEndpoint(node))
	}}
}

func killEndpoint() faultKind {
	return faultKind{description: "its endpoint killed", end: healEndpoint, begin: func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		return cluster.Faults.KillAndHoldService(ctx, getEndpoint(node))
	}}
}

// disturbEndpoint applies kind twice to the endpoint of a leader. The second time, that leader crashes and is replaced meanwhile.
func disturbEndpoint(kind faultKind) func(*script) {
	return func(s *script) {
		s.shard = pickRandom(s.random, s.targetNodes).Shard
		if s.findRoles(); !s.cluster.HasEndpoint(s.leader.Machine) {
			s.holdFault(0, killProcess(), s.leader)
			return
		}
		s.waitForEndpointRead()
		s.holdFault(0.3, kind, s.leader)
		s.waitForEndpointRead()
		s.expectNoElection()
		current := s.beginFault(kind, s.leader)
		s.holdFault(0.2, killProcess(), s.leader)
		s.endFault(current)
		s.findRoles()
		s.waitForEndpointRead()
	}
}

func (s *script) waitForEndpointRead() {
	start := s.readClock()
	s.retryStep("wait for an answer through the leader's endpoint", func(context.Context) error {
		if !s.workload.hasAnswered(s.leader, probeThroughEndpoint, start) {
			return fmt.Errorf("the endpoint of node %d has answered no probe since %.3f s", s.leader.ID, start.Seconds())
		}
		return nil
	})
}
