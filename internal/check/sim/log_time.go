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
	// maxFastLeaderGain is how far log time may gain on true time after a write of a term in which both clocks of
	// the leader run fast. Every other fault, and every later term, must gain nothing.
	maxFastLeaderGain = 1500 * time.Millisecond
	// maxRoundingError covers the floating-point arithmetic of the simulated clocks.
	maxRoundingError = time.Microsecond
)

// logTimeChecker compares the log time of the committed entries with true time.
type logTimeChecker struct {
	// fastTerms holds the terms to which maxFastLeaderGain applies.
	fastTerms map[raft.Term]bool
	term      raft.Term
	// current covers the writes of term, and earlier those of the epoch's earlier terms, with their permitted gain.
	current, earlier offsetLimit
}

// offsetLimit holds the lowest log time minus send time of some writes, and the write that has it.
type offsetLimit struct {
	reference *write
	maxOffset time.Duration
}

func (l *offsetLimit) addWrite(request *write, offset time.Duration) {
	if request != nil && (l.reference == nil || offset < l.maxOffset) {
		*l = offsetLimit{request, offset}
	}
}

func (l *logTimeChecker) computeLimit() offsetLimit {
	limit := l.earlier
	limit.addWrite(l.current.reference, l.current.maxOffset+l.getPermittedGain())
	return limit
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
		state.current, state.earlier = offsetLimit{}, offsetLimit{}
	}
	if entry.Term != state.term {
		state.current, state.earlier = offsetLimit{}, state.computeLimit()
		state.term = entry.Term
	}
	limit := state.computeLimit()
	if excess := time.Duration(entry.Time) - c.now - limit.maxOffset; limit.reference != nil && excess > maxRoundingError {
		c.reportViolation(CheckEarlyExpiry, "at index %d, log time has gained %v too much on true time since %v was sent", entry.Index, excess, limit.reference)
	}
	if entry.Type != raft.EntryCommands {
		return
	}
	for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
		// No client sends the expiry of a hold.
		if request := c.writes[string(reader.ReadBytes())]; request != nil {
			state.current.addWrite(request, time.Duration(entry.Time)-request.sendTime)
		}
	}
}
