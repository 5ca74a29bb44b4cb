package gateway

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// A reply of 512 KiB takes a worker and a leader as long as a hundred small requests. So a worker paces large replies and
// scans by the latency of its payments, as a leader paces bulk writes (journal/bulk-class.md).

const (
	// largeReplySize is the expected size from which a session's reads are bulk work.
	largeReplySize = 64 << 10
	// A byte of a bulk write costs as much as replySizeDivisor bytes of a large reply, or scanSizeDivisor bytes of scanned keys.
	replySizeDivisor, scanSizeDivisor = 64, 8
)

// bulkReads is the queue of the sessions whose next request is a bulk read.
type bulkReads struct {
	pacer   writepolicy.Pacer
	waiting fifo.Queue[*session]
	// host and timer are nil until a session waits.
	host  routing.Host[*request]
	timer routing.Timer
}

// isBulkRead is false for a session whose payments would wait behind r.
func (s *session) isBulkRead(r *request) bool {
	return (s.expectedReplySize >= largeReplySize && s.hasHadReply || r.class == routing.Scan) && s.backend.coarseTime >= s.paymentEndTime
}

// admitRead reports whether the read r may start now. Otherwise resumeSessions runs its session later.
func (b *bulkReads) admitRead(r *request) bool {
	s := r.session
	if b.pacer.IsOpen() || !s.isBulkRead(r) {
		return true
	}
	if !s.awaitsBulkRead {
		s.awaitsBulkRead = true
		if b.waiting.Push(s); b.timer == nil {
			b.host = s.backend.wrapHost(&shardRoute{backend: s.backend})
			b.timer = b.host.NewTimer(b.resumeSessions)
		}
		if b.waiting.GetLength() == 1 {
			b.timer.Reset(0)
		}
	}
	return false
}

// recordStart charges the expected reply to a read that starts.
func (b *bulkReads) recordStart(r *request) {
	if s := r.session; s.isBulkRead(r) {
		cost := s.expectedReplySize / replySizeDivisor
		if r.class == routing.Scan {
			cost = min(s.expectedReplySize, largeReplySize) / scanSizeDivisor
		}
		b.pacer.RecordBulkWork(clock.Instant(s.backend.coarseTime), cost)
	}
}

// recordPayment takes the latency of a write with a request ID.
func (b *bulkReads) recordPayment(now, latency time.Duration) {
	b.pacer.RecordLatency(clock.Instant(now), latency)
	b.pacer.CountPayments(1)
	if b.waiting.GetLength() == 0 {
		b.pacer.AdvanceTime(clock.Instant(now))
	}
}

// resumeSessions runs the sessions in rotation while the pacer is open.
func (b *bulkReads) resumeSessions() {
	now := clock.Instant(b.host.ReadClock())
	b.pacer.AdvanceTime(now)
	for count := b.waiting.GetLength(); count > 0 && b.pacer.IsOpen(); count-- {
		if s := b.waiting.Pop(); !s.isClosed {
			s.awaitsBulkRead = false
			s.RestartTimeout()
			s.RunQueue()
			s.client.FinishCallback()
		}
	}
	if b.waiting.GetLength() > 0 {
		// Timely payments shorten the delay.
		b.timer.Reset(min(b.pacer.GetResumeTime().Sub(now), routing.MonitorInterval))
	}
}
