package raft

import "fmt"

// The core panics on a violated invariant, in every build: a node that stops costs only time, and one
// that continues could give a wrong answer. Input from peers is validated instead, and never panics.

func (n *localNode) failInvariant(format string, arguments ...any) {
	panic(fmt.Sprintf("node %d in term %d: %s", n.config.ID, n.state.Term, fmt.Sprintf(format, arguments...)))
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
		c.leader.checkLeaderInvariants()
	}
}

func (l *leaderState) checkLeaderInvariants() {
	last := l.log.getLastPosition()
	switch {
	case l.state.Vote != l.config.ID || l.state.IsRecovering || l.stableState.Term != l.state.Term:
		l.failInvariant("a leader has the hard state %+v and the durable term %d", l.state, l.stableState.Term)
	case l.promise.leader != l.config.ID || l.promise.term != l.state.Term || l.release.own.Term >= l.state.Term:
		l.failInvariant("a leader has the promise %+v and the release %+v", l.promise, l.release.own)
	case last.Term != l.state.Term || last.Index < l.firstIndex:
		l.failInvariant("the log of a leader ends at %+v, and its first index is %d", last, l.firstIndex)
	case l.confirmedRound > l.round:
		l.failInvariant("confirmed round %d exceeds the newest round %d", l.confirmedRound, l.round)
	}
	for _, follower := range l.followers {
		if follower.match > follower.sent || follower.sent > last.Index || follower.round > l.round {
			l.failInvariant("follower %d has match %d, sent %d and round %d, with last index %d and round %d",
				follower.id, follower.match, follower.sent, follower.round, last.Index, l.round)
		}
	}
}
