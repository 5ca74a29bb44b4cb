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
// their cache misses (journal/restart-time.md). If onResult is not nil, it runs after each command, and not after an annotation.
func (s *State) ApplyBatch(batch []byte, result *Result, onResult func()) error {
	defer func() { s.feed.context = recordContext{logTime: s.feed.context.logTime} }()
	var buffer [prefetchBatchSize]batchCommand
	for reader := wire.NewReader(batch); reader.Len() > 0; {
		commands := buffer[:0]
		for len(commands) < len(buffer) && reader.Len() > 0 {
			commands = append(commands, batchCommand{encoded: reader.ReadBytes()})
		}
		s.commandCount += len(commands)
		s.prepareCommands(commands)
		for i := range commands {
			if err := s.applyElement(&commands[i], result, onResult); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *State) applyElement(element *batchCommand, result *Result, onResult func()) (err error) {
	switch {
	case element.isRequest && (s.slots == nil || s.servesKey(element.request.owner)):
		s.applyRequest(&element.request, result)
	case IsAnnotation(element.encoded):
		return s.applyAnnotation(element.encoded)
	default:
		err = s.ApplyCommand(element.encoded, result)
	}
	if err == nil && onResult != nil {
		onResult()
	}
	return err
}

// applyRequest is ApplyCommand for a prepared debit or credit.
func (s *State) applyRequest(prepared *preparedRequest, result *Result) {
	s.sweepExpired(sweepBudgetPerKey)
	command, recorder := &s.feed.requestCommand, &s.feed.recorder
	if command.Op, command.Amount = OpCredit, prepared.change; prepared.change < 0 {
		command.Op, command.Amount = OpDebit, -prepared.change
	}
	command.Keys, command.RequestID, recorder.command = append(command.Keys[:0], prepared.owner), prepared.id, command
	*result = s.executeRequest(prepared)
	recorder.endChange(result)
	s.feed.finishRecord(recorder)
}

// prepareCommands prepares the requests, and prefetches for all commands. It skips a malformed command, which ApplyCommand reports in its turn.
func (s *State) prepareCommands(commands []batchCommand) {
	var prefetch commandPrefetch
	for i := range commands {
		current := &commands[i]
		if IsAnnotation(current.encoded) || DecodeCommand(current.encoded, &s.command) != nil || len(s.command.Keys) == 0 {
			continue
		}
		if current.isRequest = s.command.isValidRequest(); current.isRequest {
			s.prepareRequest(&s.command, getOperation(s.command.Op).requestSign, &current.request)
			prefetch.addRequest(s, &current.request)
		} else {
			prefetch.addCommand(s, &s.command)
		}
	}
	prefetch.loadAll(s)
}
