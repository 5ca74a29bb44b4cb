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
