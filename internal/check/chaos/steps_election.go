package chaos

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// This file holds the scenarios that test P5 while a whole majority lags.

func lagAllNodes(s *script) {
	s.beginFault(lagLoop(reportedLoopLag), s.cluster.GetShardNodes(s.shard)...)
	s.sleepFor(max(s.scaleTimeout(1.5), 12*reportedLoopLag))
	s.expectNoElection()
}

// restartBesideNewerLog restarts the only majority, one node of which reaches the old leader. That
// leader has the newest log and cannot be elected, so the restart check must not wait for it.
func restartBesideNewerLog(s *script) {
	quorum := len(s.cluster.GetShardNodes(s.shard))/2 + 1
	majority, absent := s.followers[:min(quorum, len(s.followers))], s.followers[min(quorum, len(s.followers)):]
	s.beginFault(isolateNodes(), absent...)
	s.beginFault(cutLinks(faultapi.DirectionBoth, majority[1:]...), s.leader)
	isolation := s.beginFault(markOutage(cutLinks(faultapi.DirectionBoth, majority[0])), s.leader)
	s.sleepTimeouts(0.1)
	s.beginFault(lagLoop(s.scaleTimeout(0.03)), majority...)
	s.holdFault(0, killProcess(), slices.Concat(majority, []topology.Node{s.leader})...)
	s.endFault(isolation)
	if quorum <= 2 {
		// With the node that it reaches, the old leader is a majority, and may answer until that link is cut too.
		s.sleepTimeouts(2.2)
		s.beginFault(cutLinks(faultapi.DirectionBoth, majority[0]), s.leader)
	}
	s.waitForDeposal(s.leader)
}
