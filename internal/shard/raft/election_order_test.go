package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestNodeWithASuspectedRollbackSupportsNoContender(t *testing.T) {
	for _, isSuspected := range []bool{false, true} {
		state := HardState{Term: 1, IsRollbackSuspected: isSuspected}
		core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: NewDefaultTiming()}, state, clock.Reading{})
		core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
		core.HandleMessage(clock.Reading{}, &Message{Type: MessageProbe, From: 2, To: 1, Term: 1})
		require.Equal(t, isSuspected, core.TakeMessages()[0].IsStalled)
	}
}

func TestOnlyAnElectableContenderBlocksThoseAfterIt(t *testing.T) {
	older, newer := Position{Index: 5, Term: 1}, Position{Index: 4, Term: 2}
	requester := contender{id: 2, position: older, precedence: successorPrecedence - 2}
	for name, test := range map[string]struct {
		peer     contender
		expected bool
	}{
		"newer log":             {contender{id: 3, position: newer, precedence: requester.precedence - 1}, true},
		"better rank":           {contender{id: 3, position: older, precedence: requester.precedence + 1}, true},
		"equal rank, lower ID":  {contender{id: 1, position: older, precedence: requester.precedence}, true},
		"equal rank, higher ID": {contender{id: 3, position: older, precedence: requester.precedence}, false},
		"unelectable":           {contender{id: 3, position: newer, precedence: unelectablePrecedence}, false},
		"protocol version 2":    {contender{id: 3, position: newer, precedence: unknownPrecedence}, false},
	} {
		require.Equal(t, test.expected, test.peer.isBlocking(requester), name)
	}
}
