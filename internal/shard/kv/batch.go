package kv

import "github.com/bellhaven-pay/leasekv/internal/protocol/wire"

// batchCommand is a command of a batch whose cache lines are being prefetched.
type batchCommand struct {
	encoded []byte
	// request is set if isRequest, which means a valid debit or credit.
	request   preparedRequest
	isRequest bool
}

// ApplyBatch has the effect of ApplyCommand for each length-prefixed command of batch, but overlaps
// their cache misses (journal/restart-time.md). If onResult is not nil, it runs after each command.
func (s *State) ApplyBatch(batch []byte, result *Result, onResult func()) error {
	var buffer [prefetchBatchSize]batchCommand
	for reader := wire.NewReader(batch); reader.Len() > 0; {
		commands := buffer[:0]
		for len(commands) < len(buffer) && reader.Len() > 0 {
			commands = append(commands, batchCommand{encoded: reader.ReadBytes()})
		}
		s.prepareCommands(commands)
		for i := range commands {
			if commands[i].isRequest {
				s.sweepExpired(sweepBudgetPerKey)
				*result = s.executeRequest(&commands[i].request)
			} else if err := s.ApplyCommand(commands[i].encoded, result); err != nil {
				return err
			}
			if onResult != nil {
				onResult()
			}
		}
	}
	return nil
}

// prepareCommands prepares the requests, and prefetches their IDs and the first key of each command.
// It skips a malformed command, which ApplyCommand reports in its turn.
func (s *State) prepareCommands(commands []batchCommand) {
	var addresses prefetchList
	keyHashes := make([]keyHash, 0, prefetchBatchSize)
	for i := range commands {
		current := &commands[i]
		if DecodeCommand(current.encoded, &s.command) != nil || len(s.command.Keys) == 0 {
			continue
		}
		if current.isRequest = s.command.isValidRequest(); current.isRequest {
			s.prepareRequest(&s.command, getOperation(s.command.Op).requestSign, &current.request)
			addresses.addHome(&s.requests.index, s.requests.computeHash(current.request.digest))
			keyHashes = append(keyHashes, current.request.keyHash)
		} else {
			keyHashes = append(keyHashes, s.keys.seed.computeHash(s.command.Keys[0]))
		}
	}
	addresses.loadAll()
	if s.hasPayments() {
		s.prefetchPayments(commands)
	}
	s.keys.prefetchHashes(keyHashes)
}

// prefetchPayments prefetches the lookups by which debits and credits find that another command has used their ID.
func (s *State) prefetchPayments(commands []batchCommand) {
	var addresses prefetchList
	for index := range commands {
		if commands[index].isRequest {
			s.addPaymentHomes(&addresses, &commands[index].request.requestName)
		}
		if index == prefetchBatchSize/2-1 || index == len(commands)-1 {
			addresses.loadAll()
		}
	}
}
