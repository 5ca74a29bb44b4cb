package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const sessionsPerIteration = minAdmissionBudget / (sessionCost + 1)

// startOperation opens a session with one request.
func (s *simulation) startOperation(class routing.Class) *request {
	c := &simulatedClient{}
	c.session = s.backend.OpenSession(c, &eventloop.Conn{}).(*session)
	r := s.queueOperation(c, class, 0)
	c.session.RunQueue()
	return r
}

// stepAdmission ends an iteration, and leaves the next one with remainingBudget.
func (s *simulation) stepAdmission(remainingBudget int) {
	a := &s.backend.admission
	a.finishIteration(0)
	a.spentCost = minAdmissionBudget - remainingBudget
	a.admitWaiting()
}

func TestReadsStartInBoundedBatchesAndDebitsPassThem(t *testing.T) {
	s := newSimulation(t, 1)
	var reads []*request
	for range 1000 {
		reads = append(reads, s.startOperation(routing.Read))
	}
	requireStarted := func(expectedCount int) {
		for index, r := range reads {
			require.Equal(t, index < expectedCount, r.hasStarted, "read %d", index)
		}
	}
	requireStarted(sessionsPerIteration)
	require.True(t, s.startOperation(routing.DeduplicatedWrite).hasStarted)

	a := &s.backend.admission
	a.finishIteration(time.Millisecond)
	reads = append(reads, s.startOperation(routing.Read))
	a.admitWaiting()
	requireStarted(2 * sessionsPerIteration)

	a.finishIteration(300 * time.Millisecond)
	a.admitWaiting()
	requireStarted(len(reads))
}

func TestClosedSessionLeavesTheAdmissionQueue(t *testing.T) {
	s := newSimulation(t, 1)
	s.stepAdmission(0)
	closed, open := s.startOperation(routing.Read), s.startOperation(routing.Read)
	closed.session.Close()
	s.stepAdmission(1)
	require.True(t, open.hasStarted)
	require.False(t, s.backend.admission.hasWaitingSessions())
}

func TestRequestsKeepTheirOrderWhileReadsWaitForAdmission(t *testing.T) {
	waitCount := 0
	for seed := range uint64(100) {
		s := newSimulation(t, seed)
		s.backend.shards[0].main.router.UseWriteLinks(nil)
		for step := range 8000 {
			if s.runStep(true); step%20 == 0 {
				waitCount += s.backend.admission.waiting.GetLength()
				s.stepAdmission(s.random.IntN(3))
			}
		}
		s.paused = ""
		for deadline := s.now + time.Minute; s.now < deadline && len(s.backend.slotQueues)+s.backend.admission.waiting.GetLength()+s.countRequests() > 0; {
			s.stepAdmission(minAdmissionBudget)
			s.runStep(false)
		}
		for _, c := range s.clients {
			require.NoError(t, s.checkReplies(c, map[string]int{}), "seed %d", seed)
		}
	}
	require.Greater(t, waitCount, 1000)
}

func (s *simulation) countRequests() (requestCount int) {
	for _, c := range s.clients {
		requestCount += c.session.CountRequests()
	}
	return requestCount
}

func TestBacklogOfPaymentsStaysOnTheWriteChannel(t *testing.T) {
	s := newSimulation(t, 1)
	shard, c := s.backend.shards[0], s.clients[0]
	s.writeLink = &simulatedWriteLink{writeLinkHost: writeLinkHost{backend: s.backend}, shard: &s.simulatedShard}
	s.link = &simulatedLink{backend: s.backend, shard: &s.simulatedShard}
	shard.main.router.UseWriteLinks(s.writeLink)
	for s.now < 10*time.Second && !shard.main.router.PrepareWriteChannel(1) {
		s.queueOperation(c, routing.DeduplicatedWrite, 0)
		c.session.RunQueue()
		c.session.socket.Output = nil
		s.runFor(routing.MonitorInterval)
		s.writeLink.stepLink(false)
	}
	c = s.clients[1]
	c.session.recordReply(10)
	c.session.expectedReplySize = 10
	for keySlot := range 1000 {
		r := s.queueOperation(c, routing.DeduplicatedWrite, keySlot)
		r.isSequenceable = true
	}
	c.session.dataSize += bulkSize
	c.session.RunQueue()
	require.Equal(t, 1000-maxSequencedBacklog, shard.bulk.router.CountUnsent(routing.DeduplicatedWrite))
	require.Zero(t, shard.main.router.CountUnsent(routing.DeduplicatedWrite))
}
