// Package sharedread decides whether the machine service may answer a read from a leader's memory
// (journal/shared-memory-reads.md). After any refusal, the service forwards the read to the node.
package sharedread

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Options connect a Reader to its machine.
type Options struct {
	Clock clock.Clock
	// IsClockRunning is that of replica.Options.
	IsClockRunning func() bool
	// IsOwnerAlive reports whether the node still holds its directory. Its successor releases the lease at once.
	IsOwnerAlive func() bool
}

// Reader reads the keys of one Offer. It is not safe for concurrent use.
type Reader struct {
	options Options
	offer   *Offer
	view    *kv.TableView
	// lastStopTime is the last raw time at which the clocks may have lost time. A lease must start after it.
	lastStopTime clock.Instant
}

// NewReader takes the memory that came with offer. It knows nothing of earlier stops of the clocks, so it
// serves from the next renewal of the lease.
func NewReader(offer *Offer, memory []byte, options Options) (*Reader, error) {
	view, err := kv.NewTableView(memory)
	if err != nil {
		return nil, err
	}
	return &Reader{options: options, offer: offer, view: view, lastStopTime: options.Clock.Now().Raw}, nil
}

// ReadValue is a linearizable read of key, if isServed. The clock and the owner are checked after the value
// is read, because the process can pause between any two steps.
func (r *Reader) ReadValue(key []byte) (result kv.SharedValue, isServed bool) {
	if !r.offer.ownsSlot(slot.ComputeSlot(key)) {
		return result, false
	}
	result, isValid := r.view.ReadValue(key)
	return result, isValid && result.Lease.Term == r.offer.Term &&
		(result.Lease.IsValidAt(r.options.Clock.Now()) || defect.SharedReadIgnoresExpiry) &&
		(r.ProbeClock() && result.Lease.Start.Raw > r.lastStopTime || defect.SharedReadIgnoresStop) &&
		!r.view.IsClosed() && (r.options.IsOwnerAlive() || defect.SharedReadIgnoresOwner)
}

// ProbeClock reports whether the clocks run. If they do not, every lease that has started is void.
// A service also calls it periodically, as a node does in each iteration.
func (r *Reader) ProbeClock() bool {
	isRunning := r.options.IsClockRunning()
	if !isRunning {
		r.lastStopTime = r.options.Clock.Now().Raw
	}
	return isRunning
}
