package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestIsNotSentAfterAPauseBeyondRetryTimeout(t *testing.T) {
	for _, class := range []Class{Read, Scan, DeduplicatedWrite, PlainWrite} {
		s := newFakeShard(t, DefaultRetryTimeout)
		request := s.submitRequest(class)
		// The dial ends before the first CheckTimeouts after the pause.
		s.now += DefaultRetryTimeout
		s.leader.sockets[0].connection.HandleOpen()
		require.Zero(t, request.attemptCount)
		require.True(t, request.isEnded)
	}
}

func TestLateAttemptOfADebitEndsWithItsConnection(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.leader.isDown = true
	debit := s.submitRequest(DeduplicatedWrite)
	s.advanceClock(DefaultRetryTimeout - time.Second)
	s.leader.isDown, s.leader.serviceTime = false, time.Hour
	s.advanceClock(WriteTimeout)
	require.Equal(t, 1, debit.attemptCount)
	require.False(t, debit.isEnded)
	s.advanceClock(time.Second)
	require.True(t, debit.isEnded)
}

func TestDeduplicatedRetryTimeoutEndsOnlyDebits(t *testing.T) {
	const debitTimeout = 30 * time.Second
	s := newFakeShard(t, time.Hour)
	s.router.writes.DeduplicatedRetryTimeout = debitTimeout
	s.leader.isDown = true
	debit, write := s.submitRequest(DeduplicatedWrite), s.submitRequest(PlainWrite)
	debitAfterWrite := s.submitRequest(DeduplicatedWrite)
	s.advanceClock(debitTimeout + time.Second)
	require.True(t, debit.isEnded)
	require.False(t, write.isEnded)
	s.leader.isDown = false
	s.advanceClock(WriteTimeout)
	require.True(t, debitAfterWrite.isEnded)
	require.Equal(t, []int{0, 1, 0}, []int{debit.attemptCount, write.attemptCount, debitAfterWrite.attemptCount})
}

func TestNodeDeadlineFollowsDeduplicatedRetryTimeout(t *testing.T) {
	const debitTimeout = 30 * time.Second
	s := newFakeShard(t, time.Hour)
	s.router.writes.DeduplicatedRetryTimeout = debitTimeout
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	socket := s.leader.sockets[0]
	socket.connection.RecordIdentity(Identity{clockMilliseconds: convertToNodeTime(s.now).Milliseconds()})
	s.submitRequest(DeduplicatedWrite)
	require.Equal(t, s.now+debitTimeout+WriteTimeout, socket.connection.deadline.current)
}

// convertToNodeTime models a clock that has another origin and runs 1% slow.
func convertToNodeTime(hostTime time.Duration) time.Duration {
	return time.Hour + hostTime - hostTime/100
}

func TestNodeDeadlineIsNeverLateAndAtMostSlightlyEarly(t *testing.T) {
	checkNodeDeadlines(t, DeduplicatedWrite)
	checkNodeDeadlines(t, PlainWrite) // It can be a transaction with a debit.
}

func checkNodeDeadlines(t *testing.T, class Class) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.submitRequest(PlainWrite)
	socket := s.leader.sockets[0]
	socket.connection.RecordIdentity(Identity{clockMilliseconds: convertToNodeTime(s.now).Milliseconds()})
	for _, idleDuration := range []time.Duration{time.Second, 59500 * time.Millisecond, 10 * time.Minute} {
		s.advanceClock(idleDuration)
		previousCount, limit := len(socket.deadlines), s.now+DefaultRetryTimeout+WriteTimeout
		s.submitRequest(class)
		s.submitRequest(class)
		require.Len(t, socket.deadlines, previousCount+1)
		require.IsIncreasing(t, []time.Duration{convertToNodeTime(limit - 3*time.Second), socket.deadlines[previousCount], convertToNodeTime(limit)})
	}
}

func TestNodeTimeIsRefreshedWhilePlainWritesAreInFlight(t *testing.T) {
	const minuteCount, writeInterval = 10, 100 * time.Millisecond
	s := newFakeShard(t, DefaultRetryTimeout)
	s.leader.requestDelay = 4 * writeInterval
	s.submitRequest(PlainWrite)
	socket := s.leader.sockets[0]
	socket.connection.RecordIdentity(Identity{clockMilliseconds: convertToNodeTime(s.now).Milliseconds()})
	for s.now < minuteCount*time.Minute {
		s.submitRequest(PlainWrite)
		s.advanceClock(writeInterval)
	}
	refreshCount, limit := len(socket.deadlines), s.now+DefaultRetryTimeout+WriteTimeout
	require.LessOrEqual(t, refreshCount, int(minuteCount*time.Minute/deadlineGranularity))
	s.submitRequest(DeduplicatedWrite)
	require.IsIncreasing(t, []time.Duration{convertToNodeTime(limit - 3*time.Second), socket.deadlines[refreshCount], convertToNodeTime(limit)})
}
