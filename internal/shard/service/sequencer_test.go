package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// sequencingTest has a leader with a permit from the instant 0, and one follower.
type sequencingTest struct {
	*testing.T
	leading, following *testMachine
	leader             *testGrant
	targets            []raft.Target
	// appends holds the messages of sequenceWrites.
	appends  testNetwork
	finished []*Write
}

func newSequencingTest(t *testing.T) *sequencingTest {
	s := &sequencingTest{T: t, leading: newTestMachine(t, 1), following: newTestMachine(t, 2), targets: []raft.Target{{Slot: 1, Node: 21, Grant: 21}}}
	s.leader = s.leading.openGrant(11, 0)
	s.following.openGrant(21, 0)
	s.leading.service.options.FinishWrite = func(write *Write) { s.finished = append(s.finished, write) }
	s.publishSubmission(raft.Submission{Quorum: 2, Targets: s.targets, Permit: newTestPermit(0)})
	for output := s.leading.exchangeMessages(nil); len(output) > 0; {
		output = s.leading.exchangeMessages(s.following.exchangeMessages(output))
	}
	s.leader.wakeCount = 0
	return s
}

func newTestReading(time time.Duration) clock.Reading {
	return clock.Reading{Raw: clock.Instant(time), Boot: clock.Instant(time)}
}

func newTestPermit(readingTime time.Duration) raft.Permit {
	return raft.Permit{
		PermitTerms: raft.PermitTerms{Retention: time.Hour, FeatureVersion: kv.ExactRetentionVersion},
		Number:      1, TargetSlots: 1 << 1, Reading: newTestReading(readingTime), Lifetime: time.Second,
	}
}

func (s *sequencingTest) publishSubmission(submission raft.Submission) {
	require.True(s, s.leader.segment.Submitted.PublishRecord(grant.AppendSubmission(nil, s.leader.id, &submission)))
}

func (s *sequencingTest) submitDebit() {
	command := kv.Command{Op: kv.OpDebit, Keys: [][]byte{[]byte("card")}, RequestID: []byte("request"), Amount: 1}
	s.leading.service.SubmitWrite(&Write{Grant: s.leader.id, Stream: new(Stream), Write: writepolicy.NewWrite(nil, &command)})
}

// sequenceWrites returns the number of all writes that have been appended.
func (s *sequencingTest) sequenceWrites(now time.Duration) int {
	s.leading.service.options.Network = &s.appends
	s.leading.service.SequenceWrites(Conditions{Now: newTestReading(now)})
	return int(s.leading.service.GetStatistics().SequencedWriteCount)
}

func TestRenewalAfterTheClockReadingDeclinesNoWrite(t *testing.T) {
	s := newSequencingTest(t)
	s.submitDebit()
	s.publishSubmission(raft.Submission{IsRenewal: true, Permit: newTestPermit(2 * time.Microsecond)})
	require.Zero(t, s.sequenceWrites(time.Microsecond))
	require.Equal(t, 1, s.sequenceWrites(3*time.Microsecond))
	require.Empty(t, s.finished)
}

func TestWriteWaitsOnlyOnceForAPermitFromTheFuture(t *testing.T) {
	s := newSequencingTest(t)
	s.submitDebit()
	s.publishSubmission(raft.Submission{IsRenewal: true, Permit: newTestPermit(time.Hour)})
	s.sequenceWrites(0)
	require.Zero(t, s.sequenceWrites(0))
	require.Len(t, s.finished, 1)
	require.Equal(t, readlink.StatusDeclined, s.finished[0].Status)
}

func TestWakeModeSelectsTheWakeUpsOfOneEntry(t *testing.T) {
	for _, test := range []struct {
		mode        raft.WakeMode
		isSequenced bool
		// expected holds the totals after the leader's sync, the commit and the confirmation.
		expected []int
	}{
		{raft.WakeOnProgress, false, []int{1, 2, 3}},
		{raft.WakeOnProgress, true, []int{1, 2, 3}},
		{raft.WakeOnOwnSync, false, []int{1, 1, 2}},
		{raft.WakeOnOwnSync, true, []int{0, 0, 1}},
		{raft.WakeOnConfirmation, false, []int{0, 0, 1}},
		{raft.WakeOnConfirmation, true, []int{0, 0, 1}},
	} {
		s := newSequencingTest(t)
		if s.leader.segment.SetWakeMode(test.mode); test.isSequenced {
			s.submitDebit()
			s.sequenceWrites(0)
		} else {
			s.publishSubmission(raft.Submission{Quorum: 2, Targets: s.targets, Entries: []raft.Entry{newTestEntry(testStartIndex+1, []byte{1})}})
		}
		output := s.leading.exchangeMessages(nil)
		output = append(output, s.appends...)
		actual := []int{s.leader.wakeCount}
		for range 2 {
			output = s.leading.exchangeMessages(s.following.exchangeMessages(output))
			actual = append(actual, s.leader.wakeCount)
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func TestWritesBeyondTheWindowWaitInsteadOfGoingToTheNode(t *testing.T) {
	const writeCount = 10_000
	s := newSequencingTest(t)
	for range writeCount {
		s.submitDebit()
	}
	require.Zero(t, len(s.finished))
	for range 100 * writeCount {
		if s.submitDebit(); len(s.finished) > 0 {
			break
		}
	}
	require.Equal(t, readlink.StatusDeclined, s.finished[0].Status, "the queue is bounded")
}
