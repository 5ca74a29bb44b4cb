package raft

import (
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
}

func (c *Core) isPromised() bool { return c.now.Raw < c.promise.until }

// renewPromise promises the leader of the current term for duration from now. The leader of a
// later term exists only after the lease of an earlier one has ended, so it replaces that promise.
func (c *Core) renewPromise(leader NodeID, duration time.Duration) {
	if c.promise.term != c.state.Term {
		c.promise = promise{leader: leader, term: c.state.Term}
	}
	c.promise.until = max(c.promise.until, c.now.Raw.Add(duration))
	if record := c.state.Promise; record.Term != c.state.Term || record.Duration < duration {
		c.state.Promise = PromiseRecord{Leader: leader, Term: c.state.Term, Duration: duration}
	}
}

// isPromiseDurable reports whether a restart would assume the promise of the current term (L5).
func (c *Core) isPromiseDurable() bool {
	return c.state.Promise.Term == c.state.Term && c.stableState.Promise == c.state.Promise
}

// assumePromise takes on a promise that an earlier process of this node may have renewed just
// before it ended (L5).
func (c *Core) assumePromise(record PromiseRecord) {
	if record.Term > max(c.promise.term, c.release.newest.Term) && !defect.PromiseForgotten {
		c.promise = promise{leader: record.Leader, term: record.Term, until: c.restart.processStart.Add(record.Duration)}
	}
}
