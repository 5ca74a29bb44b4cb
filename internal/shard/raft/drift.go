package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// driftMeter compares a follower's raw clock with the leader's over one election timeout at a time.
type driftMeter struct {
	nonce uint64
	first driftSample
	// drift is the smallest difference of the rates, as a fraction of the leader's, that
	// explains the last interval. Message delays therefore never show up as drift.
	drift float64
}

// driftSample says that the follower's clock read peer between the leader's readings sent and received.
type driftSample struct {
	sent, peer, received clock.Instant
}

func (c *Core) measureDrift(follower *progress, response *Message) {
	sendTime, found := c.leader.findSendTime(response.Round)
	if !found {
		return
	}
	meter := &follower.drift
	sample := driftSample{sent: sendTime.Raw, peer: response.SenderTime, received: c.now.Raw}
	if meter.nonce != response.Nonce {
		*meter = driftMeter{nonce: response.Nonce, first: sample}
		return
	}
	shortest, longest := sample.sent.Sub(meter.first.received), sample.received.Sub(meter.first.sent)
	if shortest < c.config.Timing.ElectionTimeout {
		return
	}
	elapsed := float64(sample.peer.Sub(meter.first.peer))
	meter.first, meter.drift = sample, max(0, elapsed/float64(longest)-1)+min(0, elapsed/float64(shortest)-1)
	// Both clocks may be at opposite ends of the bound.
	bound := c.config.Timing.MaxClockDrift
	if ratio := (1 + bound) / (1 - bound); 1+meter.drift > ratio || 1+meter.drift < 1/ratio {
		c.emitEvent(EventDriftExceeded, follower.id)
	}
}
