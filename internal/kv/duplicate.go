package kv

// IsDuplicateRequest reports whether encoded, a value of AppendCommand, is a debit or credit whose
// request ID is remembered. Applying it now would add no data.
func (s *State) IsDuplicateRequest(encoded []byte) bool {
	var command Command
	if DecodeCommand(encoded, &command) != nil || command.Op != OpDebit && command.Op != OpCredit || command.Validate() != nil {
		return false
	}
	_, found := s.requests.findRequest(computeRequestDigest(command.Keys[0], command.RequestID))
	return found
}
