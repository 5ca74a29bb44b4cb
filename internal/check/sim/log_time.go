package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CheckEarlyExpiry fails if log time has advanced by more than true time since a write was sent.
// Some TTL or retention of that write would then end early.
const CheckEarlyExpiry Check = "early-expiry"

const (
	// maxFastLeaderGain is how far log time may gain on true time in a term in which both clocks of
	// the leader run fast. Every other fault must gain nothing.
	maxFastLeaderGain = 1500 * time.Millisecond
	// maxRoundingError covers the floating-point arithmetic of the simulated clocks.
	maxRoundingError = time.Microsecond
)

// logTimeChecker compares the log time of the committed entries with true time.
type logTimeChecker struct {
	// fastTerms holds the terms to which maxFastLeaderGain applies.
	fastTerms map[raft.Term]bool
	term      raft.Term
	// reference is the write of this epoch with the lowest log time minus send time. maxOffset is
	// that difference, plus the permitted gain of the terms that have ended since.
	reference *write
	maxOffset time.Duration
}

func (l *logTimeChecker) markFastTerm(term raft.Term) {
	if l.fastTerms == nil {
		l.fastTerms = map[raft.Term]bool{}
	}
	l.fastTerms[term] = true
}

func (l *logTimeChecker) getPermittedGain() time.Duration {
	if l.fastTerms[l.term] {
		return maxFastLeaderGain
	}
	return 0
}

// checkLogTime runs when entry is committed, after its commands were recorded.
func (c *cluster) checkLogTime(entry *raft.Entry) {
	state := &c.logTime
	if entry.Term.GetEpoch() != state.term.GetEpoch() {
		state.reference = nil
	}
	if entry.Term != state.term {
		state.maxOffset += state.getPermittedGain()
		state.term = entry.Term
	}
	gain := time.Duration(entry.Time) - c.now - state.maxOffset
	if state.reference != nil && gain > state.getPermittedGain()+maxRoundingError {
		c.reportViolation(CheckEarlyExpiry, "at index %d, log time has gained %v on true time since %v was sent", entry.Index, gain, state.reference)
	}
	if entry.Type != raft.EntryCommands {
		return
	}
	for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
		request := c.writes[string(reader.ReadBytes())]
		if offset := time.Duration(entry.Time) - request.sendTime; state.reference == nil || offset < state.maxOffset {
			state.reference, state.maxOffset = request, offset
		}
	}
}
