// Package schedule orders the loads, transfers and snapshots of the nodes that share a host (journal/host-schedule.md).
//
// The nodes share one Table, and each decides for itself whether its work is among the first that fit. No process
// arbitrates, and a row expires unless its owner renews it, so a paused or killed node delays the others only briefly.
// The order affects only speed.
package schedule

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	rowCount = 2048
	// rowLifetime exceeds the lag of a busy event loop.
	rowLifetime = 3 * time.Second
	// A Ticket must be requested again within PollInterval while it waits, and within RenewalInterval while it runs.
	PollInterval    = 10 * time.Millisecond
	RenewalInterval = rowLifetime / 6
)

// Resource is what limits a kind of work.
type Resource uint32

const (
	// ResourceRestore is the CPUs and the memory that build a state from a snapshot.
	ResourceRestore Resource = iota
	// ResourceDisk is the bandwidth that writes or sends a snapshot.
	ResourceDisk
)

// Table holds the work that waits or runs. It has no pointers, so processes can share it. The zero value is empty.
type Table struct{ rows [rowCount]row }

type row struct {
	// deadline is the clock.Instant from which the row is free. Its owner changes it only by a compare-and-swap.
	deadline atomic.Int64
	// startTime breaks ties of priority.
	startTime, memorySize atomic.Int64
	resource, priority    atomic.Uint32
	isRunning             atomic.Bool
}

// Host is one node's view of the schedule. Clock must be the same for all users of Table.
type Host struct {
	Table    *Table
	Clock    clock.Clock
	CPUCount int
	// StartSpread is the time within which the nodes of the host start together.
	StartSpread time.Duration
	// HasNoLeader, unless nil, reports whether the host is known to serve no requests.
	HasNoLeader func() bool
}

// Request describes work. It may change between the calls of one Ticket, except for its Resource.
type Request struct {
	Resource Resource
	// Priority is lower for earlier work.
	Priority uint32
	// Concurrency is the number of running or earlier requests for Resource at which this one waits.
	Concurrency int
	// MemorySize is what the work has yet to allocate. Unless it is 0, the sum over those requests and this one must not
	// exceed AvailableSize.
	MemorySize, AvailableSize int64
}

// Decision is the answer to a Request.
type Decision int

const (
	// Queued means that other work runs or comes first.
	Queued Decision = iota
	// Admitted lasts until Ticket.Release.
	Admitted
	// TooLarge means that the memory does not suffice, although no other work runs or comes first. It delays no later work.
	TooLarge
)

// Ticket is the place of one piece of work in a Table. The zero value is ready for use.
type Ticket struct {
	row *row
	// deadline is the value of row.deadline that shows the ownership.
	deadline, startTime clock.Instant
	decision            Decision
}

// IsAdmitted reports whether the last Submit has returned Admitted.
func (t *Ticket) IsAdmitted() bool { return t.decision == Admitted }

// Submit publishes or renews request, and decides whether the work may run.
func (t *Ticket) Submit(host *Host, request Request) Decision {
	now := host.Clock.Now().Raw
	if !t.renewRow(host.Table, now) {
		return t.decision
	}
	t.row.resource.Store(uint32(request.Resource))
	t.row.startTime.Store(int64(t.startTime))
	t.row.memorySize.Store(request.MemorySize)
	if !t.IsAdmitted() {
		// Of two nodes that decide at once, at least one then sees the other as running.
		if t.decision = t.decideRequest(host.Table, &request, now); t.IsAdmitted() {
			t.row.isRunning.Store(true)
			t.decision = t.decideRequest(host.Table, &request, now)
		}
	}
	if t.decision == TooLarge {
		request.Priority = lowestPriority
	}
	t.row.priority.Store(request.Priority)
	t.row.isRunning.Store(t.IsAdmitted())
	return t.decision
}

const lowestPriority = ^uint32(0)

// renewRow takes a free row if t has none, or has lost it by expiry. It returns false if the table is full.
func (t *Ticket) renewRow(table *Table, now clock.Instant) bool {
	previous := t.deadline
	t.deadline = max(now.Add(rowLifetime), previous)
	if t.row != nil && t.row.deadline.CompareAndSwap(int64(previous), int64(t.deadline)) {
		return true
	}
	if t.row == nil {
		t.startTime = now
	}
	for index := range table.rows {
		candidate := &table.rows[index]
		if deadline := candidate.deadline.Load(); isFree(deadline, now) && candidate.deadline.CompareAndSwap(deadline, int64(t.deadline)) {
			candidate.isRunning.Store(false)
			t.row = candidate
			return true
		}
	}
	t.row = nil
	return false
}

func isFree(deadline int64, now clock.Instant) bool {
	return deadline == 0 || clock.Instant(deadline) <= now
}

func (t *Ticket) decideRequest(table *Table, request *Request, now clock.Instant) Decision {
	count, memorySize, isBeforeOwnRow := 0, request.MemorySize, true
	for index := range table.rows {
		other := &table.rows[index]
		if other == t.row {
			isBeforeOwnRow = false
		} else if !isFree(other.deadline.Load(), now) && Resource(other.resource.Load()) == request.Resource &&
			(other.isRunning.Load() || other.precedesRequest(request.Priority, t.startTime, isBeforeOwnRow)) {
			count, memorySize = count+1, memorySize+other.memorySize.Load()
		}
	}
	switch fitsMemory := request.MemorySize == 0 || memorySize <= request.AvailableSize; {
	case fitsMemory && count < request.Concurrency:
		return Admitted
	case count == 0:
		return TooLarge
	}
	return Queued
}

func (r *row) precedesRequest(priority uint32, startTime clock.Instant, winsTie bool) bool {
	if other := r.priority.Load(); other != priority {
		return other < priority
	}
	other := clock.Instant(r.startTime.Load())
	return other < startTime || other == startTime && winsTie
}

// Release ends the work or the wait. It is idempotent, and t can be used again.
func (t *Ticket) Release() {
	if t.row != nil {
		t.row.deadline.CompareAndSwap(int64(t.deadline), 0)
	}
	*t = Ticket{}
}

// GetSubmitTime returns when Submit is next due, on the clock that has given now. It returns clock.Never for an unused ticket.
func (t *Ticket) GetSubmitTime(now clock.Instant) clock.Instant {
	switch {
	case t.deadline == 0:
		return clock.Never
	case t.IsAdmitted():
		return now.Add(RenewalInterval)
	}
	return now.Add(PollInterval)
}
