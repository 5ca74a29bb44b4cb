package sharedread

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Clock is the clock of the host, which the nodes share.
type Clock interface {
	clock.Clock
	// IsRunning reports whether the clock advances during the call.
	IsRunning() bool
}

// Batch checks reads from any number of nodes with one reading of Clock.
type Batch struct {
	Clock   Clock
	readers []*Reader
}

// RunReads calls read, and reports whether what it took from the results of GetState may reach a client (L3).
// read must have no other effect, because it may see torn data, and may then be cut short by a panic.
// It reports whether it has taken anything.
func (b *Batch) RunReads(read func() bool) (isValid bool) {
	isValid = runUntilPanic(read)
	readers := b.readers
	b.readers = readers[:0]
	for _, r := range readers {
		r.state, isValid = nil, isValid && (r.view.IsUnchanged() || defect.TornReadAccepted)
	}
	if !isValid || len(readers) == 0 {
		return false
	}
	hostTime, isRunning := b.Clock.Now(), b.Clock.IsRunning()
	for _, r := range readers {
		isValid = r.checkLease(hostTime, isRunning) && isValid
	}
	return isValid
}

// runUntilPanic discards the cause. If that is a corrupt table, the read then goes to its node, which reports it.
func runUntilPanic(read func() bool) (hasValues bool) {
	defer func() { _ = recover() }()
	return read()
}

// GetState, inside RunReads, returns the result of kv.View.BeginRead, or nil if the node of r has no lease.
func (b *Batch) GetState(r *Reader) *kv.State {
	if r.state == nil && r.MayHoldLease() {
		if r.state = r.view.BeginRead(r.lease.Table); r.state != nil {
			b.readers = append(b.readers, r)
		}
	}
	return r.state
}
