package raft

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds what a node knows about the health of its peers. It decides when and in which order nodes
// campaign, hand over and redirect clients. Votes, commits and leases count acknowledgements instead.

// peerSignal is something that a message has shown about its sender.
type peerSignal int

const (
	// signalHeard is any message but a report on the leader, which is signalReported.
	// signalResponded is a response, which proves both directions of the link.
	signalHeard peerSignal = iota
	signalReported
	signalResponded
	// signalCanVote means that the peer could vote for this node. signalCanVoteQuickly adds a short round trip.
	signalCanVote
	signalCanVoteQuickly
	// The last three describe a peer while the leader is silent (outage.go).
	signalHearsNoLeader
	signalAnswersQueries
	signalServesReads
	signalCount
)

// peerHealth is a row of the peerTable.
type peerHealth struct {
	id NodeID
	// times holds the raw time at which each signal was last seen, or beginning. They outlast terms.
	times [signalCount]clock.Instant
	// follower is valid while this node leads and has a progress of the peer, which points to it.
	follower followerHealth
}

func (p *peerHealth) hasSignal(signal peerSignal, since clock.Instant) bool {
	return p.times[signal] >= since
}

// peerTable has a row for each recent sender, also for one that is no member.
type peerTable []*peerHealth

func (t peerTable) findPeer(id NodeID) *peerHealth {
	for index := range t {
		if t[index].id == id {
			return t[index]
		}
	}
	return nil
}

// ensurePeer returns the row of id. If the table is full, a new row replaces the non-member that has been silent for the longest.
func (n *localNode) ensurePeer(id NodeID) *peerHealth {
	if peer := n.peers.findPeer(id); peer != nil {
		return peer
	}
	if len(n.peers) == 2*MaxMemberCount {
		getLastUse := func(peer *peerHealth) clock.Instant {
			if _, isMember := n.log.getMembership().FindMember(peer.id); isMember {
				return clock.Never
			}
			return slices.Max(peer.times[:])
		}
		slices.SortFunc(n.peers, func(a, b *peerHealth) int { return cmp.Compare(getLastUse(b), getLastUse(a)) })
		n.peers = n.peers[:len(n.peers)-1]
	}
	peer := &peerHealth{id: id}
	for signal := range peer.times {
		peer.times[signal] = beginning
	}
	n.peers = append(n.peers, peer)
	return peer
}

func (t peerTable) hasSignal(id NodeID, signal peerSignal, since clock.Instant) bool {
	peer := t.findPeer(id)
	return peer != nil && peer.hasSignal(signal, since)
}

// getSignalTime returns beginning if the peer id has no such signal.
func (t peerTable) getSignalTime(id NodeID, signal peerSignal) clock.Instant {
	if peer := t.findPeer(id); peer != nil {
		return peer.times[signal]
	}
	return beginning
}

func (t peerTable) clearSignal(signal peerSignal) {
	for index := range t {
		t[index].times[signal] = beginning
	}
}

// listPeers returns the peers that have shown one of signals after since.
func (t peerTable) listPeers(since clock.Instant, signals ...peerSignal) (ids []NodeID) {
	for index := range t {
		if slices.ContainsFunc(signals, func(signal peerSignal) bool { return t[index].times[signal] > since }) {
			ids = append(ids, t[index].id)
		}
	}
	return ids
}

// setSignal records that the peer id shows signal now, or that it no longer does.
func (n *localNode) setSignal(id NodeID, signal peerSignal, isShown bool) {
	peer := n.ensurePeer(id)
	if peer.times[signal] = beginning; isShown {
		peer.times[signal] = n.now.Raw
	}
}

// countSignals returns the number of other voters that have shown signal at or after since.
func (n *localNode) countSignals(signal peerSignal, since clock.Instant) (voterCount int) {
	for index := range n.peers {
		if peer := n.peers[index]; peer.hasSignal(signal, since) && n.log.getMembership().IsVoter(peer.id) {
			voterCount++
		}
	}
	return voterCount
}

// hasQuorumSignal reports whether those voters and this node are a majority.
func (n *localNode) hasQuorumSignal(signal peerSignal, since clock.Instant) bool {
	return n.countOwnVote()+n.countSignals(signal, since) >= n.log.getMembership().CountQuorum()
}

// followerHealth is what only a leader measures of a peer, within one term. VoterView and PeerStatus present it.
type followerHealth struct {
	// lastResponse and lastSync are when the follower last answered, and last showed a working disk.
	lastResponse, lastSync clock.Instant
	// roundTrip is that of the newest acknowledged round, which was sent at roundSendTime.
	roundTrip     time.Duration
	roundSendTime clock.Instant
	// minRoundTrip is the shortest of the term, or 0 before the first.
	minRoundTrip time.Duration
	// These two are from the last response (latency.go).
	reportedLatency, reportedRoundTrip time.Duration
	check                              electabilityCheck
	lag                                lagProbe
	// reportedCommitAck is from the same response as applied. The machine service reports later ones.
	reportedCommitAck Index
	syncProbe         syncProbe
	loopDelay         loopDelay
}

func (n *localNode) resetFollowerHealth(id NodeID) *followerHealth {
	peer := n.ensurePeer(id)
	peer.follower = followerHealth{
		lastResponse: beginning, lastSync: beginning, lag: lagProbe{index: n.log.commit, startTime: n.now.Raw, syncedTime: beginning},
		syncProbe: syncProbe{startTime: n.now.Raw}, loopDelay: loopDelay{checkTime: n.now.Raw},
	}
	return &peer.follower
}
