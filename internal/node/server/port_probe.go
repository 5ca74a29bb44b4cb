package server

import (
	"errors"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// A node that hears no majority redirects its clients, because the other voters may work behind a partition. Meanwhile
// it connects to their client ports: unlike silence, a refused connection shows that a redirect there would fail.

// portProbeInterval is also the timeout of a probe.
const portProbeInterval = 500 * time.Millisecond

type portProbe struct {
	startTime time.Time
	// isRefused holds the last result for each voter since this node lost its majority.
	isRefused map[raft.NodeID]bool
}

// probeClientPorts updates Group.IsMajorityDown. It needs no timer, because such a node keeps sending to its peers.
func (s *Server) probeClientPorts() {
	if !s.lacksMajority || s.options.Loop == nil {
		s.portProbe.isRefused, s.sessions.IsMajorityDown = nil, false
		return
	}
	if s.portProbe.isRefused == nil {
		s.portProbe.isRefused = map[raft.NodeID]bool{}
	}
	voters, refusedCount := s.directory.shards[s.self.shard], 0
	isDue := time.Since(s.portProbe.startTime) >= portProbeInterval
	if isDue {
		s.portProbe.startTime = time.Now()
	}
	for _, voter := range voters {
		if isDue && voter != s.self {
			s.probeClientPort(voter, s.portProbe.isRefused)
		}
		if s.portProbe.isRefused[voter.id] {
			refusedCount++
		}
	}
	s.sessions.IsMajorityDown = 2*refusedCount >= len(voters)
}

func (s *Server) probeClientPort(voter *endpoint, isRefused map[raft.NodeID]bool) {
	node, _ := s.directory.cluster.FindNode(voter.id)
	s.options.Loop.Dial(node.GetClientAddress(), portProbeInterval, eventloop.PriorityPeer, func(conn *eventloop.Conn, err error) eventloop.Handler {
		if isRefused[voter.id] = errors.Is(err, syscall.ECONNREFUSED); err == nil {
			conn.Close()
		}
		return nil
	})
}
