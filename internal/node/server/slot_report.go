package server

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// newReportingReads returns what replaces the reads of a whole shard after CLIENT SLOTREPORT, by name.
func (s *NodeServer) newReportingReads() map[string]*session.Command {
	return map[string]*session.Command{
		"scan":   {AppendRead: s.addSlotReport(readReportedScan), IsKeyless: true, Cost: scanCost},
		"dbsize": {AppendRead: s.addSlotReport(readKeyCount), IsKeyless: true},
	}
}

// addSlotReport states the slots that the reply covers, for routing.SplitSlotReport. A shard with its initial slots
// also states them, because the client's slot map may precede a restore into another number of shards.
func (s *NodeServer) addSlotReport(read readFunc) readFunc {
	return func(output []byte, state *kv.State, r *session.Request) []byte {
		label, slots, start := routing.InitialSlotsLabel, s.ListServedSlots(), len(output)
		if s.mayHaveMovedSlots() {
			label = routing.SlotTableLabel
		}
		output = resp.AppendBulk(resp.AppendBulk(resp.AppendArrayHeader(output, 3), label), slots.String())
		replyStart := len(output)
		if output = read(output, state, r); output[replyStart] == byte(resp.KindError) {
			return append(output[:start], output[replyStart:]...)
		}
		return output
	}
}

// mayHaveMovedSlots is false if no slot has ever reached or left the shard, and the node knows of no other move.
func (s *NodeServer) mayHaveMovedSlots() bool {
	return !s.replica.GetState().HasInitialSlots() || s.sessions.RequiresSlotTable
}

// ListServedSlots returns the slots whose records in the replica's state are current.
func (s *NodeServer) ListServedSlots() slot.Set {
	switch status := s.replica.GetState().GetSlotStatus(); {
	case s.replica.GetState().HasSlotTable():
		return status.ListSlots(kv.SlotServed)
	case s.sessions.RequiresSlotTable:
		return nil
	}
	return s.slots
}

func answerSlotReport(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if c.node != nil {
		c.node.reportsSlots = true
	}
	return answerOK(c, output, arguments)
}

func isIdentityQuery(arguments [][]byte) bool {
	return slices.EqualFunc(arguments, routing.ListIdentityArguments(), func(actual []byte, expected string) bool { return string(actual) == expected })
}

func (n *nodeSession) selectRead(command *command) *session.Command {
	if n.reportsSlots && command.execution.IsKeyless && n.server.reportingReads[command.name] != nil {
		return n.server.reportingReads[command.name]
	}
	return &command.execution
}
