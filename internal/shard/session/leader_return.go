package session

import (
	"maps"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A former leader that a client's slot map still names redirects requests to its successor. If it then leads again,
// a redirect of those requests names the node that the client tried first. See Library.SplitsAtSelfRedirect.

// redirectTransitTime is how long after a leader's return the requests that it has redirected are expected to arrive.
const redirectTransitTime = 250 * time.Millisecond

// leaderHistory holds the recent leaders of a shard, by client address.
type leaderHistory struct {
	address   string
	startTime clock.Instant
	// previousAddress is empty while address is the first leader that this process knows.
	previousAddress string
	// endTimes is when each earlier leader was succeeded, if a slot map could still name it at startTime.
	endTimes map[string]clock.Instant
}

// computeMaxMapAge returns how long a busy rueidis client can keep an outdated slot map: its maximum refresh delay,
// which grows from 1 s at 100 nodes to 30 s at 1,000, and a margin of 1 s.
func computeMaxMapAge(nodeCount int) time.Duration {
	return 2*time.Second + time.Duration(min(max(nodeCount-100, 0), 900))*29*time.Second/900
}

// ComputeMinLeaderAgeForRestart returns the leader age after which a restarted predecessor can lead again without a refusal
// by mayHaveRedirected. The margin is for followers that have learned of the leader late.
func ComputeMinLeaderAgeForRestart(nodeCount int) time.Duration {
	return computeMaxMapAge(nodeCount) + redirectTransitTime
}

// ComputeMinLeaderAgeForReturn also lets a predecessor that keeps running close the connections on which it has refused writes.
func ComputeMinLeaderAgeForReturn(nodeCount int) time.Duration {
	return ComputeMinLeaderAgeForRestart(nodeCount) + unusedTimeout
}

// GetLeaderAge returns the time since this node has succeeded another leader, or 0 if it does not lead or knows no predecessor.
func (g *Group) GetLeaderAge() time.Duration {
	if !g.isLeader() || g.leaders.previousAddress == "" {
		return 0
	}
	return g.Host.Now().Sub(g.leaders.startTime)
}

// recordLeader ignores substitutes, because a leader that was only silent has redirected no write.
func (g *Group) recordLeader() {
	route, address, history := g.Replica.GetRoute(), g.Address, &g.leaders
	if !g.isLeader() {
		address = g.Host.FindOtherLeader(route)
	}
	if route.IsLeaderSilent || address == "" || address == history.address {
		return
	}
	if history.endTimes == nil {
		history.endTimes = map[string]clock.Instant{}
	}
	now := g.Host.Now()
	maps.DeleteFunc(history.endTimes, func(_ string, endTime clock.Instant) bool { return now.Sub(endTime) >= computeMaxMapAge(g.NodeCount) })
	history.endTimes[history.address] = now
	history.address, history.startTime, history.previousAddress = address, now, history.address
}

// mayHaveRedirected reports whether target has just regained the leadership, and may have redirected a request that is here now.
func (g *Group) mayHaveRedirected(target string) bool {
	g.recordLeader() // The host can learn of a leader before the route changes.
	_, hasReturned := g.leaders.endTimes[target]
	return hasReturned && target == g.leaders.address && g.Host.Now().Sub(g.leaders.startTime) < redirectTransitTime
}
