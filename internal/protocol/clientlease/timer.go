// Package clientlease lets a client time the leader's lease on its own clock, so that no freeze of the
// leader's clocks can make its reads stale (journal/client-timed-lease.md). It has no I/O or clock of its own.
//
// The client reads its clock and sends a probe. The reply names a round that the leader sends afterwards. Once
// a later reply shows that round as confirmed, a majority has begun a promise after that clock reading. Until
// the promises can have ended, the client accepts lease reads. At any other time it asks for quorum reads.
package clientlease

import (
	"cmp"
	"time"
)

const (
	// probesPerLease lets a lease outlast about five intervals without a confirmed round.
	probesPerLease = 8
	// acquisitionInterval is the shortest time between two probes without a lease.
	acquisitionInterval = 25 * time.Millisecond
)

// Probe is a CLIENT LEASE request.
type Probe struct {
	// AcceptsLease applies to the reads that follow on the connection. If it is false, they are quorum reads.
	AcceptsLease bool
	// Window, unless 0, bounds the time from the confirmed probe to the start of those reads.
	Window   time.Duration
	sendTime time.Duration
}

// Timer is the client's lease on one connection. The zero value is that of a new connection.
type Timer struct {
	// confirmedTime is the send time of the newest confirmed probe. The windows are those of its report.
	confirmedTime, window, minWindow time.Duration
	// declinedUntil ends the quorum reads that follow a late reply.
	declinedUntil time.Duration
	lastProbe     Probe
	hasSentProbe  bool
	// pendingReport answered the oldest probe whose round is not known to be confirmed.
	pendingReport    Report
	pendingSendTime  time.Duration
	hasPendingReport bool
}

// PrepareRead returns the probe that must precede the next reads on the connection, if there is one.
// The caller must read now from a monotonic clock after the calls that requested those reads began.
func (t *Timer) PrepareRead(now time.Duration) (probe Probe, isDue bool) {
	probe, interval := Probe{AcceptsLease: t.declinedUntil <= now && now < t.confirmedTime+t.window, sendTime: now}, acquisitionInterval
	if probe.AcceptsLease {
		interval, probe.Window = cmp.Or(t.minWindow, t.window)/probesPerLease, t.selectWindow(now)
	}
	if t.hasSentProbe && probe.AcceptsLease == t.lastProbe.AcceptsLease && probe.Window == t.lastProbe.Window && now-t.lastProbe.sendTime < interval {
		return Probe{}, false
	}
	t.lastProbe, t.hasSentProbe = probe, true
	return probe, true
}

// selectWindow prefers the shortest window, which every lease covers, while half of it remains for the replies.
func (t *Timer) selectWindow(now time.Duration) time.Duration {
	if t.minWindow == 0 || now < t.confirmedTime+t.minWindow/2 {
		return t.minWindow
	}
	return t.window
}

// GetWindow returns the Window that applies to the reads of the last PrepareRead.
func (t *Timer) GetWindow() time.Duration { return t.lastProbe.Window }

// AcceptReply reports whether a reply that has arrived by now is within the window of its read, which is not 0.
// A later one is linearizable too, but a frozen leader may have produced it while a successor served. The caller
// repeats that read, and gets quorum reads for one shortest window, so that the repetition cannot be late too.
func (t *Timer) AcceptReply(window, now time.Duration) bool {
	if now < t.confirmedTime+window {
		return true
	}
	t.declinedUntil = now + t.minWindow
	return false
}

// HandleReport takes the reply to probe.
func (t *Timer) HandleReport(probe Probe, report Report) {
	if !t.confirmPendingProbe(report) && report.Term != 0 && report.Term == t.pendingReport.Term {
		return
	}
	t.pendingReport, t.pendingSendTime, t.hasPendingReport = report, probe.sendTime, true
	// A report that has waited behind a quorum read confirms its own probe.
	t.confirmPendingProbe(report)
}

// confirmPendingProbe extends the lease if report confirms a round that was sent after the pending probe. If the node
// did not lead when that probe arrived, each of its rounds was.
func (t *Timer) confirmPendingProbe(report Report) (isConfirmed bool) {
	pending := t.pendingReport
	isConfirmed = t.hasPendingReport && (pending.Term == 0 || pending.Term == report.Term) && report.ConfirmedRound >= max(pending.NextRound, 1)
	if isConfirmed {
		t.confirmedTime, t.window, t.minWindow = t.pendingSendTime, report.Duration, report.MinWindow
	}
	return isConfirmed
}
