package raft

import "slices"

// A node whose restart check has timed out votes although a rollback may have erased its votes and entries.
// A term that such a node helps to elect is unverified. It follows a long random gap, so that it differs from
// every erased term and its entries outrank theirs. The Registry keeps the positions around its start, because only
// there can two histories part (conflict.go).

// minTermGap exceeds the number of elections that a lagging voter plausibly misses. The longest gap is twice that.
const minTermGap = 4096

// getTermGap returns the number of terms to skip in an election in which this node votes for a log that ends at position.
// It is constant within a process, so that candidates which rely on the same voter compete for the same term.
func (g *restartGuard) getTermGap(position Position) Term {
	check, membership := g.check, g.log.getMembership()
	if check == nil {
		return 0
	}
	isAnswerMissing := slices.ContainsFunc(membership, func(member Member) bool {
		return member.ID != g.config.ID && !member.IsLearner && !check.answered.containsNode(member.ID)
	})
	// A majority of answers proves nothing, because those volumes may have been rolled back together with this one.
	// A single voter has no peer that could report a later membership.
	isAlone := len(check.answered) == 0 && g.log.getLastIndex() > 0
	if !isAnswerMissing && !isAlone && !position.IsBefore(check.best) {
		return 0
	}
	return minTermGap + Term(g.nonce>>1)%minTermGap
}

// chooseCampaignTerm returns the term for which a node that has won its pre-vote campaigns, and whether it is unverified.
func (e *election) chooseCampaignTerm(requiredGap Term) (term Term, isUnverified bool) {
	gap := max(min(requiredGap, 2*minTermGap), e.restart.getTermGap(e.log.getLastPosition()))
	// The second half of an epoch's terms is reserved for consecutive ones.
	if e.state.Term%epochSpan >= epochSpan/2 {
		return e.state.Term + 1, gap > 0
	}
	return e.state.Term + 1 + gap, gap > 0
}

// recordUnverifiedTerm adds the positions around the start of this term to the Registry.
func (l *leaderState) recordUnverifiedTerm() {
	registry, first := l.log.getRegistry(), l.log.getPosition(l.firstIndex)
	boundaries := append(slices.Clip(registry.TermBoundaries), l.log.getPosition(first.Index-1), first, l.log.getPosition(l.log.commit), first)
	registry.TermBoundaries = boundaries[max(0, len(boundaries)-maxTermBoundaryCount):]
	l.appendRegistry(registry)
}
