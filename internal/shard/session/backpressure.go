package session

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// throttleMarkerInterval is the least time between two THROTTLED markers of a session.
	throttleMarkerInterval = 20 * time.Millisecond
	// pacedMarkerInterval is the time between the markers of a paced write. They show that the shard has not stalled.
	pacedMarkerInterval = 100 * time.Millisecond
	// meanWeightDivisor gives the weight of one sample in Group.meanThrottledSize.
	meanWeightDivisor = 32
)

// backpressure is the state of a session's THROTTLED markers (journal/write-backpressure.md).
type backpressure struct {
	isEnabled bool
	nextTime  clock.Instant
	// lastSequence is the last write that was throttled. It causes at most one marker, so that a stalled shard is silent.
	lastSequence uint64
}

// ReportThrottling makes the session send THROTTLED markers until it closes.
func (s *Session) ReportThrottling() { s.backpressure.isEnabled = true }

// signalThrottling asks the client for fewer writes, unless it has far fewer in flight than the other throttled sessions.
func (s *Session) signalThrottling() {
	g, state := s.group, &s.backpressure
	if s.throttleCause == causePace {
		if now := g.Host.Now(); state.isEnabled && now >= state.nextTime {
			*s.output, state.nextTime = unordered.AppendThrottled(*s.output), now.Add(pacedMarkerInterval)
		}
		return
	}
	if state.lastSequence == s.nextWrite.sequence {
		return
	}
	state.lastSequence = s.nextWrite.sequence
	g.meanThrottledSize += (s.queue.size - g.meanThrottledSize) / meanWeightDivisor
	if now := g.Host.Now(); state.isEnabled && now >= state.nextTime && s.queue.size >= g.meanThrottledSize/2 {
		*s.output, state.nextTime = unordered.AppendThrottled(*s.output), now.Add(throttleMarkerInterval)
	}
}
