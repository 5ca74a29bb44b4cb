package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestRefusedWriteIsResentOnANewConnection(t *testing.T) {
	s := newFakeShard(t, time.Minute)
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	socket := s.leader.sockets[0]
	write := s.submitRequest(PlainWrite)
	socket.connection.HandleReply(&resp.Reply{Kind: resp.KindError, Bytes: []byte("TRYAGAIN overloaded")})
	require.True(t, socket.isClosed)
	s.advanceClock(time.Second)
	require.Same(t, s.leader, write.answeringNode)
}

func TestRefusalsBehindALateRefusalAreAwaited(t *testing.T) {
	s := newFakeShard(t, time.Minute)
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	socket := s.leader.sockets[0]
	s.pauseNode(s.leader, 5*SuspicionTimeout)
	writes := []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(PlainWrite)}
	for range writes {
		s.advanceClock(2 * SuspicionTimeout)
		require.False(t, socket.isClosed)
		socket.connection.HandleReply(&resp.Reply{Kind: resp.KindError, Bytes: []byte("TRYAGAIN overloaded")})
	}
	s.advanceClock(time.Second)
	for _, write := range writes {
		require.Same(t, s.leader, write.answeringNode)
	}
}

func TestWritesThatAreRefusedAfterASilenceAreResent(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	s.pauseNode(s.leader, 2*SuspicionTimeout)
	s.leader = s.nodes[1]
	s.pauseNode(s.leader, 3*SuspicionTimeout)
	writes := []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(PlainWrite)}
	s.advanceClock(time.Second)
	for _, write := range writes {
		require.Same(t, s.leader, write.answeringNode)
	}
}
