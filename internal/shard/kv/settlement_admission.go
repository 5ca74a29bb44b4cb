package kv

// HasPaymentCapacity reports whether the proposer may admit commands that add request IDs, settlements included. Each open hold will
// need a record of State.payments, and the commands in flight take less than a sixteenth of them.
func (s *State) HasPaymentCapacity() bool {
	return s.payments.cells.cellCount+s.longPayments.cells.cellCount+s.holds.holdCount < maxCellCount-maxCellCount/16
}

// IsSettlement reports whether encoded, a value of AppendCommand, captures or voids a payment that has been approved, or may be in a file.
// A void of an unknown ID is none: those follow every refused authorization, and would keep a full shard full.
func (s *State) IsSettlement(encoded []byte) bool {
	var command Command
	if DecodeCommand(encoded, &command) != nil || command.Validate() != nil || command.Op != OpCapture && command.Op != OpVoid {
		return false
	}
	var target storedPayment
	return s.mayRemember(func() bool {
		return s.loadRequestID(newRequestName(command.Keys[0], command.TargetID), &target) &&
			target.kind != kindBlocked && target.kind.isVoidable() && target.outcome.isApproval()
	})
}
