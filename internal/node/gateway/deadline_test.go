package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// A transaction is a PlainWrite, and can hold a debit.
func TestWriteBehindAReadIsNotSentAfterALongPause(t *testing.T) {
	for _, class := range []routing.Class{routing.DeduplicatedWrite, routing.PlainWrite} {
		s := newSimulation(t, 1)
		c := s.clients[0]
		s.operations = []*operation{{class: routing.Read}, {class: class}}
		for index, op := range s.operations {
			r := c.session.newRequest(0, resp.Version3)
			r.class, r.data = op.class, []byte{'0' + byte(index)}
			c.session.pushRequest(r)
		}
		for c.session.RunQueue(); s.lastStep == 0; {
			s.stepSocket(false)
		}
		s.now, s.backend.coarseTime = time.Minute, time.Minute
		for range 1000 {
			s.stepSocket(false)
			s.backend.runSessions()
		}
		require.Regexp(t, `^\+0 .*\r\n-TRYAGAIN `, string(c.session.socket.Output))
		require.Empty(t, s.operations[1].executionSteps)
	}
}
