package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// otherShardAddress is the only node of shard 1.
const otherShardAddress = "node:4"

// simulatedMoves moves slots 0 and 1 between two shards. The gateway learns of a move late, and sometimes gets an older map.
type simulatedMoves struct {
	t *testing.T
	// Bit n of an assignment is the shard of slot n.
	assignment, previousAssignment int
	isMapRequested                 bool
	tables                         *[4]*routing.Table
}

func (m *simulatedMoves) getTable(assignment int) *routing.Table {
	if m.tables[assignment] == nil {
		text := "*3\r\n"
		for first, last := range []int{0, 1, 16383} {
			if assignment>>first&1 == 0 {
				text += fmt.Sprintf("*5\r\n:%d\r\n:%d\r\n*4\r\n+node\r\n:1\r\n+\r\n*2\r\n+shard\r\n+0\r\n*2\r\n+node\r\n:2\r\n*2\r\n+node\r\n:3\r\n", first, last)
			} else {
				text += fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*4\r\n+node\r\n:4\r\n+\r\n*2\r\n+shard\r\n+1\r\n", first, last)
			}
		}
		reply, _, _ := resp.ParseReply([]byte(text))
		table, err := routing.ParseTable(reply, "")
		require.NoError(m.t, err)
		m.tables[assignment] = table
	}
	return m.tables[assignment]
}

func (m *simulatedMoves) runStep(s *simulation, hasFaults bool) {
	switch choice := s.random.IntN(600); {
	case choice == 0 && hasFaults:
		m.previousAssignment, m.assignment = m.assignment, s.random.IntN(len(m.tables))
	case choice == 1 && hasFaults:
		s.backend.adoptTable(m.getTable([]int{m.previousAssignment, m.assignment}[s.random.IntN(2)]))
	case choice < 60 && m.isMapRequested:
		m.isMapRequested = false
		s.backend.adoptTable(m.getTable(m.assignment))
	}
}

// findOtherOwner returns "" if the shard of address serves the slot.
func (s *simulatedShard) findOtherOwner(address string, slotNumber int) string {
	switch isInOtherShard := s.moves != nil && s.moves.assignment>>slotNumber&1 == 1; {
	case isInOtherShard == (address == otherShardAddress):
		return ""
	case isInOtherShard:
		return otherShardAddress
	}
	return s.leader
}
