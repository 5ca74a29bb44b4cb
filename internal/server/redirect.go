package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/replica"
	"github.com/bellhaven-pay/leasekv/internal/resp"
)

// guessDelay precedes a redirect to a node that is not known to lead. Some clients follow redirects
// without a pause or a limit.
const guessDelay = 100 * time.Millisecond

// findOtherLeader returns the leader of this node's shard if it is known and is another node.
func (s *Server) findOtherLeader(route replica.Route) *endpoint {
	if s.isRemoved {
		return s.chooseFromHint(s.self.shard)
	}
	leaderID := route.Leader
	if hint := s.options.Hints.GetTable().GetHint(s.self.shard); hint.Term > route.Term && leaderID != s.self.id {
		leaderID = hint.Leader
	}
	if leaderID == s.self.id {
		return nil
	}
	return s.directory.findMember(s.self.shard, leaderID)
}

// chooseMaster returns the node that the slot map and redirects name for shard. If no leader is known, it
// is a member that will hold or redirect the request.
func (s *Server) chooseMaster(shard int) *endpoint {
	if shard == s.self.shard {
		return cmp.Or(s.findOtherLeader(s.replica.GetRoute()), s.self)
	}
	return s.chooseFromHint(shard)
}

func (s *Server) chooseFromHint(shard int) *endpoint {
	hint := s.options.Hints.GetTable().GetHint(shard)
	return cmp.Or(s.directory.findMember(shard, hint.Leader), s.directory.shards[shard][0])
}

// guessLeader returns the other nodes of this shard in rotation, or nil if there is none.
func (s *Server) guessLeader() *endpoint {
	members := s.directory.shards[s.self.shard]
	if len(members) == 1 {
		return nil
	}
	s.guessCount++
	return members[(slices.Index(members, s.self)+1+s.guessCount%(len(members)-1))%len(members)]
}

func (s *Server) appendRedirect(output []byte, keySlot int, target *endpoint) []byte {
	s.counters.Redirects++
	// Clients split the address at its last colon, so an IPv6 host has no brackets.
	return resp.AppendError(output, fmt.Sprintf("MOVED %d %s:%d", keySlot, target.host, target.clientPort))
}

// redirectOrHold handles the head request, which this node cannot execute now and which is in no log.
// It reports whether the request was answered.
func (c *connection) redirectOrHold() bool {
	s, r := c.server, c.queue.head
	route, now := s.replica.GetRoute(), time.Now()
	heldTime := c.getHeldTime(r, now)
	timeout := s.options.Cluster.RequestTimeout
	target := s.findOtherLeader(route)
	if target == nil && route.IsCutOff && heldTime >= min(guessDelay, timeout) {
		target = c.chooseGuess(now)
	}
	switch {
	case target != nil:
		if r.isWrite() {
			c.refusal.extendTo(now)
		}
		c.socket.Output = s.appendRedirect(c.socket.Output, r.slot, target)
		c.popRequest()
	case heldTime < timeout:
		if isQuorumRound := !r.isWrite() && route.Leader == s.self.id && s.options.Cluster.IsQuorumRead; !isQuorumRound {
			c.lastHoldTime = now
		}
		c.schedulePoll()
		return false
	case route.Leader == s.self.id:
		c.refuseHead(fmt.Sprintf("TRYAGAIN the leader of shard %d could not confirm its leadership within request_timeout %v", s.self.shard, timeout))
	default:
		c.refuseHead(fmt.Sprintf("CLUSTERDOWN shard %d had no leader within request_timeout %v", s.self.shard, timeout))
	}
	return true
}

// chooseGuess keeps one guess for guessDelay, so that a client resends a pipeline to one node, in order.
func (c *connection) chooseGuess(now time.Time) *endpoint {
	if now.Sub(c.guessTime) >= guessDelay {
		c.guess, c.guessTime = c.server.guessLeader(), now
	}
	return c.guess
}

// refuseHead answers the head request, which was not executed, with a retryable error.
func (c *connection) refuseHead(message string) {
	if c.queue.head.isWrite() {
		c.server.counters.RefusedWrites++
		c.refusal.beginRefusal(time.Now())
	} else {
		c.server.counters.RefusedReads++
	}
	c.socket.Output = resp.AppendError(c.socket.Output, message)
	c.popRequest()
}
