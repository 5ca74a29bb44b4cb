package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
