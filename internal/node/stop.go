package node

import (
	"cmp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// stopTimeout bounds the time from the request to stop until the exit of the process.
	stopTimeout = 2 * time.Second
	// A slow leader has stopRoundTripCount round trips more, up to maxStopTimeout, which ends before
	// the supervisor sends SIGKILL.
	stopRoundTripCount = 4
	maxStopTimeout     = 4500 * time.Millisecond
	stopCheckInterval  = 5 * time.Millisecond
	// exitDuration is the last part of the timeout, in which the node seals its directory and the kernel frees its resources.
	exitDuration = 250 * time.Millisecond
	// minReleaseDuration is the least part before it, in which a leader without a successor sends its release and votes.
	minReleaseDuration = 250 * time.Millisecond
	// clientIdleTimeout is the time without a redirect after which the clients are taken to have left.
	// Closing a connection earlier would leave the outcome of the writes in its socket unknown.
	clientIdleTimeout = 100 * time.Millisecond
	// mapRefreshTimeout is the least duration of a leader's stop while a client has session.Library.RefreshesMapLate.
	mapRefreshTimeout = 1500 * time.Millisecond
)

// stopper ends a node without an outage. A leader hands over, or its shard would wait for its
// promises. It then votes for its successor, and redirects its clients until they have left.
type stopper struct {
	node      *node
	timer     *eventloop.Timer
	startTime time.Time
	// deadline is zero until the node has resigned.
	deadline time.Time
	hasLed   bool
	// successor is the node that took over. If it hands back, it is stopping too.
	successor raft.NodeID
	// activityTime is when the node last had no successor or redirected a request.
	activityTime  time.Time
	redirectCount uint64
}

func (n *node) beginStop() {
	if n.stopper != nil {
		return
	}
	n.logger.Info("node is stopping")
	n.replica.StopBalancing()
	if n.sharedLog != nil {
		n.sharedLog.IsStopping = true
	}
	n.stopper = &stopper{node: n, startTime: time.Now(), activityTime: time.Now(), redirectCount: n.server.GetCounters().Redirects}
	n.stopper.timer = n.loop.NewTimer(n.stopper.advanceStop)
	n.stopper.advanceStop()
}

// divideStopTimeout returns the time for a handover, and the time for a release after it. The release gets a third
// of the extension for slow links, because it needs a new connection if the old one has a backlog.
func divideStopTimeout(roundTrip time.Duration) (handoverDuration, releaseDuration time.Duration) {
	timeout := min(stopTimeout+stopRoundTripCount*roundTrip, maxStopTimeout)
	releaseDuration = minReleaseDuration + (timeout-stopTimeout)/3
	return timeout - exitDuration - releaseDuration, releaseDuration
}

func (s *stopper) advanceStop() {
	handoverDuration, releaseDuration := divideStopTimeout(s.node.replica.GetRoundTrip())
	now := time.Now()
	if s.deadline.IsZero() && now.Sub(s.startTime) > handoverDuration {
		if s.node.isReleaseInTransit(now) {
			// The timers of an earlier release may expire only after the exit.
			s.node.discardBacklogs()
		}
		s.node.replica.ResignLeadership()
		s.deadline = now.Add(releaseDuration)
	}
	isOver := !s.deadline.IsZero() && now.After(s.deadline) || !s.isNeeded(now)
	if isOver && (!s.node.needsSharedLog() || now.Sub(s.startTime) > maxStopTimeout-exitDuration) {
		s.node.server.AnnounceExit()
		s.node.loop.Stop()
	} else {
		s.timer.Reset(stopCheckInterval)
	}
}

func (s *stopper) isNeeded(now time.Time) bool {
	n := s.node
	hasPeers := n.network.isShardConnected()
	if n.replica.IsLeader() {
		// Without a successor the check is repeated, because a follower may be about to catch up.
		_ = n.replica.HandOver(s.successor)
		s.hasLed, s.activityTime = true, now
		return hasPeers
	}
	// The exit would drop a queued release, also one from before the stop.
	if n.isReleaseInTransit(now) {
		s.activityTime = now
		return true
	}
	// A follower has no clients that matter, and must not stay available as a successor.
	if !s.hasLed && !n.replica.HasLedWithin(stopTimeout) {
		return false
	}
	leader := n.replica.GetRoute().Leader
	if s.hasLed && hasPeers && leader == raft.None {
		s.activityTime = now
		return true
	}
	s.successor = cmp.Or(leader, s.successor)
	counters := n.server.GetCounters()
	if counters.Redirects != s.redirectCount {
		s.redirectCount, s.activityTime = counters.Redirects, now
	}
	if n.server.HasLateRefreshClient() && now.Sub(s.startTime) < mapRefreshTimeout {
		return true
	}
	return counters.ConnectedClients > 0 && now.Sub(s.activityTime) < clientIdleTimeout
}
