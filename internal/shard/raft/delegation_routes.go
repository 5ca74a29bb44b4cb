package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A leader with a grant routes the entries of each follower that has one through the two services. Heartbeats stay
// between the nodes. Services never resend, so a route that fails is rewound to the follower's match, and the
// leader's own socket takes over. The choice only affects speed.

const (
	// maxRoutedSize bounds the unacknowledged entries of a route, so that they fit the rings. Bulk loads use the nodes' sockets.
	maxRoutedSize = 128 << 10
	// maxJoiningSize bounds the entries that a new route repeats. With more, a narrow link would exceed maxRoutedSize again and again.
	maxJoiningSize = maxRoutedSize / 4
	// routeTimeout, plus two round trips, is the time without progress after which a route has failed.
	routeTimeout = 100 * time.Millisecond
	// The delay before a failed route is tried again starts at one of the first two values, and doubles up to the third.
	refusalRetryDelay  = 10 * time.Millisecond
	timeoutRetryDelay  = 2 * time.Second
	maxRouteRetryDelay = 8 * time.Second
)

// routing is the state of a leader under one grant.
type routing struct {
	// submittedIndex, serviceCommit and submittedRound are the newest that the service is known to have.
	submittedIndex, serviceCommit Index
	submittedRound                Round
	activeCount                   int
	// hasQuorum is true if the service can commit without the other followers.
	hasQuorum  bool
	wakeMode   WakeMode
	submission Submission
	// permit is the last that was submitted.
	permit          Permit
	isPermitRevoked bool
}

// route is the path to one follower through the services.
type route struct {
	// grant is that of the follower's last response.
	grant    GrantID
	isActive bool
	// hasSlot is true once the follower has been a target under the leader's current grant. answered is the last that was consumed.
	hasSlot  bool
	slot     int
	answered ServiceProgress
	// sentRound is the last round that the route has carried. waitStart is clock.Never while no answer is outstanding.
	sentRound            Round
	waitStart, retryTime clock.Instant
	retryDelay           time.Duration
}

// recordFollowerGrant takes id from a response that the core has accepted.
func (d *delegation) recordFollowerGrant(follower *progress, id GrantID) {
	if route := &follower.route; route.grant != id && (!defect.RoundIgnoresGeneration || follower.recoveryNonce == 0) {
		d.endRoute(follower)
		route.grant, route.retryTime, route.retryDelay = id, beginning, 0
	}
}

func (d *delegation) endRoute(follower *progress) {
	if !follower.route.isActive {
		return
	}
	// A follower that lacks compacted entries shows that with a rejection.
	follower.sent = max(follower.match, min(follower.sent, d.core.log.base.Index))
	follower.windowStart, follower.announcedCommit, follower.deferUntil = follower.sent, 0, 0
	follower.route.isActive, follower.needsHeartbeat = false, true
}

func (d *delegation) endRoutes() {
	for _, follower := range d.core.leader.followers {
		d.endRoute(follower)
		follower.route.hasSlot, follower.route.answered = false, ServiceProgress{Round: follower.route.answered.Round}
	}
}

func (d *delegation) failRoute(follower *progress, minDelay time.Duration) {
	if route := &follower.route; route.isActive {
		d.endRoute(follower)
		route.retryDelay = min(max(2*route.retryDelay, minDelay), maxRouteRetryDelay)
		route.retryTime = d.core.now.Raw.Add(route.retryDelay)
	}
}

// consumeAcknowledgements raises no promise, responsiveness or electability, because a service also answers for a paused node.
func (d *delegation) consumeAcknowledgements(consumed *GrantProgress) {
	c, hasChanged := d.core, consumed.Commit > d.routing.serviceCommit
	for _, follower := range c.leader.followers {
		route := &follower.route
		if !route.hasSlot || route.slot >= len(consumed.Followers) || consumed.Followers[route.slot] == route.answered {
			continue
		}
		answered := consumed.Followers[route.slot]
		if match := min(answered.Match, c.log.getLastIndex()); match > follower.match {
			c.leader.raiseMatch(follower, match)
			follower.sent, follower.windowStart, route.retryDelay = max(follower.sent, match), max(follower.windowStart, match), 0
		}
		follower.commitAck = max(follower.commitAck, answered.CommitAck)
		if defect.ServiceAckRenewsLease {
			follower.round = c.leader.round
		}
		if answered.RefusalCount > route.answered.RefusalCount {
			d.failRoute(follower, refusalRetryDelay)
		}
		// Rounds are answered even while the follower's disk is stalled.
		if answered.Match > route.answered.Match || follower.match == follower.sent {
			route.waitStart = clock.Never
		}
		route.answered, hasChanged = answered, true
	}
	if hasChanged {
		d.routing.serviceCommit = max(d.routing.serviceCommit, consumed.Commit)
		if !defect.ReadIgnoresServiceCommit {
			c.disclosedCommit = max(c.disclosedCommit, consumed.Commit)
		}
		c.leader.updateCommit()
	}
}

// advanceRoutes chooses the routed followers, and submits what is due. It reports whether that needs the next round.
func (d *delegation) advanceRoutes() (beginsRound bool) {
	c, state := d.core, &d.routing
	hasNewRoute := d.id != 0 && d.selectRoutes()
	isReadWaiting := c.leader.readRound > c.leader.confirmedRound && c.leader.readRound > d.getAnsweredRound()
	if isReadWaiting && !state.hasQuorum {
		c.leader.requestedRound = max(c.leader.requestedRound, c.leader.readRound)
	}
	isPermitDue := d.updatePermit()
	// Waiting reads share a round, as in replicateLog.
	if beginsRound = isReadWaiting && state.hasQuorum && d.getAnsweredRound() >= state.submittedRound; beginsRound {
		state.submittedRound = c.leader.round + 1
	}
	if state.activeCount > 0 && (hasNewRoute || beginsRound || state.submittedIndex < c.log.getLastIndex() || state.serviceCommit < c.log.commit) {
		d.submitEntries()
	} else if isPermitDue {
		d.renewPermit()
	}
	return beginsRound
}

func (d *delegation) selectRoutes() (hasNewRoute bool) {
	c, state := d.core, &d.routing
	state.activeCount, state.submittedIndex = 0, max(state.submittedIndex, c.log.stable)
	for _, follower := range c.leader.followers {
		switch route := &follower.route; {
		case !d.canRoute(follower):
			d.endRoute(follower)
		case c.now.Raw >= getRouteDeadline(follower):
			d.failRoute(follower, timeoutRetryDelay)
		case !route.isActive && c.now.Raw >= route.retryTime:
			d.revokePermit()
			// The entries in flight are repeated, because they may reach the follower's service after the next ones.
			follower.sent, route.isActive, route.hasSlot, route.waitStart, hasNewRoute = follower.match, true, true, clock.Never, true
			route.slot = slices.IndexFunc(c.log.getMembership(), func(member Member) bool { return member.ID == follower.id })
		}
		if follower.route.isActive {
			state.activeCount++
		}
	}
	state.hasQuorum = state.activeCount > 0 && 1+state.activeCount >= c.log.getMembership().CountQuorum()
	return hasNewRoute
}

func (d *delegation) canRoute(follower *progress) bool {
	c := d.core
	start := min(follower.match, d.routing.submittedIndex)
	maxSize := maxJoiningSize
	if follower.route.isActive {
		maxSize = maxRoutedSize
	}
	return follower.route.grant != 0 && (follower.isCounted() || defect.FormerVoterCounts) && c.leader.isResponsive(follower) && c.leader.transfer.target == None && !c.leader.isWithheld(follower) &&
		start >= max(c.log.base.Index, c.leader.firstIndex, c.leader.undelegableIndex) && c.log.measureSize(start, c.log.getLastIndex()) <= maxSize
}

// submitEntries brings the service, and every active route, to the end of the log.
func (d *delegation) submitEntries() {
	c, state, submission := d.core, &d.routing, &d.routing.submission
	index, last := state.submittedIndex, c.log.getLastIndex()
	*submission = Submission{
		Commit: c.log.commit, Confirmed: c.log.confirmed, Quorum: c.log.getMembership().CountQuorum(), Round: state.submittedRound, Targets: submission.Targets[:0],
	}
	for _, follower := range c.leader.followers {
		if route := &follower.route; route.isActive {
			submission.Targets = append(submission.Targets, Target{Slot: route.slot, Node: follower.id, Grant: route.grant})
			index, follower.sent, route.sentRound = min(index, follower.sent), last, state.submittedRound
		}
	}
	state.submittedIndex, state.serviceCommit, c.disclosedCommit = last, c.log.commit, c.log.commit
	for isFirst := true; isFirst || index < last; isFirst = false {
		if index < last {
			submission.Entries = c.log.getEntriesAfter(index, MaxDelegatedSize)
		}
		if index += Index(len(submission.Entries)); index == last {
			submission.Permit = state.permit
		}
		if !d.grant.SubmitEntries(submission) {
			d.closeGrant()
			return
		}
	}
	submission.Entries = nil
}

// awaitRoutes follows all sends of an iteration, and returns when the leader must run even if its service does not wake it.
func (d *delegation) awaitRoutes() clock.Instant {
	if d.id == 0 {
		return clock.Never
	}
	c, state, deadline := d.core, &d.routing, clock.Never
	isQuiet := state.hasQuorum
	for _, follower := range c.leader.followers {
		switch route := &follower.route; {
		case !route.isActive:
			isQuiet = isQuiet && (!follower.isCounted() || follower.sent <= c.log.confirmed)
		case follower.match < follower.sent || follower.commitAck < c.log.commit || route.answered.Round < route.sentRound:
			route.waitStart = min(route.waitStart, c.now.Raw)
			deadline = min(deadline, getRouteDeadline(follower))
		default:
			route.waitStart = clock.Never
		}
	}
	if mode := d.selectWakeMode(isQuiet); mode != state.wakeMode {
		state.wakeMode = mode
		if d.grant.SetWakeMode(mode); mode != WakeOnConfirmation {
			// The service has not signalled the progress since the last consumption.
			return c.now.Raw
		}
	}
	if c.log.confirmed == c.log.getLastIndex() && d.getAnsweredRound() >= state.submittedRound {
		// Nothing waits for the slower routes, so the next heartbeat is early enough.
		return clock.Never
	}
	return deadline
}

// selectWakeMode keeps wake-ups rare while latencies are requested, because saturated CPUs also cause that request.
func (d *delegation) selectWakeMode(isQuiet bool) WakeMode {
	switch {
	case !isQuiet:
		return WakeOnProgress
	case d.core.isLatencyRequested():
		return WakeOnOwnSync
	}
	return WakeOnConfirmation
}

func getRouteDeadline(follower *progress) clock.Instant {
	if !follower.route.isActive || follower.route.waitStart == clock.Never {
		return clock.Never
	}
	return follower.route.waitStart.Add(routeTimeout + 2*follower.roundTrip)
}

// getAnsweredRound returns the newest round that a majority has answered, itself or through its services.
func (d *delegation) getAnsweredRound() Round {
	state := d.core.leader
	if state.readRound <= state.confirmedRound && d.routing.submittedRound <= state.confirmedRound {
		return state.confirmedRound
	}
	return computeQuorumValue(d.core.leader, state.round, func(follower *progress) Round { return max(follower.round, follower.route.answered.Round) })
}
