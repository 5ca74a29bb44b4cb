package mover

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// defaultStepSize bounds the time for which applying one step delays the target's reads, as a full batch of writes does.
	defaultStepSize = 16 << 10
	// retryDelay follows a round without progress.
	retryDelay = 5 * time.Millisecond
	// maxSourceStall bounds a stall of the source's log time during an import. Twice that is below any retention with its margin.
	maxSourceStall = 30 * time.Second
)

// The causes of a cancellation, besides the argument of Cancel, replica.ErrImportTooLarge and the errors of an Export.
var (
	ErrStalled    = errors.New("the move has made no progress")
	errTimeOffset = errors.New("a stall of the source's log time would postpone the expiry of only some records")
	ErrSuperseded = errors.New("a shard has ended the plan, or has begun a later plan or epoch")
)

// Plan describes a move. It must be recorded before any Mover runs it. Both shards must have applied kv.StepAdopt.
// A shard takes part in one move at a time, in the order of their IDs.
type Plan struct {
	ID          kv.MoveID
	Slots       slot.Set
	TargetShard int
	// These are the epochs that the shards had when ID was drawn.
	SourceEpoch, TargetEpoch raft.Epoch
}

// ComputeImportLimit returns the size up to which a move may fill its target. The rest of memoryLimit is left to the target's own writes.
func ComputeImportLimit(memoryLimit int64) int64 { return memoryLimit - memoryLimit/10 }

// Options configures a Mover.
type Options struct {
	Plan
	Source Source
	Target Target
	// ExportID must be random, and differ between all movers of the plan.
	ExportID uint64
	// StallTimeout is the time without progress after which a move that is not released is cancelled.
	StallTimeout time.Duration
	// IsCongested reports whether a faster copy would delay clients. It then lasts about MaxCopyDuration, which has a default.
	IsCongested     func() bool
	MaxCopyDuration time.Duration
	// StepSize is the size of the records or effects in one step. It has a default.
	StepSize int
}

// Outcome is the state of a move.
type Outcome uint8

// The outcomes.
const (
	OutcomePending Outcome = iota
	// OutcomeMoved means that the target has served the slots. The source may still be purging them.
	OutcomeMoved
	// OutcomeCancelled means that the plan will never move the slots. Another attempt needs a new ID.
	OutcomeCancelled
	// OutcomeInterrupted means that a shard has begun a new epoch. Only a Reassignment ends the move.
	OutcomeInterrupted
)

// progress changes with each applied step of a move.
type progress struct {
	sourcePhase, targetPhase kv.MovePhase
	chunkCount               uint64
	position                 kv.EffectPosition
}

// Mover drives one Plan. The caller must close it.
type Mover struct {
	options Options
	pacer   pacer
	copier  copier
	limiter writeLimiter
	// progress holds the maximum of each field that any status has shown. It last changed at progressTime, unless !hasStarted.
	progress     progress
	progressTime clock.Instant
	hasStarted   bool
	// openingOffset, if hasOpeningOffset, is the first kv.Move.TimeOffset in a status. Both shards last answered at statusTime.
	openingOffset    raft.LogTime
	hasOpeningOffset bool
	statusTime       clock.Instant
	cause            error
	// The steps for each shard carry the timestamp of the other's last status, which has caused them.
	sourceFloor, targetFloor kv.Timestamp
}

// New returns an error if no shard would accept the plan.
func New(options Options) (*Mover, error) {
	if err := kv.ValidateMoveSlots(options.Slots); err != nil {
		return nil, err
	}
	options.StepSize = cmp.Or(options.StepSize, defaultStepSize)
	return &Mover{options: options, pacer: pacer{maxDuration: cmp.Or(options.MaxCopyDuration, defaultCopyDuration)}}, nil
}

// Cancel makes AdvanceMove end the move, unless the source releases the slots first.
func (m *Mover) Cancel(cause error) { m.cause = cmp.Or(m.cause, cause) }

// GetCause returns the reason for OutcomeCancelled.
func (m *Mover) GetCause() error { return cmp.Or(m.cause, ErrSuperseded) }

// Close ends the source's export.
func (m *Mover) Close() { m.copier.closeExport() }

// AdvanceMove reads both shards, and proposes at most one step, or one run of chunks or effects. While the outcome is pending, the caller
// repeats the call after delay, also after an error.
func (m *Mover) AdvanceMove(now clock.Instant) (outcome Outcome, delay time.Duration, err error) {
	source, err := m.options.Source.ReadStatus()
	if err != nil {
		return OutcomePending, retryDelay, fmt.Errorf("read the source: %w", err)
	}
	target, err := m.options.Target.ReadStatus()
	if err != nil {
		return OutcomePending, retryDelay, fmt.Errorf("read the target: %w", err)
	}
	if outcome = m.options.decideOutcome(&source, &target); outcome != OutcomePending {
		return outcome, 0, nil
	}
	m.sourceFloor, m.targetFloor = target.Timestamp, source.Timestamp
	m.checkProgress(now, &source, &target)
	m.checkTimeOffset(now, &target)
	delay, err = m.proposeNextStep(now, &source, &target)
	if errors.Is(err, replica.ErrImportTooLarge) {
		m.Cancel(err)
	}
	return OutcomePending, delay, err
}

// hasEnded reports whether a shard has no part in p, now and in every later state.
func (p *Plan) hasEnded(status *Status) bool {
	return status.HighestID >= p.ID && status.GetPhase(p.ID) == kv.PhaseIdle
}

func (p *Plan) isActivated(target *Status) bool {
	return target.GetRun(p.Slots[0].First).Version >= p.ID
}

func (p *Plan) decideOutcome(source, target *Status) Outcome {
	switch {
	case source.Epoch > p.SourceEpoch || target.Epoch > p.TargetEpoch:
		return OutcomeInterrupted
	case !p.hasEnded(source) || !p.hasEnded(target):
		return OutcomePending
	case p.isActivated(target):
		return OutcomeMoved
	}
	return OutcomeCancelled
}

func (m *Mover) checkProgress(now clock.Instant, source, target *Status) {
	next, id := m.progress, m.options.ID
	next.sourcePhase, next.targetPhase = max(next.sourcePhase, source.GetPhase(id)), max(next.targetPhase, target.GetPhase(id))
	if target.Move.ID == id {
		if next.chunkCount = max(next.chunkCount, target.Move.ChunkCount); next.position.IsBefore(target.Move.Position) {
			next.position = target.Move.Position
		}
	}
	if next != m.progress || !m.hasStarted {
		m.progress, m.progressTime, m.hasStarted = next, now, true
	} else if now.Sub(m.progressTime) >= m.options.StallTimeout {
		m.Cancel(fmt.Errorf("%w for %v", ErrStalled, m.options.StallTimeout))
	}
}

// checkTimeOffset cancels the move if later effects have, or may get, a much higher offset than the copied records.
// A hold would then outlast its raises. The target learns of a stall only with an effect, which may be in the remainder.
func (m *Mover) checkTimeOffset(now clock.Instant, target *Status) {
	if !target.GetPhase(m.options.ID).IsImport() {
		return
	}
	if !m.hasOpeningOffset {
		m.openingOffset, m.hasOpeningOffset, m.statusTime = target.Move.TimeOffset, true, now
	}
	if stall := max(time.Duration(target.Move.TimeOffset-m.openingOffset), now.Sub(m.statusTime)); stall > maxSourceStall {
		m.Cancel(fmt.Errorf("%w by up to %v", errTimeOffset, stall.Round(time.Second)))
	}
	m.statusTime = now
}

func (m *Mover) proposeNextStep(now clock.Instant, source, target *Status) (delay time.Duration, err error) {
	plan := &m.options.Plan
	isFollowing := target.GetPhase(plan.ID) == kv.PhaseFollowing
	switch phase := source.GetPhase(plan.ID); {
	case phase == kv.PhaseReleased && (plan.isActivated(target) || isFollowing && defect.Move == defect.FinishBeforeActivate):
		return m.proposeToSource(kv.MoveStep{Kind: kv.StepFinish, Rate: m.pacer.rate})
	case phase == kv.PhaseReleased:
		return m.proposeToTarget(kv.MoveStep{Kind: kv.StepActivate, Position: source.Move.Position, Data: source.Move.Remainder, SourceTime: source.Move.ReleaseTime})
	case plan.hasEnded(source), isFollowing && phase == kv.PhaseIdle && defect.Move == defect.DiscardOnStaleStatus:
		return m.proposeToTarget(kv.MoveStep{Kind: kv.StepDiscard})
	case m.cause != nil || plan.hasEnded(target):
		return m.proposeToSource(kv.MoveStep{Kind: kv.StepCancel})
	case phase == kv.PhaseIdle && !source.CanBegin(plan.Slots, kv.SlotServed):
		return retryDelay, nil
	case phase == kv.PhaseIdle:
		return m.proposeToSource(kv.MoveStep{Kind: kv.StepBegin, Slots: plan.Slots, Target: kv.MoveTarget{Shard: plan.TargetShard, Epoch: plan.TargetEpoch}})
	case !target.GetPhase(plan.ID).IsImport():
		return m.openImport(source, target)
	case target.Move.ExportID != m.options.ExportID && defect.Move != defect.ExportsMixed:
		// Replicas order their records differently, and only the mover that has opened the import knows its first offset.
		// The others wait for it until StallTimeout.
		return retryDelay, nil
	}
	return m.continueImport(now, isFollowing)
}

// The following methods return a delay of 0 only if the step was applied.

func (m *Mover) proposeToSource(step kv.MoveStep) (delay time.Duration, err error) {
	step.ID, step.Epoch, step.Timestamp = m.options.ID, m.options.SourceEpoch, m.sourceFloor
	isApplied, err := m.options.Source.ProposeStep(step)
	return convertResult(&step, isApplied, err)
}

func (m *Mover) proposeToTarget(step kv.MoveStep) (delay time.Duration, err error) {
	m.addressToTarget(&step)
	isApplied, err := m.options.Target.ProposeStep(step)
	return convertResult(&step, isApplied, err)
}

func (m *Mover) addressToTarget(step *kv.MoveStep) {
	step.ID, step.Epoch, step.Timestamp = m.options.ID, m.options.TargetEpoch, m.targetFloor
}

func convertResult(step *kv.MoveStep, isApplied bool, err error) (delay time.Duration, _ error) {
	switch {
	case errors.Is(err, replica.ErrImportTooLarge):
		return retryDelay, err
	case err != nil:
		return retryDelay, fmt.Errorf("propose a step of kind %d for plan %d: %w", step.Kind, step.ID, err)
	case !isApplied:
		return retryDelay, nil
	}
	return 0, nil
}
