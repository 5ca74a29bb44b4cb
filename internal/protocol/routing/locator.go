package routing

import (
	"cmp"
	"slices"
	"time"
)

// The retry and silent-leader policy. journal/client-failover.md gives the reasons for the values.
const (
	// SuspicionTimeout is the time without a reply after which a connection gets no further
	// writes and the other members of its shard are probed. Suspicion fails no request.
	SuspicionTimeout = 200 * time.Millisecond
	// ReadTimeout is the time without a reply after which a second connection to the node is tried. The
	// first is closed only if the second answers sooner, so a node that is merely slow stays available.
	ReadTimeout = 900 * time.Millisecond
	// WriteTimeout is ReadTimeout for a write connection. It is longer because closing the
	// connection leaves the outcome of its writes unknown.
	WriteTimeout = 5 * time.Second
	// DefaultRetryTimeout is two default election timeouts.
	DefaultRetryTimeout = 20 * time.Second

	minRetryDelay = time.Millisecond
	maxRetryDelay = 20 * time.Millisecond
	// maxMemberCount bounds the addresses that redirects can add to a shard.
	maxMemberCount = 16
)

// ComputeRetryDelay returns the delay after failureCount consecutive failures: 1 ms, doubling up to 20 ms.
func ComputeRetryDelay(failureCount int) time.Duration {
	return min(minRetryDelay<<min(max(failureCount-1, 0), 8), maxRetryDelay)
}

// Locator tracks the leader of one shard. When the leader fails, requests wait while probes look
// for its successor, so the load on a shard without a leader is independent of the request rate.
// Each probe has a connection of its own. Only a node that answers
// a probe as the leader becomes the leader; a redirect only selects the next node to probe.
//
// Times are readings of one monotonic clock. A Locator is not safe for concurrent use.
type Locator struct {
	members []string
	// maxListedCount is the most members that a slot map has had. A map omits the silent ones.
	maxListedCount int
	probing        map[string]bool // members with an unanswered probe
	leader         string
	isFailed       bool
	isSuspected    bool
	// isTimedOut means that a connection to the suspected leader may be broken.
	isTimedOut bool
	// hasEnoughProbes excludes the followers from the rotation.
	hasEnoughProbes   bool
	earliestProbeTime time.Duration

	// namedLeader is the target of the last redirect since a node answered as the leader.
	namedLeader   string
	redirect      string // the member to probe next, without a delay
	followedCount int    // redirects followed since the last probe in rotation order
	cursor        int
	probeCount    int
	nextProbeTime time.Duration
}

// NewLocator returns a Locator that assumes that addresses[0] leads.
func NewLocator(addresses []string) *Locator {
	return &Locator{members: slices.Clone(addresses), maxListedCount: len(addresses), probing: map[string]bool{}, leader: addresses[0]}
}

// GetLeader returns the last known leader, and whether requests may be sent to it.
func (l *Locator) GetLeader() (address string, isUsable bool) { return l.leader, !l.isFailed }

// IsSearching reports whether the caller must send probes.
func (l *Locator) IsSearching() bool { return l.isFailed || l.isSuspected }

// SetMembers replaces the addresses to probe with those of a newer slot map. It keeps the last leader, which a map omits while
// it is silent: if that node resumes in its term, no follower reports a new leader.
func (l *Locator) SetMembers(addresses []string) {
	l.members, l.maxListedCount = slices.Clone(addresses), max(l.maxListedCount, len(addresses))
	l.addMember(l.leader)
}

// SetSuspected states whether the leader is silent or refuses requests. A suspected leader stays usable.
func (l *Locator) SetSuspected(isSuspected bool) {
	if isSuspected && !l.IsSearching() {
		l.beginSearch()
	}
	l.isSuspected = isSuspected
}

// SetTimedOut states whether a connection to the leader has timed out, so that a search probes the leader too.
func (l *Locator) SetTimedOut(isTimedOut bool) { l.isTimedOut = isTimedOut }

// probeLeaderNext exempts one probe of the leader from the rotation and its delay.
func (l *Locator) probeLeaderNext() { l.redirect = cmp.Or(l.redirect, l.leader) }

// ReportFailure records that the connection to address failed, or that address redirected a
// request to redirect (otherwise empty). It has no effect unless address is the usable leader.
func (l *Locator) ReportFailure(address, redirect string) {
	if address != l.leader || l.isFailed {
		return
	}
	l.beginSearch()
	l.isFailed = true
	l.redirect, l.namedLeader = redirect, redirect
	if redirect == "" {
		l.redirect = address // the failure may be the connection's alone
	}
	l.addMember(l.redirect)
}

// BeginProbe returns the member to probe at time now, or "" if no probe is due, and the time until
// the next call. The caller reports each probe to EndProbe and then calls BeginProbe again.
func (l *Locator) BeginProbe(now time.Duration) (address string, delay time.Duration) {
	if !l.IsSearching() {
		return "", maxRetryDelay
	}
	address, l.redirect = l.redirect, ""
	if l.canProbe(address) {
		l.followedCount++
	} else {
		if dueTime := max(l.nextProbeTime, l.earliestProbeTime); now < dueTime {
			return "", min(dueTime-now, MonitorInterval) // earliestProbeTime can fall
		}
		address = l.selectNextMember()
		l.followedCount = 0
		l.probeCount++
	}
	delay = ComputeRetryDelay(l.probeCount)
	l.nextProbeTime = now + delay
	if address != "" {
		l.probing[address] = true
	}
	return address, delay
}

// EndProbe records the result of the probe of address: an answer (isLeader), a redirect, or
// neither. It reports whether GetLeader has changed.
func (l *Locator) EndProbe(address string, isLeader bool, redirect string) (hasChanged bool) {
	delete(l.probing, address)
	if !l.IsSearching() {
		return false
	}
	if isLeader {
		l.leader, l.namedLeader, l.isFailed, l.isSuspected = address, "", false, false
		return true
	}
	l.namedLeader = cmp.Or(redirect, l.namedLeader)
	// Two nodes may name each other, so the chain of undelayed probes is bounded.
	if redirect != "" && l.followedCount < 2 {
		l.redirect = redirect
		l.addMember(redirect)
	}
	return false
}

func (l *Locator) listFollowers() []string {
	return slices.DeleteFunc(slices.Clone(l.members), func(address string) bool { return address == l.leader })
}

// countSufficientProbes returns the number of followers of which one is in each majority without the leader.
func (l *Locator) countSufficientProbes() int {
	return max(2, (max(len(l.members), l.maxListedCount)-1)/2)
}

// limitProbes applies to the probes in rotation order, and not to those that follow a redirect. waitingCount is the
// number of followers that will report a new leader.
func (l *Locator) limitProbes(earliestTime time.Duration, waitingCount int) {
	l.earliestProbeTime, l.hasEnoughProbes = earliestTime, waitingCount >= l.countSufficientProbes()
}

func (l *Locator) beginSearch() {
	l.redirect, l.followedCount, l.probeCount, l.nextProbeTime = "", 0, 0, 0
}

// canProbe excludes a leader that is only suspected: its own connections show when it recovers.
func (l *Locator) canProbe(address string) bool {
	return address != "" && !l.probing[address] && (l.isFailed || l.isTimedOut || address != l.leader)
}

func (l *Locator) selectNextMember() string {
	for range l.members {
		l.cursor = (l.cursor + 1) % len(l.members)
		if member := l.members[l.cursor]; l.canProbe(member) && (!l.hasEnoughProbes || member == l.leader) {
			return member
		}
	}
	return ""
}

// addMember forgets the oldest address if necessary, which is the most likely to have been removed.
func (l *Locator) addMember(address string) {
	if !slices.Contains(l.members, address) {
		l.members = append(l.members[max(0, len(l.members)+1-maxMemberCount):], address)
	}
}
