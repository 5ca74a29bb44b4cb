package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// stoppedClockStep is the time that a leader attributes to one Process while its clocks stand
// still, and its longest sleep then.
const stoppedClockStep = time.Millisecond

// offsetClock adds rawOffset to the raw clock of source.
type offsetClock struct {
	source    clock.Clock
	rawOffset time.Duration
	// peerReadings holds the last response of each follower while source stands still, and is nil while it runs.
	peerReadings map[raft.NodeID]peerReading
}

// peerReading pairs the raw clock of the follower process with nonce with that of this node.
type peerReading struct {
	nonce             uint64
	peerTime, ownTime clock.Instant
}

func (c *offsetClock) Now() clock.Reading {
	now := c.source.Now()
	now.Raw = now.Raw.Add(c.rawOffset)
	return now
}

// probeClock reports whether the clocks run. If they do not, the lease is void.
func (r *Replica) probeClock() bool {
	isRunning := r.options.IsClockRunning == nil || r.options.IsClockRunning() || defect.ClockStopIgnored
	r.core.ReportClockState(!isRunning)
	if isRunning {
		r.clock.peerReadings = nil
	} else if r.clock.peerReadings == nil {
		r.clock.peerReadings = map[raft.NodeID]peerReading{}
	}
	return isRunning
}

// receiveFollowerTime advances the stopped clock of a leader by the time between two responses of a follower,
// because an iteration of a lagging event loop takes far longer than stoppedClockStep. It must precede
// HandleMessage, or the response would be dated before the advance, and its sender would count as silent.
func (r *Replica) receiveFollowerTime(response *raft.Message) {
	if r.clock.peerReadings == nil || response.Type != raft.MessageAppendResponse || !r.core.IsLeader() {
		return
	}
	if previous, found := r.clock.peerReadings[response.From]; found && previous.nonce == response.AppendResponse.Nonce {
		interval := min(response.AppendResponse.SenderTime.Sub(previous.peerTime), r.options.Timing.ElectionTimeout)
		r.clock.rawOffset += max(0, interval-r.clock.Now().Raw.Sub(previous.ownTime))
	}
	r.clock.peerReadings[response.From] = peerReading{response.AppendResponse.Nonce, response.AppendResponse.SenderTime, r.clock.Now().Raw}
}

// handleClockStop keeps requests from waiting forever while the clocks stand still, and returns
// the longest time for which the caller of Process may sleep.
func (r *Replica) handleClockStop() time.Duration {
	if r.probeClock() {
		return time.Hour
	}
	if r.core.IsLeader() {
		// Counting iterations keeps heartbeats, batches and timeouts going. It may run fast, which
		// is safe on a leader: its promise has no end, and log time also needs the boot clock.
		r.clock.rawOffset += stoppedClockStep
		return stoppedClockStep
	}
	// Any other node times a promise, so its clock must not be advanced.
	for r.writes.batches.GetLength() > 0 {
		r.writes.expireBatch()
	}
	return time.Hour
}
