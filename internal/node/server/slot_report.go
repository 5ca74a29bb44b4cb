package server

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// reportingReads replaces the reads of a whole shard after CLIENT SLOTREPORT, by name.
var reportingReads = map[string]*session.Command{
	"scan":   {AppendRead: addSlotReport(readReportedScan), IsKeyless: true, Cost: scanCost},
	"dbsize": {AppendRead: addSlotReport(readKeyCount), IsKeyless: true},
}

// addSlotReport makes a shard that has a slot table state the slots that the reply covers, for routing.SplitSlotReport.
func addSlotReport(read readFunc) readFunc {
	return func(output []byte, state *kv.State, r *session.Request) []byte {
		if !state.HasSlotTable() {
			return read(output, state, r)
		}
		status, start := state.GetSlotStatus(), len(output)
		output = resp.AppendBulk(resp.AppendBulk(resp.AppendArrayHeader(output, 3), "slots"), status.ListSlots(kv.SlotServed).String())
		replyStart := len(output)
		if output = read(output, state, r); output[replyStart] == byte(resp.KindError) {
			return append(output[:start], output[replyStart:]...)
		}
		return output
	}
}

func answerSlotReport(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if c.node != nil {
		c.node.reportsSlots = true
	}
	return answerOK(c, output, arguments)
}

func (n *nodeSession) selectRead(command *command) *session.Command {
	if n.reportsSlots && command.execution.IsKeyless && reportingReads[command.name] != nil {
		return reportingReads[command.name]
	}
	return &command.execution
}
