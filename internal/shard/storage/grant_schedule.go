package storage

import (
	"cmp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// serviceTimeout is how long a write waits for the service before it goes to the node's own log.
	serviceTimeout = 100 * time.Millisecond
	// grantRetryDelay follows a timeout or a refusal, so that a slow service delays few writes. It doubles, up to
	// maxRetryShift times, while grants end without a record, as those of a shard's second member on one machine do.
	grantRetryDelay = 2 * time.Second
	maxRetryShift   = 5
	// A checkpoint is due at defaultCheckpointSize bytes of consumed records, which bounds what each cycle of the shared log
	// repeats, or after checkpointInterval, which keeps the label and the peers' batch reports recent.
	defaultCheckpointSize = 64 << 10
	checkpointInterval    = time.Second
	// maxConsumedSize closes a grant whose checkpoints stall, before it fills the shared log.
	maxConsumedSize = 1 << 20
	// grantIdleTimeout closes an unused grant, so that an idle node depends on no shared log.
	grantIdleTimeout = 2 * time.Second
)

// Service connects a store to the machine service. Its methods run on the event loop, and never block.
type Service interface {
	// OfferGrant passes terms and grant.SegmentSize fresh zero bytes to the service. They are valid until the next call.
	OfferGrant(terms grant.Terms) (memory []byte, err error)
	// WakeService follows each submitted record.
	WakeService()
	// AllowsGrants is false while the node must use only its own log.
	AllowsGrants() bool
}

// grantSchedule is the part of a grantWriter that only affects speed.
type grantSchedule struct {
	// log is zero while no service is attached.
	log SharedLogReference
	// isServiceStalled is true from a timeout until the service's next signal.
	isServiceStalled bool
	// isCheckpointRequested is true from RequestCheckpoint until the next own batch.
	isCheckpointRequested bool
	// observer replaces Options.WriteObserver, which then sees each AppendWrite once and no checkpoint.
	observer                                   WriteObserver
	checkpointSize                             int
	now, submitTime, checkpointTime, retryTime clock.Instant
	// useTime is that of the last submission, or of the AdvanceGrant that cleared hasNewRecords.
	useTime       clock.Instant
	hasNewRecords bool
	retryShift    int
}

func (g *grantSchedule) applyOptions(options *Options) {
	g.checkpointSize = cmp.Or(options.CheckpointSize, defaultCheckpointSize)
	if options.Service != nil {
		g.observer, options.WriteObserver = options.WriteObserver, nil
	}
}

func (g *grantSchedule) postponeGrants() {
	g.retryTime, g.retryShift = g.now.Add(grantRetryDelay<<g.retryShift), min(g.retryShift+1, maxRetryShift)
}

func (g *grantSchedule) isCheckpointDue(consumedSize int) bool {
	return g.isCheckpointRequested || consumedSize >= g.checkpointSize || consumedSize > 0 && g.now.Sub(g.checkpointTime) >= checkpointInterval
}

// AttachService selects the shared log of later grants. The zero value selects none. AdvanceGrant must follow.
func (s *Store) AttachService(log SharedLogReference) {
	g := &s.grants
	g.log, g.isServiceStalled, g.retryTime, g.retryShift = log, false, 0, 0
}

// HandleServiceSignal is called when the service has woken the node. AdvanceGrant must follow.
func (s *Store) HandleServiceSignal() { s.grants.isServiceStalled = false }

// RequestCheckpoint is called when the service is late in storing the commits that it has acknowledged. AdvanceGrant must follow.
func (s *Store) RequestCheckpoint() { s.grants.isCheckpointRequested = s.grants.segment != nil }

// AdvanceGrant consumes what the service has published, and may complete the pending AppendWrite.
// After LoadContents, the caller runs it in each iteration of the event loop, before any AppendWrite.
func (s *Store) AdvanceGrant(now clock.Instant) {
	g := &s.grants
	if s.options.Service == nil {
		return
	}
	g.now = now
	if g.advanceWrite(); now >= g.getTimeoutTime() {
		s.options.Logger.Warn("the machine service has not synced a write in time", "timeout", serviceTimeout)
		g.isServiceStalled, g.retryShift = true, 0
		g.postponeGrants()
		g.advanceWrite()
		s.options.Service.WakeService()
	}
}

// GetGrantDeadline returns the instant by which AdvanceGrant must be called again.
// The core must then take the progress too.
func (s *Store) GetGrantDeadline() clock.Instant {
	g := &s.grants
	if s.options.Service != nil && (g.isSubmissionSynced() || !g.isWriting && g.isOwnBatchDue() || g.segment == nil && g.taken.ID != 0) {
		return g.now
	}
	return g.getTimeoutTime()
}

// NamesGrant reports whether a restart would need a shared log, now or after the batch in flight.
func (s *Store) NamesGrant() bool {
	return s.grants.named.id != 0 || s.grants.naming.id != 0 || s.grants.hasFailedWithGrant
}

// NamesDetachedLog is NamesGrant for the logs other than that of the last AttachService. After a failed batch it equals NamesGrant.
func (s *Store) NamesDetachedLog() bool {
	g := &s.grants
	return g.named.id != 0 && g.named.log != g.log && !defect.NamedLogReleased || g.naming.id != 0 && g.naming.log != g.log || g.hasFailedWithGrant
}

// ReleaseGrant syncs the replayed entries to the node's own log, and then calls done on the event loop.
// If NamesGrant is true after LoadContents, the caller must wait for that before it acts on the contents.
func (s *Store) ReleaseGrant(done func(error)) {
	s.ReportReplay()
	s.grants.onReleased = done
	s.grants.advanceWrite()
}

// ObserveReplay sets the function that ReportReplay calls.
func (s *Store) ObserveReplay(observe func(lastIndex raft.Index)) { s.grants.onReplayed = observe }

// ReportReplay passes the end of the replayed entries of a grant, if there is one, to the observer. It runs on the event
// loop, after a trusted PreviewContents and before LoadContents, or as the first step of ReleaseGrant.
func (s *Store) ReportReplay() {
	if g := &s.grants; g.onReplayed != nil && g.terms.ID != 0 {
		g.onReplayed(g.lastIndex)
	}
}

// GetSyncedGrantIndex returns the last consumed index of the grant that the last synced batch names, or 0 if that names none.
// It must not be called during LoadContents.
func (s *Store) GetSyncedGrantIndex() raft.Index {
	if s.grants.named.id == 0 {
		return s.grants.finalGrantIndex
	}
	return s.grants.lastIndex
}
