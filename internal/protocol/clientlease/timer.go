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
	// latencyMarginFactor gives, from the latency of a probe, the part of a window that must remain for the reply to a read.
	latencyMarginFactor = 2
	// maxWindowFactor gives, from the shortest window, the one that a slow leader gets before it has reported a longer one.
	maxWindowFactor = 8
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
	// Suspension may be nil. While it is active, no probe accepts the lease.
	Suspension *Suspension

	// confirmedTime is the send time of the newest confirmed probe. The windows are those of the last report.
	confirmedTime, window, minWindow time.Duration
	// Until declinedUntil, reads state no window up to declinedWindow, which a reply has missed.
	declinedUntil, declinedWindow time.Duration
	// latency is that of the last answered probe, or the wait since waitStart if that is longer. Both end at readTime,
	// the last PrepareRead, so a connection that awaits each reply has none.
	latency, waitStart, readTime time.Duration
	isAwaitingReport             bool
	lastProbe                    Probe
	hasSentProbe                 bool
	// pendingReport answered the oldest probe whose round is not known to be confirmed.
	pendingReport    Report
	pendingSendTime  time.Duration
	hasPendingReport bool
}

// PrepareRead returns the probe that must precede the next reads on the connection, if there is one.
// The caller must read now from a monotonic clock after the calls that requested those reads began.
func (t *Timer) PrepareRead(now time.Duration) (probe Probe, isDue bool) {
	if t.readTime = now; t.isAwaitingReport {
		t.latency = max(t.latency, now-t.waitStart)
	}
	probe, interval := t.selectProbe(now), acquisitionInterval
	if probe.AcceptsLease {
		interval = cmp.Or(t.minWindow, t.window) / probesPerLease
	}
	if t.hasSentProbe && probe.AcceptsLease == t.lastProbe.AcceptsLease && probe.Window == t.lastProbe.Window && now-t.lastProbe.sendTime < interval {
		return Probe{}, false
	}
	if t.lastProbe, t.hasSentProbe = probe, true; !t.isAwaitingReport {
		t.isAwaitingReport, t.waitStart = true, now
	}
	return probe, true
}

// selectProbe prefers the shortest window, which every lease covers, while half of it remains. It states no window
// that the replies would miss, because a quorum read is faster than a repeated one.
func (t *Timer) selectProbe(now time.Duration) Probe {
	isUsable := func(window, margin time.Duration) bool {
		return now+max(margin, latencyMarginFactor*t.latency) < t.confirmedTime+window && (now >= t.declinedUntil || window > t.declinedWindow)
	}
	switch {
	case t.Suspension.IsActive(now):
		return Probe{sendTime: now}
	case t.minWindow == 0:
		return Probe{AcceptsLease: now < t.confirmedTime+t.window, sendTime: now}
	case isUsable(t.minWindow, t.minWindow/2):
		return Probe{AcceptsLease: true, Window: t.minWindow, sendTime: now}
	case isUsable(t.window, 0):
		return Probe{AcceptsLease: true, Window: t.window, sendTime: now}
	}
	// A leader that has turned slow is lengthening its promises, but its reports wait behind quorum reads.
	if window := min(maxWindowFactor*t.minWindow, time.Hour); t.latency >= t.minWindow/probesPerLease && now >= t.declinedUntil && isUsable(window, 0) {
		return Probe{AcceptsLease: true, Window: window, sendTime: now}
	}
	return Probe{sendTime: now}
}

// GetWindow returns the Window that applies to the reads of the last PrepareRead.
func (t *Timer) GetWindow() time.Duration { return t.lastProbe.Window }

// AcceptsLease reports whether the reads of the last PrepareRead may be lease reads.
func (t *Timer) AcceptsLease() bool { return t.lastProbe.AcceptsLease }

// AcceptReply reports whether a reply that has arrived by now is outside a Suspension, and within the window of its read, if that is not 0.
// A later one is linearizable too, but a frozen leader may have produced it while a successor served. The caller
// repeats that read, and for one shortest window gets a longer window or quorum reads, so that the repetitions end.
func (t *Timer) AcceptReply(window, now time.Duration) bool {
	if t.Suspension.IsActive(now) {
		return false
	}
	if window == 0 || now < t.confirmedTime+window {
		return true
	}
	if now >= t.declinedUntil {
		t.declinedWindow = 0
	}
	t.declinedUntil, t.declinedWindow = now+t.minWindow, max(t.declinedWindow, window)
	return false
}

// HandleReport takes the reply to probe.
func (t *Timer) HandleReport(probe Probe, report Report) {
	t.latency, t.waitStart, t.isAwaitingReport = t.readTime-probe.sendTime, probe.sendTime, probe.sendTime < t.lastProbe.sendTime
	if t.minWindow != 0 && report.MinWindow != 0 {
		t.window = report.Duration // Any window is safe, because the node compares it with its current lease.
	}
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
