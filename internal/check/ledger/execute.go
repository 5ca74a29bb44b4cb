package ledger

import (
	"slices"
	"time"
)

// ExecuteCommand applies command at logTime and returns its reply. s keeps a reference to command.
func (s *State) ExecuteCommand(command *Command, logTime time.Duration) Reply {
	request := command.GetRequest()
	previous := s.getRecord(request)
	switch name := command.Name; {
	case name == GetValues:
		return s.readValues(command.Keys)
	case name == Outcome:
		return previous.formatOutcome()
	case name == Delete:
		return s.deleteKey(request.Key)
	case name == Set && request.ID == "":
		return s.setValue(command).reply
	case name == Capture:
		return s.captureHold(request, command.Amount)
	case name == Void:
		return s.voidRequest(request)
	case previous.status == unknown:
		return s.executeFirstAttempt(command, logTime)
	case previous.command == nil:
		return s.declineBlockedID(command)
	case slices.Equal(previous.command.ListArguments(), command.ListArguments()):
		return previous.reply
	}
	return IDConflict
}

func (s *State) executeFirstAttempt(command *Command, logTime time.Duration) Reply {
	var created record
	switch command.Name {
	case Set:
		created = s.setValue(command)
	case Authorize:
		created = s.authorizePayment(command, logTime)
	default:
		created = s.changeBalance(command)
	}
	created.command = command
	s.records[command.GetRequest()] = created
	return created.reply
}

func newDecline(reply Reply) record { return record{status: declined, reply: reply} }

func (s *State) readValues(keys []Key) Reply {
	values := slices.Repeat([]any{Nil}, len(keys))
	for index, key := range keys {
		if balance, exists := s.computeBalance(key.Name); exists {
			values[index] = balance
		}
	}
	return FormatArray(values...)
}

func (s *State) deleteKey(key string) Reply {
	if _, exists := s.accounts[key]; !exists {
		return "0"
	}
	delete(s.accounts, key)
	return "1"
}

func (s *State) setValue(command *Command) record {
	key := command.Keys[0].Name
	if _, exists := s.accounts[key]; exists && command.Mode == IfAbsent {
		return newDecline(Nil)
	}
	s.accounts[key] = account{funds: command.Amount}
	return record{status: approved, reply: OK}
}

// changeBalance executes a Debit or a Credit.
func (s *State) changeBalance(command *Command) record {
	key := command.Keys[0].Name
	switch balance, exists := s.computeBalance(key); {
	case !exists:
		return newDecline(NoKey)
	case command.Name == Credit:
		s.addFunds(key, command.Amount)
	case balance < command.Amount && command.Mode != Force:
		return newDecline(FormatArray(0, balance))
	default:
		s.changeCharges(command.GetRequest(), command.Keys, 0, command.Amount)
	}
	remaining, _ := s.computeBalance(key)
	return record{status: approved, amount: command.Amount, reply: FormatArray(1, remaining)}
}

func (s *State) declineBlockedID(command *Command) Reply {
	balances := make([]int64, len(command.Keys))
	for index, key := range command.Keys {
		if key.Role != Unless {
			balances[index], _ = s.computeBalance(key.Name)
		}
	}
	switch command.Name {
	case Debit:
		return FormatArray(0, balances[0])
	case Authorize:
		return FormatArray(0, 0, voided, Nil, balances)
	}
	return IDConflict
}
