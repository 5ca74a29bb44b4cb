package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestLeaseProbeFollowsTheFirstQuorumReadOfABacklog(t *testing.T) {
	s := newFakeShard(t, time.Minute)
	for range 3 {
		s.submitRequest(Read)
	}
	s.advanceClock(time.Second)
	socket := s.leader.sockets[0]
	require.Equal(t, []string{"LEASE OFF", "REQUEST", "LEASE OFF", "REQUEST", "REQUEST"}, socket.commandNames)

	socket.commandNames, socket.connection.lease = nil, connectionLease{}
	socket.connection.sendProbe(func(probeResult) {})
	require.Equal(t, []string{"LEASE OFF", "EXISTS probe", "LEASE OFF", "INFO replication"}, socket.commandNames)
}

func TestReadIsRepeatedAsQuorumReadIfItsReplyMissesTheWindow(t *testing.T) {
	const window = 40 * time.Millisecond
	for delay, expected := range map[time.Duration][]string{
		window / 2: {"LEASE ON 40000", "REQUEST"},
		window:     {"LEASE ON 40000", "REQUEST", "LEASE OFF", "REQUEST"},
	} {
		s := newFakeShard(t, time.Minute)
		for _, node := range s.nodes {
			node.isUnready = true // No follower answers a copy of the read.
		}
		s.submitRequest(Read)
		s.advanceClock(time.Second)
		socket := s.leader.sockets[0]
		socket.commandNames, socket.connection.lease = nil, connectionLease{support: leaseSupported}
		timer := &socket.connection.lease.timer
		probe, _ := timer.PrepareRead(s.now)
		timer.HandleReport(probe, clientlease.Report{Term: 1, NextRound: 1, ConfirmedRound: 1, Duration: window, MinWindow: window})

		s.leader.requestDelay = delay
		s.submitRequest(Read)
		s.advanceClock(time.Second)
		require.Equal(t, expected, socket.commandNames, "delay %v", delay)
	}
}

func TestLateReplyCountsOnlyBetweenQuorumMarkers(t *testing.T) {
	const window = 40 * time.Millisecond
	s := newFakeShard(t, time.Minute)
	for _, node := range s.nodes {
		node.isUnready = true
	}
	s.submitRequest(Read)
	s.advanceClock(time.Second)
	socket := s.leader.sockets[0]
	socket.isBroken, socket.connection.lease = true, connectionLease{support: leaseSupported}
	timer := &socket.connection.lease.timer
	probe, _ := timer.PrepareRead(s.now)
	timer.HandleReport(probe, clientlease.Report{Term: 1, NextRound: 1, ConfirmedRound: 1, Duration: window, MinWindow: window})

	marked, unmarked := s.submitRequest(Read), s.submitRequest(Read)
	s.advanceClock(2 * window)
	socket.deliverFrame(resp.KindBulk, "report")
	for _, marker := range []string{"QUORUM BEGIN", "QUORUM END"} {
		socket.deliverFrame(resp.KindError, marker)
		socket.deliverFrame(resp.KindBulk, "value")
	}
	require.True(t, marked.isEnded)
	require.False(t, unmarked.isEnded)
}

func TestReadsStayOnALaggingLeaderWhileItsFollowersLagToo(t *testing.T) {
	const lag = 300 * time.Millisecond
	s := newFakeShard(t, time.Minute)
	s.runReads(time.Second)
	for _, follower := range s.nodes[1:] {
		follower.roundTrip = 3 * lag // It queries lagging peers.
	}
	for range 40 {
		for _, node := range s.nodes {
			s.pauseNode(node, lag)
		}
		s.leader.busyUntil -= lag / 3
		s.runReads(lag / 2)
		s.leader.busyUntil += lag
		s.runReads(lag / 2)
	}
	for _, follower := range s.nodes[1:] {
		require.Zero(t, follower.requestCount)
	}
}

func TestSuspensionRepeatsLeaseReadsAsQuorumReads(t *testing.T) {
	for _, minWindow := range []time.Duration{0, time.Hour} {
		s := newFakeShard(t, time.Minute)
		s.router.suspension = &clientlease.Suspension{}
		s.submitRequest(Read)
		s.advanceClock(time.Second)
		socket := s.leader.sockets[0]
		timer := &socket.connection.lease.timer
		socket.connection.lease.support = leaseSupported
		probe, _ := timer.PrepareRead(s.now)
		timer.HandleReport(probe, clientlease.Report{Term: 1, NextRound: 1, ConfirmedRound: 1, Duration: time.Hour, MinWindow: minWindow})

		socket.commandNames = nil
		read, write := s.submitRequest(Read), s.submitRequest(PlainWrite)
		s.router.suspension.RecordStop(s.now)
		s.advanceClock(time.Second)
		require.Equal(t, []string{"REQUEST", "LEASE OFF", "REQUEST"}, socket.commandNames[1:])
		s.getMaxLatency(read, write)
		require.Equal(t, 1, write.attemptCount)

		s.advanceClock(time.Minute)
		require.Equal(t, 1, s.runReads(time.Millisecond)[0].attemptCount)
		require.True(t, timer.AcceptsLease())
	}
}

func TestSuspensionKeepsReadsOffTheChannel(t *testing.T) {
	s := newFakeShard(t, time.Minute)
	s.router.suspension = &clientlease.Suspension{}
	g := s.addGateway(0)
	reads := []*fakeRequest{s.submitRequest(Read)}
	s.router.suspension.RecordStop(s.now)
	reads = append(reads, s.runReads(time.Second)...)
	s.getMaxLatency(reads...)
	require.Zero(t, g.countAnswers(reads))

	s.advanceClock(time.Minute)
	require.Positive(t, g.countAnswers(s.runReads(time.Second)))
}
