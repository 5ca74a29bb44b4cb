package server

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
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

func isIdentityQuery(arguments [][]byte) bool {
	return slices.EqualFunc(arguments, routing.ListIdentityArguments(), func(actual []byte, expected string) bool { return string(actual) == expected })
}

// outdatedClientRead answers the Go client of 0.3.0, which would miss the shards that its slot map lacks.
var outdatedClientRead = session.Command{IsKeyless: true, AppendRead: func(output []byte, _ *kv.State, _ *session.Request) []byte {
	return resp.AppendError(output, "ERR slots have moved, so SCAN and DBSIZE need the Go client of release 0.4.0 or later")
}}

func (n *nodeSession) selectRead(command *command) *session.Command {
	switch {
	case !command.execution.IsKeyless || reportingReads[command.name] == nil:
	case n.reportsSlots:
		return reportingReads[command.name]
	case n.verifiesIdentity && n.server.replica.GetState().HasSlotTable():
		return &outdatedClientRead
	}
	return &command.execution
}
