package raft

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// nodeTimes is a small set of nodes, each with the raw time at which it was last added.
type nodeTimes []nodeTime

type nodeTime struct {
	id   NodeID
	time clock.Instant
}

func (n nodeTimes) findIndex(id NodeID) int {
	return slices.IndexFunc(n, func(element nodeTime) bool { return element.id == id })
}

func (n nodeTimes) containsNode(id NodeID) bool { return n.findIndex(id) >= 0 }

// addNode records id at time. Former members are evicted first, as the least recently added.
func (n *nodeTimes) addNode(id NodeID, time clock.Instant) {
	n.removeNode(id)
	if len(*n) == 2*MaxMemberCount {
		n.removeNode((*n)[0].id)
	}
	*n = append(*n, nodeTime{id, time})
}

func (n *nodeTimes) removeNode(id NodeID) {
	if index := n.findIndex(id); index >= 0 {
		*n = slices.Delete(*n, index, index+1)
	}
}

// countVoters returns the number of voters of membership that were added at or after since.
func (n nodeTimes) countVoters(membership Membership, since clock.Instant) int {
	count := 0
	for _, element := range n {
		if element.time >= since && membership.IsVoter(element.id) {
			count++
		}
	}
	return count
}

// beginning precedes every clock reading.
const beginning = -clock.Never
