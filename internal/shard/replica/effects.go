package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A script runs on the leader, on copies of its keys as the proposed commands will leave them, and its effects follow those
// commands in the log. The copies stay true because the entry gets a time before any of them expires (journal/scripts.md).

// maxIdlePredictionCount commands without a script end the prediction, which costs time for each.
const maxIdlePredictionCount = 1 << 16

type effectsProposer struct {
	// prediction is nil unless scripts are in use. It belongs to term.
	prediction *kv.Prediction
	term       raft.Term
	idleCount  int
}

func (p *effectsProposer) addCommand(command []byte) {
	if p.prediction == nil {
		return
	}
	p.prediction.AddCommand(command)
	if p.idleCount++; p.idleCount > maxIdlePredictionCount {
		p.prediction = nil
	}
}

func (r *Replica) updatePrediction() *kv.Prediction {
	p, pendingCount := &r.writes.effects, r.writes.waiters.GetLength()
	if p.prediction == nil || p.term != r.core.GetTerm() || !p.prediction.IsValidFor(r.state) {
		p.prediction, p.term = kv.NewPrediction(r.state, pendingCount), r.core.GetTerm()
	}
	p.idleCount = 0
	p.prediction.SetPendingCount(pendingCount)
	return p.prediction
}

// CopyKeys is kv.Prediction.CopyKeys for a command that is proposed now. It can also return ErrNotLeader.
func (r *Replica) CopyKeys(copies *kv.KeyCopies) error {
	if !r.core.IsAcceptingWrites() || r.hasFailed {
		return ErrNotLeader
	}
	if r.suspendSequencing() || r.hasAbandonedWrites() {
		return kv.ErrUnpredictable
	}
	return r.updatePrediction().CopyKeys(copies, r.core.GetLogTime(r.options.Clock.Now()))
}

// hasAbandonedWrites reports whether a batch that has timed out may still be applied.
func (r *Replica) hasAbandonedWrites() bool {
	applied, _ := r.core.GetUnappliedRange()
	return r.writes.lastExpired.Term == r.core.GetTerm() && r.writes.lastExpired.Index > applied
}

// ProposeEffects is ProposeWrite for a command that was computed from copies. It can also return kv.ErrStaleCopies.
func (r *Replica) ProposeEffects(write *writepolicy.Write, copies *kv.KeyCopies, waiter WriteWaiter) error {
	if !r.core.IsAcceptingWrites() || !r.isStateIntact() {
		return ErrNotLeader
	}
	hasSequencedWrites, now := r.suspendSequencing(), r.options.Clock.Now()
	lastTime, err := r.updatePrediction().CheckCopies(copies, r.core.AdvanceLogTime(now))
	if err != nil || hasSequencedWrites || r.hasAbandonedWrites() {
		return kv.ErrStaleCopies
	}
	if r.closeOverdueBatch(now); !defect.EffectsIgnoreExpiry {
		r.core.SetEntryTimeLimit(min(lastTime, r.core.GetEntryTimeLimit())) // closeBatch removes it.
	}
	return r.admitCommand(write, waiter)
}

// closeOverdueBatch ends a limit on the time of entries once it has passed. Otherwise the TTL of a
// later command would count from a time before that command has arrived.
func (r *Replica) closeOverdueBatch(now clock.Reading) {
	if r.core.GetLogTime(now) <= r.core.GetEntryTimeLimit() {
		return
	}
	if r.writes.openCount > 0 {
		r.closeBatch(now)
	}
	r.core.SetEntryTimeLimit(raft.NoEntryTimeLimit)
}
