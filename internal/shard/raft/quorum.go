package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// countOwnVote returns what this node adds to a quorum: 1, or 0 if it is not a voter (L9).
func (n *localNode) countOwnVote() int {
	if n.log.getMembership().IsVoter(n.config.ID) {
		return 1
	}
	return 0
}

// hasQuorum reports whether this node and those added to peers at or after since are a majority.
func (n *localNode) hasQuorum(peers nodeTimes, since clock.Instant) bool {
	membership := n.log.getMembership()
	return n.countOwnVote()+peers.countVoters(membership, since) >= membership.CountQuorum()
}

// computeQuorumValue returns the highest value that a majority of the current voters has
// reached. Learners and recovering nodes never count (L9).
func computeQuorumValue[T Index | Round | time.Duration | clock.Instant](l *leaderState, own T, getValue func(*progress) T) T {
	var buffer [MaxMemberCount]T
	values := append(buffer[:0], own)[:l.countOwnVote()]
	for _, follower := range l.followers {
		if follower.isCounted() {
			values = append(values, getValue(follower))
		}
	}
	quorum := l.log.getMembership().CountQuorum()
	if len(values) < quorum {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-quorum]
}
