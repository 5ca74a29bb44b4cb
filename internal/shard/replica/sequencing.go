package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// scriptPermitDelay follows each step of a script before the next permit. A script must know all unapplied writes.
	scriptPermitDelay = time.Second
	// roundTripWindow is the time for which one short round trip counts. Busy followers answer later than their services.
	roundTripWindow = 5 * time.Second
)

// SequencingHost lets the machine service append writes for a leader (docs/internals/sequencing.md).
type SequencingHost interface {
	// AllowsSequencing reports whether the node would accept any write that has a request ID and is in a served slot.
	AllowsSequencing() bool
	// AppendSequencedReply appends the reply to such a write.
	AppendSequencedReply(output []byte, result *kv.Result) []byte
}

// sequencing is a leader's part in the entries that its service appends.
type sequencing struct {
	// isScripting is true from a step of a script, at scriptTime, until its effects are in the log and scriptPermitDelay has passed.
	isScripting bool
	scriptTime  clock.Instant
	// shortRoundTripTime is the last at which a commit's round trips took at most the maximum latency. Senders adapt their
	// timeouts up to that.
	shortRoundTripTime clock.Instant
	// results collects the outcomes of this Process. index is that of the entry being applied.
	results, reply []byte
	index          raft.Index
}

// updatePermit permits sequencing only while the leader has nothing to decide about a single write.
func (r *Replica) updatePermit() {
	s, host := &r.sequencing, r.options.Sequencing
	s.isScripting = s.isScripting && (r.writes.openCount > 0 || r.now.Sub(s.scriptTime).Abs() < scriptPermitDelay)
	if commitRoundTripCount*r.writes.admission.roundTrip <= r.getMaxLatency() {
		s.shortRoundTripTime = r.now
	}
	var terms raft.PermitTerms
	if host != nil && r.options.SharedReads != nil && r.core.IsAcceptingWrites() && r.isStateIntact() && !s.isScripting && r.isShardSteady() && host.AllowsSequencing() {
		terms = raft.PermitTerms{
			Retention: r.options.GetRetention(), FeatureVersion: r.core.GetFeatureVersion(), IsAnnotated: r.canAnnotate(),
		}
	}
	r.core.SetPermitTerms(terms)
}

func (r *Replica) isShardSteady() bool {
	return !r.writes.admission.isStalled && r.isWindowOpen(r.now) && r.now.Sub(r.sequencing.shortRoundTripTime) < roundTripWindow &&
		!r.state.IsMovingSlots(r.core.GetTerm().GetEpoch()) && !r.timestamps.isLimitExceeded &&
		!r.isAwaitingFeed() && (!r.canAnnotate() || r.state.HasFeedSettings(r.options.FeedCapacity, r.ComputeEpochKey()))
}

// suspendSequencing precedes each step of a script, and reports whether sequenced entries await their apply.
func (r *Replica) suspendSequencing() (hasEntries bool) {
	if defect.ScriptIgnoresSequenced {
		return false
	}
	r.sequencing.isScripting, r.sequencing.scriptTime = true, r.now
	r.core.SetPermitTerms(raft.PermitTerms{})
	return r.core.HasSequencedEntries()
}

// matchSequencedEntry reports whether completeSequencedWrite must follow each command of entry.
func (r *Replica) matchSequencedEntry(entry *raft.Entry) bool {
	if !r.core.MatchSequencedEntry(entry) {
		return false
	}
	r.sequencing.index, r.writes.lastTime = entry.Index, r.now
	r.writes.completedCount++
	if r.core.IsLeader() {
		r.writes.pacer.RecordLatency(r.now, time.Duration(r.core.GetLogTime(r.options.Clock.Now())-entry.Time))
	}
	return true
}

// completeSequencedWrite withholds a result as completeOldestWrite does.
func (r *Replica) completeSequencedWrite() {
	s := &r.sequencing
	r.writes.pacer.CountPayments(1)
	outcome := grant.Result{Index: s.index}
	switch {
	case !r.isStateIntact() || !r.isStateConfirmed():
		outcome.Status = readlink.StatusUncertain
	case r.result.Kind == kv.ResultMoved:
		outcome.Status = readlink.StatusDeclined
	default:
		s.reply = r.options.Sequencing.AppendSequencedReply(s.reply[:0], &r.result)
		outcome.Reply = s.reply
	}
	s.results = grant.AppendResult(s.results, outcome)
}

func (r *Replica) publishResults() {
	if s := &r.sequencing; len(s.results) > 0 {
		r.options.Store.GetGrant().PublishResults(s.results)
		s.results = s.results[:0]
	}
}
