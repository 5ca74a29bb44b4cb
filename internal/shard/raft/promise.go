package raft

import (
	"cmp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// promise is a node's commitment to a leader (L1). Until it ends, the node grants no vote or
// pre-vote, does not campaign, and takes no term from a vote request. A leader holds an
// unlimited promise to itself, because it is one of the majority behind its lease (L2).
type promise struct {
	leader NodeID
	term   Term
	// until is on the raw clock.
	until clock.Instant
	// request is the duration that has set until, or 0 if that is unknown. round is the newest that this process has received.
	request time.Duration
	round   Round
	// isAssumed means that assumePromise has set until.
	isAssumed bool
}

func (n *localNode) isPromised() bool { return n.now.Raw < n.promise.until }

// renewPromise promises the sender of an append of the current term. The leader of a later
// term exists only after the lease of an earlier one has ended, so it replaces that promise.
func (c *Core) renewPromise(message *Message) {
	payload := message.Append
	if c.promise.term != c.state.Term {
		c.promise = promise{leader: message.From, term: c.state.Term}
	}
	request := cmp.Or(payload.RequestedPromise, payload.MaxPromise)
	if until := c.now.Raw.Add(request); until > c.promise.until || payload.RequestedPromise != 0 && c.isNewestAppend(payload) {
		c.promise.until, c.promise.request, c.promise.isAssumed = until, request, false
	}
	c.promise.round = max(c.promise.round, payload.Round)
	// The longest duration is stored, so that a longer request waits for no sync, and no rollback can forget it.
	if record := c.state.Promise; record.Term != c.state.Term || record.Duration < payload.MaxPromise && !defect.ShortPromiseStored {
		c.state.Promise = PromiseRecord{Leader: message.From, Term: c.state.Term, Duration: payload.MaxPromise}
		if defect.ShortPromiseStored {
			c.state.Promise.Duration = request
		}
	}
}

// isNewestAppend reports whether payload was sent after every append that this node has acknowledged, so that the
// leader has shortened the lease of those rounds. The nonce proves that for the appends to earlier processes.
func (c *Core) isNewestAppend(payload *Append) bool {
	return (payload.Round > c.promise.round || defect.DelayedAppendShortens) && (payload.Nonce == c.nonce || defect.NonceUnchecked)
}

// isPromiseDurable reports whether a restart would assume the promise of the current term (L5).
func (n *localNode) isPromiseDurable() bool {
	return n.state.Promise.Term == n.state.Term && n.stableState.Promise == n.state.Promise
}

// assumePromise takes on a promise that an earlier process of this node may have renewed just
// before it ended (L5).
func (n *localNode) assumePromise(record PromiseRecord, processStart clock.Instant) {
	if record.Term > max(n.promise.term, n.release.newest.Term) && !defect.PromiseForgotten {
		n.promise = promise{leader: record.Leader, term: record.Term, until: processStart.Add(record.Duration), request: record.Duration, isAssumed: true}
	}
}

// endPromise follows a release. The duration of an assumed promise says nothing about the round trips, so the
// election uses the shortest timers. If that promise expires instead, P5 leaves no time for a second election.
func (n *localNode) endPromise() {
	if n.isPromised() && n.promise.isAssumed {
		n.promise.request = 0
	}
	n.promise.until = min(n.promise.until, n.now.Raw)
}
