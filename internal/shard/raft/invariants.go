package raft

import "fmt"

// The core panics on a violated invariant, in every build: a node that stops costs only time, and one
// that continues could give a wrong answer. Input from peers is validated instead, and never panics.

func (c *Core) failInvariant(format string, arguments ...any) {
	panic(fmt.Sprintf("node %d in term %d: %s", c.config.ID, c.state.Term, fmt.Sprintf(format, arguments...)))
}

// checkInvariants runs before the messages and the write of an iteration leave the core.
func (c *Core) checkInvariants() {
	log, last := &c.log, c.log.getLastIndex()
	switch {
	case log.base.Index > log.applied || log.applied > log.confirmed || log.confirmed > log.commit || log.commit > last:
		c.failInvariant("base %d, applied %d, confirmed %d, commit %d and last index %d are out of order", log.base.Index, log.applied, log.confirmed, log.commit, last)
	case log.stable > log.writing || log.writing > log.submitted || log.submitted > last:
		c.failInvariant("stable %d, writing %d, submitted %d and last index %d are out of order", log.stable, log.writing, log.submitted, last)
	case len(log.offsets) != len(log.entries)+1:
		c.failInvariant("%d offsets describe %d entries", len(log.offsets), len(log.entries))
	case c.state.Term < c.stableState.Term:
		c.failInvariant("the term is below the durable term %d", c.stableState.Term)
	case c.state.Term == c.stableState.Term && c.stableState.Vote != None && c.state.Vote != c.stableState.Vote:
		c.failInvariant("the vote has changed from node %d to node %d", c.stableState.Vote, c.state.Vote)
	case c.election.hasCandidacy() && (c.state.Vote != c.config.ID || c.state.IsRecovering):
		c.failInvariant("a candidate has the hard state %+v", c.state)
	}
	if c.leader != nil {
		c.checkLeaderInvariants()
	}
}

func (c *Core) checkLeaderInvariants() {
	state, last := c.leader, c.log.getLastPosition()
	switch {
	case c.state.Vote != c.config.ID || c.state.IsRecovering || c.stableState.Term != c.state.Term:
		c.failInvariant("a leader has the hard state %+v and the durable term %d", c.state, c.stableState.Term)
	case c.promise.leader != c.config.ID || c.promise.term != c.state.Term || c.release.own.Term >= c.state.Term:
		c.failInvariant("a leader has the promise %+v and the release %+v", c.promise, c.release.own)
	case last.Term != c.state.Term || last.Index < state.firstIndex:
		c.failInvariant("the log of a leader ends at %+v, and its first index is %d", last, state.firstIndex)
	case state.confirmedRound > state.round:
		c.failInvariant("confirmed round %d exceeds the newest round %d", state.confirmedRound, state.round)
	}
	for _, follower := range state.followers {
		if follower.match > follower.sent || follower.sent > last.Index || follower.round > state.round {
			c.failInvariant("follower %d has match %d, sent %d and round %d, with last index %d and round %d",
				follower.id, follower.match, follower.sent, follower.round, last.Index, state.round)
		}
	}
}
