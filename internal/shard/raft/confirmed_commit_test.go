package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Node 1 has synced an entry of term 1, and term 2. If term 3 committed the entry, a restart
// would let the leader of term 2 overwrite it, so node 1 must first sync a later term.
func TestCommitAckRequiresDurableTermOfCommit(t *testing.T) {
	for name, test := range map[string]struct {
		commitTerm  Term
		expectedAck Index
	}{
		"committed in the durable term": {2, 1},
		"committed in a later term":     {3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			state, now := HardState{Term: 2}, clock.Reading{}
			core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: NewDefaultTiming()}, state, now)
			core.RestoreState(now, state, SnapshotMetadata{}, []Entry{{Index: 1, Term: 1}}, 0)
			sent := Message{Type: MessageQuery, From: 2, To: 1, Term: 4, Report: &CommitReport{Committed: Position{Index: 1, Term: 1}, CommitTerm: test.commitTerm}}
			core.HandleMessage(now, transcodeMessage(t, &sent))
			require.Equal(t, Index(1), core.log.commit)
			require.Equal(t, test.expectedAck, core.getCommitAck())

			core.adoptTerm(5)
			require.Equal(t, test.expectedAck, core.getCommitAck(), "term 5 is not durable")

			_, hasWrite := core.TakeWrite(now)
			require.True(t, hasWrite)
			core.CompleteWrite()
			require.Equal(t, Index(1), core.getCommitAck(), "term 5 is durable")
		})
	}
}
