package server

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxIsolationTime is how long an isolated node serves its slot map, which no hints update any more. A lagging
// event loop can cause shorter isolations on all nodes at once.
const maxIsolationTime = time.Second

// isolationTimer holds the time since which the route has been isolated, if it is.
type isolationTimer struct {
	isIsolated bool
	startTime  clock.Instant
}

func (s *NodeServer) recordIsolation(route replica.Route) {
	if route.IsIsolated != s.isolation.isIsolated {
		s.isolation = isolationTimer{isIsolated: route.IsIsolated, startTime: sessionHost{s}.Now()}
	}
}

// isSlotMapOutdated reports whether clients should ask another node for the slot map.
func (s *NodeServer) isSlotMapOutdated() bool {
	route := s.replica.GetRoute()
	return route.IsCutOff || s.hasGuessed && s.findOtherLeader(route) == nil ||
		s.isolation.isIsolated && sessionHost{s}.Now().Sub(s.isolation.startTime) >= maxIsolationTime
}
