package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestNodeWithASuspectedRollbackSupportsNoRequester(t *testing.T) {
	for _, isSuspected := range []bool{false, true} {
		state := HardState{Term: 1, IsRollbackSuspected: isSuspected}
		core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: NewDefaultTiming()}, state, clock.Reading{})
		core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
		core.HandleMessage(clock.Reading{}, &Message{Type: MessageProbe, From: 2, To: 1, Term: 1, Probe: &Probe{}})
		require.Equal(t, isSuspected, core.TakeMessages()[0].ProbeResponse.CannotVote)
	}
}

// exchangeRequest returns the response of core to request, once everything that it wrote is durable.
func exchangeRequest(core *Core, now clock.Reading, request Message) (response Message, found bool) {
	core.TakeMessages()
	request.To = 1
	core.HandleMessage(now, &request)
	if _, isDue := core.TakeWrite(now); isDue {
		core.CompleteWrite()
	}
	core.AdvanceTimers(now)
	for _, message := range core.TakeMessages() {
		if message.Type == request.Type+1 && message.To == request.From {
			return message, true
		}
	}
	return Message{}, false
}

// isGranted repeats request once, as a candidate does, because the first can start a test of the disk.
func isGranted(core *Core, now clock.Reading, request Message) bool {
	exchangeRequest(core, now, request)
	response, found := exchangeRequest(core, now, request)
	return found && !response.VoteResponse.IsRejected
}

// reportsSupport reports whether the answer to a probe says that core could vote.
func reportsSupport(core *Core, now clock.Reading) bool {
	response, found := exchangeRequest(core, now, Message{Type: MessageProbe, From: 2, Term: 1, Probe: &Probe{}})
	return found && !response.ProbeResponse.CannotVote
}

func newPreVote(requester preVoteRequester) Message {
	return Message{Type: MessagePreVote, From: requester.id, Term: 2, Vote: &VoteRequest{Last: requester.position, Precedence: requester.precedence}}
}

func TestOnlyAnElectableRequesterBlocksThoseAfterIt(t *testing.T) {
	older, newer := Position{Index: 5, Term: 1}, Position{Index: 4, Term: 2}
	requester := preVoteRequester{id: 3, position: older, precedence: successorPrecedence - 2}
	for name, test := range map[string]struct {
		peer     preVoteRequester
		expected bool
	}{
		"newer log":             {preVoteRequester{id: 4, position: newer, precedence: requester.precedence - 1}, true},
		"better rank":           {preVoteRequester{id: 4, position: older, precedence: requester.precedence + 1}, true},
		"equal rank, lower ID":  {preVoteRequester{id: 2, position: older, precedence: requester.precedence}, true},
		"equal rank, higher ID": {preVoteRequester{id: 4, position: older, precedence: requester.precedence}, false},
		"unelectable":           {preVoteRequester{id: 4, position: newer, precedence: unelectablePrecedence}, false},
		"no precedence":         {preVoteRequester{id: 4, position: newer, precedence: unknownPrecedence}, false},
	} {
		core, now := newLeaderlessCore()
		exchangeRequest(core, now, newPreVote(test.peer))
		require.Equal(t, test.expected, !isGranted(core, now, newPreVote(requester)), name)
	}
}

func TestVoteIsReservedForFirstRequesterWhateverMessageRaisesTheTerm(t *testing.T) {
	preVote := Message{Type: MessagePreVote, From: 2, To: 1, Term: 1, Vote: &VoteRequest{Precedence: successorPrecedence - 1}}
	laterPreVote := preVote
	laterPreVote.Term = 2
	response := Message{Type: MessagePreVoteResponse, From: 3, To: 1, Term: 2, VoteResponse: &VoteResponse{RequestTerm: 1, IsRejected: true}}
	for name, test := range map[string]struct {
		messages     []Message
		expectedVote NodeID
	}{
		"the vote request raises the term":     {[]Message{preVote}, None},
		"a response raises the term":           {[]Message{preVote, response}, None},
		"the pre-vote follows the response":    {[]Message{response, preVote}, None},
		"the requester asks for the next term": {[]Message{preVote, response, laterPreVote}, 3},
		"no requester":                         {[]Message{response}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			core, now := newLeaderlessCore()
			for _, message := range test.messages {
				core.HandleMessage(now, &message)
			}
			require.Equal(t, test.expectedVote == 3, isGranted(core, now, Message{Type: MessageVote, From: 3, Term: 2, Vote: &VoteRequest{Precedence: preVote.Vote.Precedence - 1}}))
			require.Equal(t, test.expectedVote == None, isGranted(core, now, Message{Type: MessageVote, From: 2, Term: 2, Vote: &VoteRequest{Precedence: preVote.Vote.Precedence}}))
		})
	}
}

// newLeaderlessCore returns node 1 of three, whose promise and restart check have ended, and the current time.
func newLeaderlessCore() (*Core, clock.Reading) {
	state := HardState{Term: 1}
	core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: NewDefaultTiming()}, state, clock.Reading{})
	core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
	instant := clock.Instant(0).Add(3 * core.config.Timing.ElectionTimeout)
	now := clock.Reading{Raw: instant, Boot: instant}
	for _, peer := range []NodeID{2, 3} {
		core.HandleMessage(now, &Message{Type: MessageProbeResponse, From: peer, To: 1, Term: 1, ProbeResponse: &ProbeResponse{}})
	}
	core.AdvanceTimers(now)
	return core, now
}

func TestVoterThatWaitsOnStoppedClockSupportsNobody(t *testing.T) {
	core, now := newLeaderlessCore()
	exchangeRequest(core, now, Message{Type: MessageAppend, From: 3, Term: 1, Append: &Append{Round: 1, MaxPromise: time.Second}})
	require.True(t, reportsSupport(core, now))
	core.ReportClockState(true)
	require.False(t, reportsSupport(core, now))
}

func TestVoterWithStoppedClockIsBlockedByNoRequester(t *testing.T) {
	core, now := newLeaderlessCore()
	core.HandleMessage(now, &Message{Type: MessagePreVote, From: 2, To: 1, Term: 1, Vote: &VoteRequest{Precedence: successorPrecedence}})
	core.ReportClockState(true)
	core.AdvanceTimers(now)
	require.True(t, reportsSupport(core, now))
	require.True(t, isGranted(core, now, newPreVote(preVoteRequester{id: 3, precedence: unelectablePrecedence + 1})))
}

func TestCandidateThatHasTurnedSlowYieldsToAFasterPeer(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		core, now := newLeaderlessCore()
		now.Raw = now.Raw.Add(time.Minute)
		core.AdvanceTimers(now)
		core.election.becomeCandidate()
		core.TakeWrite(now)
		core.CompleteWrite()
		term := core.GetTerm()
		for _, member := range core.log.getMembership()[1:] {
			for _, age := range []time.Duration{0, roundTrip} {
				answer := Message{Type: MessageProbeResponse, From: member.ID, To: 1, Term: term, ProbeResponse: &ProbeResponse{Nonce: core.nonce}}
				answer.ProbeResponse.SendTime = max(now.Raw.Add(-age), 0)
				core.HandleMessage(now, &answer)
			}
			core.HandleMessage(now, &Message{Type: MessageVoteResponse, From: member.ID, To: 1, Term: term, VoteResponse: &VoteResponse{RequestTerm: term}})
		}
		core.HandleMessage(now, &Message{Type: MessagePreVote, From: 2, To: 1, Term: term, Vote: &VoteRequest{Precedence: successorPrecedence - 5}})
		core.AdvanceTimers(now)
		require.Equal(t, expected, core.IsLeader(), "round trip %v", roundTrip)
	}
}

func TestCandidateGrantsNoPreVoteWhileAReservedVoteMayArrive(t *testing.T) {
	for elapsed, expected := range map[time.Duration]bool{2400 * time.Millisecond: false, 3 * time.Second: true} {
		core, now := newLeaderlessCore()
		core.election.becomeCandidate()
		core.TakeWrite(now)
		core.CompleteWrite()
		core.AdvanceTimers(now)
		core.TakeMessages()
		now.Raw = now.Raw.Add(elapsed)
		core.HandleMessage(now, &Message{Type: MessagePreVote, From: 2, To: 1, Term: core.GetTerm(), Vote: &VoteRequest{Precedence: successorPrecedence}})
		require.Equal(t, expected, !core.TakeMessages()[0].VoteResponse.IsRejected, "elapsed %v", elapsed)
	}
}

func TestVoterGrantsNoPreVoteForARoundTripAfterItsVoteIsSent(t *testing.T) {
	const syncDuration = 900 * time.Millisecond
	for elapsed, expected := range map[time.Duration]bool{1500 * time.Millisecond: false, 1700 * time.Millisecond: true} {
		core, now := newLeaderlessCore()
		core.HandleMessage(now, &Message{Type: MessageVote, From: 3, To: 1, Term: 2, Vote: &VoteRequest{Precedence: successorPrecedence - 1}})
		core.TakeWrite(now)
		now.Raw = now.Raw.Add(syncDuration)
		core.CompleteWrite()
		core.AdvanceTimers(now)
		core.TakeMessages()
		now.Raw = now.Raw.Add(elapsed)
		core.HandleMessage(now, &Message{Type: MessagePreVote, From: 2, To: 1, Term: 2, Vote: &VoteRequest{Precedence: successorPrecedence}})
		require.Equal(t, expected, !core.TakeMessages()[0].VoteResponse.IsRejected, "elapsed %v", elapsed)
	}
}

func TestRequesterYieldsToAWorseRankIfItsFirstWriteWouldExceedAnElectionTimeout(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{1600 * time.Millisecond: false, 1970 * time.Millisecond: true} {
		core, now := newLeaderlessCore()
		for _, peer := range []NodeID{2, 3} {
			answer := Message{Type: MessageProbeResponse, From: peer, To: 1, Term: 1, ProbeResponse: &ProbeResponse{Nonce: core.nonce}}
			answer.ProbeResponse.SendTime = max(now.Raw.Add(-roundTrip), 0)
			core.HandleMessage(now, &answer)
		}
		lastRanked := newPreVote(preVoteRequester{id: 3, precedence: slowPrecedenceOffset})
		require.Equal(t, expected, isGranted(core, now, lastRanked), "round trip %v", roundTrip)
	}
}

func TestNodeWithStoppedClocksDoesNotCampaign(t *testing.T) {
	for isStopped, expected := range map[bool]Role{false: RoleCandidate, true: RoleFollower} {
		core, now := newLeaderlessCore()
		core.ReportClockState(isStopped)
		core.HandleMessage(now, &Message{Type: MessageProbeResponse, From: 2, To: 1, Term: 1, ProbeResponse: &ProbeResponse{Nonce: core.nonce}})
		core.HandleMessage(now, &Message{Type: MessagePreVoteResponse, From: 2, To: 1, Term: 1, VoteResponse: &VoteResponse{RequestTerm: 1}})
		core.AdvanceTimers(now)
		require.Equal(t, expected, core.GetStatus().Role, "isStopped %t", isStopped)
	}
}
