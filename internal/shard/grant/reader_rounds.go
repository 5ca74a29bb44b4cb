package grant

import (
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// ReaderRound numbers the rounds that a leader's service sends under one grant for the readers of the leader's memory, from 1.
type ReaderRound uint64

// ReaderRounds confirms a leadership without a clock, and wakes no node. Once a round is confirmed, a majority
// had open grants of the leader's term after the request, so no later leader had been elected by then.
// A round may never be confirmed, so readers need a timeout. It is safe for concurrent use.
type ReaderRounds struct{ requested, sent, confirmed atomic.Uint64 }

// RequestRound returns a round that has not been sent yet. If needsSignal, the caller must call CommitTable.WakeService.
func (r *ReaderRounds) RequestRound() (round ReaderRound, needsSignal bool) {
	sent := r.sent.Load()
	// requested is sent or sent+1, so a failed swap means that the round is requested.
	needsSignal = r.requested.Load() == sent && r.requested.CompareAndSwap(sent, sent+1)
	if defect.EarlierReaderRoundCounts {
		return ReaderRound(sent), needsSignal
	}
	return ReaderRound(sent + 1), needsSignal
}

// GetConfirmedRound returns the newest round that a majority has answered.
func (r *ReaderRounds) GetConfirmedRound() ReaderRound { return ReaderRound(r.confirmed.Load()) }

// GetSentRound returns the round that the service's messages carry.
func (r *ReaderRounds) GetSentRound() ReaderRound { return ReaderRound(r.sent.Load()) }

// IsRoundDue reports whether a round is requested. Waiting reads share it: it begins when the previous one is confirmed.
func (r *ReaderRounds) IsRoundDue() bool {
	sent := r.sent.Load()
	return r.requested.Load() > sent && r.confirmed.Load() == sent
}

// BeginRound is called by the service, and reports whether it must send a new round.
func (r *ReaderRounds) BeginRound() bool {
	isDue := r.IsRoundDue()
	if isDue {
		r.sent.Add(1)
	}
	return isDue
}

// ConfirmRound is called by the service, and reports whether round is newly confirmed.
func (r *ReaderRounds) ConfirmRound(round ReaderRound) bool {
	isNew := round > r.GetConfirmedRound()
	if isNew {
		r.confirmed.Store(uint64(round))
	}
	return isNew
}
