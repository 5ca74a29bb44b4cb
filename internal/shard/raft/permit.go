package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// Under a permit, a leader's service appends entries of commands itself (docs/internals/sequencing.md). The leader
// revokes the permit before it appends an entry, and submits the next permit behind that entry.

// minPermitExtension is the least gain in lifetime for which a permit is renewed.
const minPermitExtension = 10 * time.Millisecond

// PermitTerms are the decisions about sequenced commands that the core's caller makes. The zero value permits none.
type PermitTerms struct {
	// Retention is that of request IDs.
	Retention      time.Duration
	FeatureVersion FeatureVersion
	// IsAnnotated is true if entries state their wall time and their users.
	IsAnnotated bool
}

// Permit accompanies a Submission, and replaces the previous one. The zero value permits nothing.
type Permit struct {
	PermitTerms
	// Number changes whenever the leader has had no permit to give.
	Number uint64
	// TargetSlots has a bit for the Target.Slot of each follower that gets the entries.
	TargetSlots uint32
	// Log time was Time at Reading. The leader would let it run for Lifetime more.
	Time          LogTime
	Reading       clock.Reading
	Lifetime      time.Duration
	MaxClockDrift float64
	// Position is set by the Grant, and changes with each revocation.
	Position uint64
}

// ComputeTime returns the time of an entry that the service appends at now, if it may. That is never less than what
// the leader would have chosen, because log time would gain the difference later.
func (p *Permit) ComputeTime(now clock.Reading) (entryTime LogTime, isValid bool) {
	age := p.ComputeAge(now)
	if defect.PermitTimeStands {
		return p.Time, true
	}
	return p.Time + LogTime(float64(age)/(1+p.MaxClockDrift)), age >= 0 && (age < p.Lifetime || defect.PermitNeverExpires)
}

// ComputeAge returns the time since Reading on the slower of the two clocks.
func (p *Permit) ComputeAge(now clock.Reading) time.Duration {
	return measureSlowerInterval(p.Reading, now)
}

// permits is the part of a delegation that outlasts its grant.
type permits struct {
	terms  PermitTerms
	number uint64
	// sequenced lists the unapplied entries that services have appended, all of one term.
	sequenced fifo.Queue[Position]
}

// SetPermitTerms takes effect in the next AdvanceTimers. Other terms than the last revoke the permit at once.
func (c *Core) SetPermitTerms(terms PermitTerms) {
	if d := &c.delegation; terms != d.permits.terms {
		d.permits.terms = terms
		d.revokePermit()
	}
}

// HasSequencedEntries reports whether a service has appended an entry in this term that is not applied.
func (c *Core) HasSequencedEntries() bool {
	oldest := c.delegation.permits.sequenced.Peek()
	return oldest != nil && oldest.Term == c.state.Term
}

// MatchSequencedEntry reports whether this node's service has appended entry, a result of GetCommitted.
func (c *Core) MatchSequencedEntry(entry *Entry) (isSequenced bool) {
	for sequenced := &c.delegation.permits.sequenced; sequenced.GetLength() > 0 && sequenced.Peek().Index <= entry.Index; {
		isSequenced = sequenced.Pop() == Position{entry.Index, entry.Term}
	}
	return isSequenced
}

// revokePermit returns once the log holds every entry that the service has appended, or will before the next permit.
func (d *delegation) revokePermit() {
	if state := &d.routing; state.permit.Number != 0 && !state.isPermitRevoked {
		if state.isPermitRevoked = true; !defect.BothAppend {
			d.grant.RevokePermit()
		}
		d.takeSequencedEntries()
	}
}

// takeSequencedEntries only extends the log, so it is safe inside the caller's callbacks.
func (d *delegation) takeSequencedEntries() {
	c, state := d.core, &d.routing
	if state.permit.Number == 0 {
		return
	}
	for _, entry := range d.grant.TakeSequenced() {
		if !c.HasSequencedEntries() && d.permits.sequenced.GetLength() > 0 {
			d.permits.sequenced = fifo.Queue[Position]{}
		}
		c.log.appendEntries(entry)
		d.permits.sequenced.Push(Position{entry.Index, entry.Term})
		state.submittedIndex = entry.Index
		for _, follower := range c.leader.followers {
			if follower.route.isActive {
				follower.sent = entry.Index
			}
		}
	}
}

// updatePermit sets the permit of the next submission, and reports whether the service needs it even without one.
func (d *delegation) updatePermit() (isDue bool) {
	state := &d.routing
	if !state.hasQuorum || d.permits.terms == (PermitTerms{}) {
		d.revokePermit()
		isDue, state.permit = state.permit.Number != 0, Permit{}
		return isDue
	}
	previous, next := &state.permit, d.newPermit()
	if previous.Number == 0 {
		d.permits.number++
	}
	age := previous.ComputeAge(next.Reading)
	// A backward step of a clock would make the service's time fall behind.
	isBehind := time.Duration(float64(next.Time-previous.Time)*(1+next.MaxClockDrift)) > age+time.Microsecond/2
	extension := next.Lifetime - max(previous.Lifetime-age, 0)
	isDue = previous.Number == 0 || state.isPermitRevoked || next.TargetSlots != previous.TargetSlots || isBehind || extension.Abs() >= minPermitExtension
	if isDue {
		next.Number = d.permits.number
		state.permit, state.isPermitRevoked = next, false
	}
	return isDue
}

// newPermit follows advanceLogClock.
func (d *delegation) newPermit() Permit {
	c, logClock := d.core, &d.core.leader.logClock
	permit := Permit{PermitTerms: d.permits.terms, Time: c.convertLogClock(logClock), Reading: logClock.reading, MaxClockDrift: c.config.Timing.MaxClockDrift}
	elapsed := time.Duration(float64(permit.Time-logClock.start) * (1 + permit.MaxClockDrift))
	// The service may have appended the last entry after logClock.reading, and must not count the time between them again.
	if lead := elapsed - logClock.elapsed; lead > 0 && !defect.PermitReadingStale {
		permit.Reading = clock.Reading{Raw: permit.Reading.Raw.Add(lead), Boot: permit.Reading.Boot.Add(lead)}
	}
	if !c.clockStop.isActive {
		permit.Lifetime = max(min(logClock.limit-elapsed, c.config.Timing.getMaxClockInterval()), 0)
	}
	for _, follower := range c.leader.followers {
		if follower.route.isActive {
			permit.TargetSlots |= 1 << follower.route.slot
		}
	}
	return permit
}

func (d *delegation) renewPermit() {
	submission := &d.routing.submission
	if *submission = (Submission{IsRenewal: true, Permit: d.routing.permit, Targets: submission.Targets[:0]}); !d.grant.SubmitEntries(submission) {
		d.closeGrant()
	}
}
