package gateway

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestRepeatedWriteToAllShardsIsNotReportedAsUnexecuted(t *testing.T) {
	for class, expected := range map[routing.Class]string{routing.PlainWrite: "-UNCERTAIN", routing.Read: "-TRYAGAIN"} {
		s := newSimulation(t, 1)
		c := s.clients[0]
		c.session.queueFanOut(&server.DataRequest{Version: resp.Version3}, class, func() ([]part, mergeFunc) {
			return s.backend.listShardParts([][]byte{[]byte("SHARDSCRIPT")}), func([]resp.Reply) []byte { return nil }
		})
		c.session.RunQueue()
		for s.now < 3*s.backend.options.RetryTimeout {
			s.runFor(routing.MonitorInterval)
			s.backend.repeatFanOuts()
		}
		require.Equal(t, []string{expected}, c.listOutcomes())
	}
}

// queueScriptChange adds a write to all shards that needs roundCount rounds. It calls handleRound at the start of each.
func (s *simulation) queueScriptChange(c *simulatedClient, roundCount int, handleRound func()) {
	op, command := &operation{class: routing.PlainWrite}, []byte(strconv.Itoa(len(s.operations)))
	s.operations = append(s.operations, op)
	c.session.queueFanOut(&server.DataRequest{Version: resp.Version3}, op.class, func() ([]part, mergeFunc) {
		roundCount--
		handleRound()
		return s.backend.listShardParts([][]byte{command}), func([]resp.Reply) []byte {
			if roundCount > 0 {
				return nil
			}
			return []byte("+OK\r\n")
		}
	})
}

func (s *simulation) runFanOutsFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runFor(routing.MonitorInterval)
		s.backend.repeatFanOuts()
	}
}

func TestRepeatedWriteToAllShardsKeepsItsOrderWithOtherWrites(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	c.session.expectedReplySize = 0
	var events []string
	s.queueOperation(c, routing.PlainWrite, 0)
	for _, name := range []string{"flush", "load"} {
		s.queueScriptChange(c, 2, func() {
			events = append(events, fmt.Sprint(name, " ", len(s.operations[0].executionSteps), len(s.operations[3].executionSteps)))
		})
	}
	s.queueOperation(c, routing.PlainWrite, 1)
	c.session.RunQueue()
	s.runFanOutsFor(time.Second)
	require.Equal(t, []string{"+0", "+OK", "+OK", "+3"}, c.listOutcomes())
	require.Equal(t, []string{"flush 1 0", "flush 1 0", "load 1 0", "load 1 0"}, events, "each round, with the execution counts of the first and the last write")
}

func TestCancelledWriteToAllShardsHasNoFurtherAttempt(t *testing.T) {
	for state, expected := range map[string]string{"queued": "-TRYAGAIN", "held": "-TRYAGAIN", "between rounds": "-UNCERTAIN"} {
		t.Run(state, func(t *testing.T) {
			s := newSimulation(t, 1)
			c := s.clients[0]
			s.queueScriptChange(c, 2, func() {})
			if state != "queued" {
				c.session.RunQueue()
			}
			if state == "between rounds" {
				s.runFor(100 * time.Millisecond)
				require.Len(t, s.backend.repeatedFanOuts, 1)
			}
			previousStep := s.lastStep
			c.session.CancelWrites(errors.New("no access"))
			require.True(t, s.backend.HasForbiddenWrites())
			c.session.RunQueue()
			s.runFanOutsFor(time.Second)
			require.Equal(t, []string{expected}, c.listOutcomes())
			require.Equal(t, previousStep, s.lastStep)
			require.Zero(t, s.backend.forbiddenWriteCount)
		})
	}
}
