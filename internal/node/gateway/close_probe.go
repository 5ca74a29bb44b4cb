package gateway

import "time"

const (
	// resetTimeout is the time from the acknowledgement of a reply within which a proxy passes on the reset of a closed client.
	resetTimeout = 250 * time.Millisecond
	// minSilenceProbeInterval separates a probe from the next one that a silent leader starts. A slow shard is silent before each
	// reply, so a session would otherwise execute one write in each probe while other sessions keep the shard busy.
	// A timely reply to a write ends the interval.
	minSilenceProbeInterval = time.Minute
)

// closeProbe finds a close that waits behind unread input, in any buffer on the way. Only a reply provokes the reset that shows it.
// So after maxOrphanAge in an outage, a session that has stopped before the end of its input sends no write but its first request until resetTimeout after
// its next reply. A wait for a shard that is only busy starts no probe, because the write would lose its position in the router each time.
type closeProbe struct {
	isActive bool
	// hasReplied is true once that reply is in the output.
	hasReplied bool
	// time is that of the last reply of the session, or of the end of the last probe.
	time time.Duration
	// intervalEndTime is minSilenceProbeInterval after the end of the last probe.
	intervalEndTime time.Duration
}

func (p *closeProbe) recordOutput(now time.Duration) {
	if !p.hasReplied {
		p.time, p.hasReplied = now, p.isActive
	}
}

// recordWriteReply takes the time for which the write has been in a router.
func (p *closeProbe) recordWriteReply(latency time.Duration) {
	if latency < maxOrphanAge {
		p.intervalEndTime = 0
	}
}

// awaitsCloseProbe reports whether r must not be sent yet. It starts a probe if r has waited too long.
func (r *request) awaitsCloseProbe() bool {
	s := r.session
	if !r.class.IsWrite() || r.cancelCause != nil {
		return false
	}
	if !s.probe.isActive {
		if !r.hasWaitedInOutage() || !s.mayHideClose() {
			return false
		}
		s.probe.isActive = true
		s.WatchInput()
	}
	return s.probe.hasReplied || r != s.head && (r.fanOut == nil || r.fanOut.whole != s.head)
}

func (r *request) hasWaitedInOutage() bool {
	s, b := r.session, r.session.backend
	endTime := max(r.startTime-r.startDelay, s.progressTime, s.probe.time) + maxOrphanAge
	if b.coarseTime < endTime {
		return false
	}
	index, _ := b.findShardIndex(r)
	route := b.shards[index].main
	return route.failureTime >= endTime || route.outageTime >= max(endTime, s.probe.intervalEndTime)
}

// recordOutages runs every routing.MonitorInterval.
func (b *backend) recordOutages() {
	hasOutage := false
	b.visitRouters(func(index int, router *router) {
		if router.IsInOutage() {
			b.shards[index].main.outageTime, hasOutage = b.coarseTime, true
		}
		if router.HasFailedLeader() {
			b.shards[index].main.failureTime = b.coarseTime
		}
	})
	if hasOutage {
		b.scheduleOverdueSessions()
	}
}

func (s *session) mayHideClose() bool {
	return !s.isOrphaned && s.client.IsInputStopped() && s.client.MeasureWaitingInput() != 0
}

// checkCloseProbe ends a probe that has provoked no reset, and schedules the writes that have waited for it.
func (s *session) checkCloseProbe() {
	if s.probe.hasReplied && s.client.AwaitsAcknowledgement() {
		s.probe.time = s.backend.coarseTime
	}
	if !s.probe.hasReplied || s.backend.coarseTime-s.probe.time < resetTimeout {
		return
	}
	s.probe = closeProbe{time: s.backend.coarseTime, intervalEndTime: s.backend.coarseTime + minSilenceProbeInterval}
	for r := s.head; r != s.nextAdmitted; r = r.next {
		requests := []*request{r}
		if r.fanOut != nil {
			requests = r.fanOut.parts
		}
		for _, waiting := range requests {
			if waiting.queue != nil && waiting.class.IsWrite() { // It has waited behind the first request, whose shard may be another.
				waiting.undoTimeoutStart()
			}
			if waiting.queue != nil && waiting == waiting.queue.head {
				s.changedSlots = append(s.changedSlots, waiting.slot)
			}
		}
	}
	s.scheduleRun()
}
