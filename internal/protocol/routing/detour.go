package routing

import "time"

// One relay carries the links and the connections to all nodes behind a cut. Requests that left a late link would load
// that relay more, and keep every link late (journal/detours.md).

const (
	// detourCheckInterval is the least check interval for a leader that is reached through a relay.
	detourCheckInterval = 150 * time.Millisecond
	// detourSilenceFactor gives, from that, the least timeout of its write channel.
	detourSilenceFactor = 4
)

// SetDetour states whether the leader is reached through a relay. A change forgets the failures of the former path.
func (r *Router[P]) SetDetour(isDetour bool) {
	if isDetour == (r.links.detourInterval != 0) {
		return
	}
	if r.links.detourInterval = 0; isDetour {
		r.links.detourInterval = detourCheckInterval
	}
	r.links.channelSchedule, r.writeLinks.channelSchedule, r.writeLinks.timeoutCount = channelSchedule{}, channelSchedule{}, 0
	r.fallback.detector.setMinInterval(max(minCheckInterval, r.links.detourInterval))
}

func (r *Router[P]) getMinChannelSilence() time.Duration {
	return max(minChannelSilence, detourSilenceFactor*r.links.detourInterval)
}

// MayLead reports whether address is the last known leader, or one that a member has named since. A leader behind a cut
// answers no probe, so it becomes the result of GetLeader only after it has a detour.
func (r *Router[P]) MayLead(address string) bool {
	return address == r.locator.leader || address == r.locator.namedLeader
}
