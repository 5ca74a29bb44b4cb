package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestReadOnlyScriptTakesNoReplyFromAnotherConnectionThanItsPredecessor(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	c.session.expectedReplySize = 0
	first, second := s.queueOperation(c, routing.DeduplicatedWrite, 0), s.queueOperation(c, routing.DeduplicatedWrite, 0)
	first.isReadOnlyScript, second.isReadOnlyScript = true, true
	c.session.RunQueue()
	first.handleReply(&nodeConnection{}, []byte("+new\r\n"))
	second.handleReply(&nodeConnection{}, []byte("+old\r\n"))
	s.backend.runSessions()
	require.Equal(t, []string{"+new"}, c.listOutcomes())
}

func TestOnlyQuorumReadsCountAfterAStopOfTheClock(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	countQuorumSockets := func() (socketCount int) {
		for _, socket := range s.sockets {
			if socket.connection.shard.requiresQuorum {
				socketCount++
			}
		}
		return socketCount
	}
	s.queueOperation(c, routing.Read, 0)
	c.session.RunQueue()
	s.runFor(time.Second)
	require.Zero(t, countQuorumSockets())

	s.queueOperation(c, routing.Read, 0)
	c.session.RunQueue()
	s.backend.isClockRunning = func() bool {
		s.backend.isClockRunning = nil
		return false
	}
	s.runFor(time.Second)
	require.Equal(t, []string{"+0", "+1"}, c.listOutcomes())
	require.EqualValues(t, 1, s.backend.counters.repeatedReads)
	require.Positive(t, countQuorumSockets())

	require.True(t, s.backend.areLeasesSuspended())
	s.backend.coarseTime = s.backend.suspension.GetEndTime()
	require.False(t, s.backend.areLeasesSuspended())
}
