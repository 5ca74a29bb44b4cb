package session

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A connection's writes execute in order, so bulk writes would delay the payments behind them. A connection therefore has
// the class of its most urgent writes (journal/bulk-class.md).

const (
	// BulkSize is the size of a connection's unanswered requests above which its writes are bulk work.
	BulkSize = 16 << 10
	// PaymentMemory is the time after a payment in which a connection sends no bulk work.
	PaymentMemory = 10 * time.Second
	// bulkMemory is the time for which a connection stays in the class, although backpressure has shortened its queue.
	bulkMemory = 2 * time.Second
	// A paced write of a client without THROTTLED markers, whose timeout is unknown, waits for request_timeout / maxPacedWaitDivisor.
	maxPacedWaitDivisor = 3
)

// classEvidence is what a session knows of the class of its writes.
type classEvidence struct {
	// declared is writepolicy.Ordinary until DeclareClass.
	declared writepolicy.Class
	// paymentTime is the arrival of the last payment. bulkTime is when the queue was last deep, or paced.
	paymentTime, bulkTime clock.Instant
	unparsedSize          int
}

// DeclareClass states that the connection carries bulk work and accepts THROTTLED markers, or that its client also sends payments.
func (s *Session) DeclareClass(class writepolicy.Class) {
	if s.class.declared = class; class == writepolicy.Bulk {
		s.ReportThrottling()
	}
}

func (s *Session) markPayment(r *Request) { r.isPayment, s.class.paymentTime = true, r.arrivalTime }

// classifyWrite returns the class of nextWrite.
func (s *Session) classifyWrite(r *Request) writepolicy.Class {
	evidence := &s.class
	switch {
	case r.isPayment:
		return writepolicy.Payment
	case r.program != nil, evidence.declared == writepolicy.Payment, s.arrivalTime.Sub(evidence.paymentTime) < PaymentMemory:
		return writepolicy.Ordinary
	case s.queue.size+evidence.unparsedSize > BulkSize, evidence.declared == writepolicy.Bulk:
		evidence.bulkTime = s.arrivalTime
	case s.arrivalTime.Sub(evidence.bulkTime) >= bulkMemory:
		return writepolicy.Ordinary
	}
	if s.isInThrottleQueue && !s.backpressure.isEnabled && s.getHeldTime(r, s.group.Host.Now()) >= s.group.RequestTimeout/maxPacedWaitDivisor {
		return writepolicy.Ordinary
	}
	return writepolicy.Bulk
}
