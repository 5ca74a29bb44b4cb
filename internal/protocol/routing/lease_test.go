package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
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
