package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestWriteInFlightIsForbiddenUntilItsAttemptEnds(t *testing.T) {
	cancelWrites := func(s *session) { s.CancelWrites(errors.New("no access")) }
	for _, steps := range [][]func(*session){{cancelWrites}, {(*session).Close}, {cancelWrites, cancelWrites, (*session).Close}} {
		s := newSimulation(t, 1)
		c := s.clients[0]
		s.queueOperation(c, routing.PlainWrite, 0)
		s.queueOperation(c, routing.Read, 1)
		s.queueOperation(c, routing.DeduplicatedWrite, 2)
		c.session.RunQueue()
		require.False(t, s.backend.HasForbiddenWrites())
		for _, step := range steps {
			step(c.session)
		}
		require.True(t, s.backend.HasForbiddenWrites())
		s.runFor(time.Second)
		require.Zero(t, s.backend.forbiddenWriteCount)
	}
}

func TestRequestToAllShardsIsNotForbiddenAfterItsAttemptEnds(t *testing.T) {
	for _, class := range []routing.Class{routing.Read, routing.PlainWrite, routing.DeduplicatedWrite} {
		s := newSimulation(t, 1)
		c := s.clients[0]
		c.session.queueFanOut(&server.DataRequest{Version: resp.Version3}, class, func() ([]part, mergeFunc) {
			return s.backend.listShardParts([][]byte{[]byte("SHARDSCRIPT")}), func([]resp.Reply) []byte { return nil }
		})
		c.session.RunQueue()
		c.session.Close()
		require.Equal(t, class.IsWrite(), s.backend.HasForbiddenWrites(), "class %d", class)
		s.runFor(time.Second)
		require.Zero(t, s.backend.forbiddenWriteCount, "class %d", class)
	}
}
