package movehost

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/slotlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// reportInterval separates the queries to a leader that gets no steps, and the retries after an error.
	reportInterval = 50 * time.Millisecond
	// minStallTimeout is added to the time of a failover.
	minStallTimeout = 5 * time.Second
)

// hostedMove is one mover and its goroutine.
type hostedMove struct {
	host     *Host
	plan     mover.Plan
	mover    *mover.Mover
	target   *slotlink.Link
	exportID uint64
	client   slotlink.Client
	// cancellation ends with the first requestCancellation, or with the host.
	cancellation        context.Context
	requestCancellation context.CancelCauseFunc
	progress            atomic.Pointer[adminapi.MoveProgress]
	ended               chan struct{}
	// hostFailure, which is set before ended is closed, means that another node must run the mover.
	hostFailure error

	// These belong to the goroutine. pause lasts from the proposal of the release to the response to the activation.
	isTargetKnown bool
	copiedSize    int64
	releaseTime   time.Time
	pause         time.Duration
}

func (h *Host) newMove(plan mover.Plan, maxCopyDuration time.Duration) (m *hostedMove, err error) {
	m = &hostedMove{host: h, plan: plan, exportID: rand.Uint64(), ended: make(chan struct{})}
	m.progress.Store(&adminapi.MoveProgress{})
	view := h.node.GetView()
	client := h.newClient(view, h.self.Machine)
	source, target := slotlink.New(h.ctx, client, h.self.Shard, h.listNodes), slotlink.New(h.ctx, client, plan.TargetShard, h.listNodes)
	source.MaxReportAge, target.MaxReportAge = reportInterval, reportInterval
	m.client, m.target, m.isTargetKnown = client, target, plan.TargetShard < view.ShardCount
	var detector congestionDetector
	m.mover, err = mover.New(mover.Options{
		Plan: plan, Source: localSource{meteredShard{source, m}}, Target: meteredShard{target, m},
		ExportID: m.exportID, StallTimeout: minStallTimeout + 2*view.Timing.ElectionTimeout,
		MaxCopyDuration: maxCopyDuration, IsCongested: func() bool {
			report, _ := target.GetLastReport()
			isSlow := detector.observeLeaders(time.Now(), readSample(source), readSample(target))
			return h.AreCPUsBusy() || report.AreCPUsBusy || isSlow
		},
	})
	if err == nil {
		m.cancellation, m.requestCancellation = context.WithCancelCause(h.ctx)
	}
	return m, err
}

func readSample(link *slotlink.Link) latencySample {
	report, _ := link.GetLastReport()
	return latencySample{report.Term, report.Latencies}
}

func (m *hostedMove) runToEnd() {
	defer close(m.ended)
	defer m.client.CloseIdleConnections() // The target of many moves would reach its limit of connections.
	defer m.mover.Close()
	defer m.requestCancellation(nil)
	for startTime, currentTime := time.Now(), time.Now(); m.host.ctx.Err() == nil; {
		m.mover.Cancel(context.Cause(m.cancellation))
		// The reconciler starts a mover only after it has lost the previous one, so waiting for that is useless.
		if report, _ := m.target.GetLastReport(); report.GetPhase(m.plan.ID).IsImport() && report.Move.ExportID != m.exportID {
			m.mover.Cancel(errors.New("the node that began the copy has failed"))
		}
		outcome, delay, err := m.mover.AdvanceMove(clock.Instant(time.Since(startTime)))
		if !errors.Is(err, errLagging) {
			currentTime = time.Now()
		} else if time.Since(currentTime) >= m.host.lagTimeout {
			m.hostFailure = err
			m.host.forgetMove(m.plan.ID)
			return
		}
		if m.plan.TargetShard >= m.host.node.GetView().ShardCount && m.isTargetKnown {
			outcome = mover.OutcomeInterrupted // The target has been retired while this node was cut off.
		}
		progress := adminapi.MoveProgress{Outcome: outcome, CopiedSize: m.copiedSize, Pause: m.pause}
		if outcome == mover.OutcomeCancelled {
			err = m.mover.GetCause()
		}
		if err != nil {
			progress.Cause, progress.LacksMemory, delay = err.Error(), errors.Is(err, replica.ErrImportTooLarge), max(delay, reportInterval)
		}
		if m.progress.Store(&progress); outcome != mover.OutcomePending {
			m.host.logger.Info("a slot move has ended", "move", m.plan.ID, "target_shard", m.plan.TargetShard, "is_moved", outcome == mover.OutcomeMoved,
				"copied_bytes", m.copiedSize, "duration", time.Since(startTime), "pause", m.pause, "cause", progress.Cause)
			return
		}
		clock.SleepUntilDone(m.host.ctx, delay)
	}
}

// meteredShard records the size and the pause of a move.
type meteredShard struct {
	*slotlink.Link
	move *hostedMove
}

func (s meteredShard) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	m := s.move
	if step.Kind == kv.StepRelease {
		m.releaseTime = time.Now()
	}
	if isApplied, err = s.Link.ProposeStep(step); isApplied {
		m.copiedSize += int64(len(step.Data))
	}
	if step.Kind == kv.StepActivate && !m.releaseTime.IsZero() {
		m.pause = time.Since(m.releaseTime)
	}
	return isApplied, err
}

func (s meteredShard) ProposeRun(steps []kv.MoveStep) (isApplied bool, err error) {
	isApplied, err = s.Link.ProposeRun(steps)
	for index := 0; isApplied && index < len(steps); index++ {
		s.move.copiedSize += int64(len(steps[index].Data))
	}
	return isApplied, err
}
