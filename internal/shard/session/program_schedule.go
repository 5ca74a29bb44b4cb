package session

import (
	"maps"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A program waits while another write of its keys is in flight, and runs again if one overtakes it. So that it cannot starve,
// it then reserves its slot: the writes that arrive later wait for it, and so do the holds that become due. A write whose
// refusal depends on unapplied writes does the same. Reservations affect only the order, never a result.

// programSchedule is the state that the programs of a Group share.
type programSchedule struct {
	inlineWorkspace, backgroundWorkspace *kv.Workspace
	// isWorkerBusy is true while a program runs in the background. Only one does, which bounds their memory.
	isWorkerBusy bool
	workerQueue  []workerRequest
	reservations map[int]reservation
	// blocked sessions try their next write again once the state has changed, or isWakeDue is set.
	blocked   []*Session
	isWakeDue bool
	// completedCount is Replica.CountCompletedBatches when they last did.
	completedCount uint64
}

type reservation struct {
	session   *Session
	sequence  uint64
	startTime clock.Instant
}

// isValid is false once the program has been proposed or answered, and while it waits for its client.
func (r reservation) isValid() bool {
	s := r.session
	return s != nil && s.nextWrite != nil && s.nextWrite.sequence == r.sequence && !s.connection.IsOutputFull()
}

func (s *Session) reserveSlot() {
	programs, r := &s.group.programs, s.nextWrite
	if programs.reservations == nil {
		programs.reservations = map[int]reservation{}
		s.group.Replica.ObserveReservations(s.group.getReservationAge)
	}
	if !programs.reservations[r.slot].isValid() {
		programs.reservations[r.slot] = reservation{s, r.sequence, s.group.Host.Now()}
	}
}

// getReservationAge returns 0 for a slot that is not reserved.
func (g *Group) getReservationAge(keySlot int) time.Duration {
	if reserved := g.programs.reservations[keySlot]; reserved.isValid() {
		return g.Host.Now().Sub(reserved.startTime)
	}
	return 0
}

func (s *Session) releaseSlot() {
	if programs := &s.group.programs; programs.reservations[s.nextWrite.slot].session == s {
		delete(programs.reservations, s.nextWrite.slot)
		s.group.requestWake()
	}
}

func (g *Group) requestWake() { g.programs.isWakeDue, g.HasReplicaInput = true, true }

// isBehindReservation reports whether the next write must wait for a program of another session.
func (s *Session) isBehindReservation() bool {
	if len(s.group.programs.reservations) == 0 {
		return false
	}
	reserved := s.group.programs.reservations[s.nextWrite.slot]
	return reserved.session != s && reserved.isValid() && s.nextWrite.arrivalTime > reserved.startTime
}

// blockNextWrite returns errBlocked.
func (s *Session) blockNextWrite() error {
	if programs := &s.group.programs; !s.isBlocked {
		s.isBlocked, programs.blocked = true, append(programs.blocked, s)
	}
	s.connection.SchedulePoll()
	return errBlocked
}

// resumeBlockedWrites must follow the replica's Process.
func (g *Group) resumeBlockedWrites() {
	programs := &g.programs
	if len(programs.blocked)+len(programs.reservations) == 0 {
		return
	}
	reservedCount, completedCount := len(programs.reservations), g.Replica.CountCompletedBatches()
	maps.DeleteFunc(programs.reservations, func(_ int, reserved reservation) bool { return !reserved.isValid() })
	if programs.isWakeDue || len(programs.reservations) < reservedCount || completedCount != programs.completedCount {
		programs.completedCount = completedCount
		programs.wakeBlocked()
	}
}

func (p *programSchedule) wakeBlocked() {
	for _, s := range p.blocked {
		if s.isBlocked = false; !s.isClosed {
			s.connection.ScheduleAdvance()
		}
	}
	clear(p.blocked)
	p.blocked, p.isWakeDue = p.blocked[:0], false
}
