package routing

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
)

func TestPlainWritesAreResentOnlyAfterTheExitMarker(t *testing.T) {
	for _, hasMarker := range []bool{false, true} {
		s := newFakeShard(t, time.Minute)
		s.submitRequest(PlainWrite)
		s.advanceClock(time.Second)
		socket := s.leader.sockets[0]
		socket.isBroken, s.leader.isDown, s.leader = true, true, s.nodes[1]
		writes := []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(PlainWrite)}
		if marker, _, _ := resp.ParseReply(unordered.AppendExit(nil)); hasMarker {
			socket.connection.HandleReply(&marker)
		}
		socket.connection.HandleClose(errors.New("connection reset"))
		s.advanceClock(time.Second)
		for _, write := range writes {
			require.True(t, write.isEnded)
			require.Equal(t, hasMarker, write.answeringNode == s.leader)
		}
	}
}
