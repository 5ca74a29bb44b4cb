package ledger

import (
	"fmt"
	"slices"
	"time"
)

// ExecuteCommand applies command at logTime and returns its reply. s keeps a reference to command.
func (s *State) ExecuteCommand(command *Command, logTime time.Duration) Reply {
	if command.IsRead() {
		return s.executeRead(command)
	}
	request := command.GetRequest()
	previous := s.getRecord(request)
	isBlocked := previous.status == voided && previous.command == nil && command.isVoidable()
	switch {
	case previous.status == unknown || isBlocked:
		created := s.executeFirstAttempt(command, logTime, isBlocked)
		if created.command = command; request.ID != "" {
			s.records[request] = created
		}
		return created.reply
	case previous.command != nil && slices.Equal(previous.command.ListArguments(), command.ListArguments()):
		return previous.reply
	}
	return IDConflict
}

func (c *Command) isVoidable() bool { return c.Name == Authorize || c.Name == Debit }

func (s *State) executeFirstAttempt(command *Command, logTime time.Duration, isBlocked bool) record {
	switch key := command.Keys[0].Name; command.Name {
	case Authorize:
		return s.authorizePayment(command, logTime, isBlocked)
	case Capture:
		return s.captureHold(command)
	case Void:
		return s.voidPayment(command)
	case Set, Delete:
		return s.replaceAccount(command)
	case SetLimit:
		current := s.accounts[key]
		current.limit = command.Amount
		s.accounts[key] = current
		return record{status: approved, reply: s.readBalance(key)}
	case Decrement:
		s.addAdjustment(key, command.Amount)
		available, _ := s.computeAvailable(key)
		return record{reply: Reply(fmt.Sprint(available))}
	default:
		return s.changeBalance(command, isBlocked)
	}
}

func newFailure(reply Reply) record { return record{status: failed, reply: reply} }

// replaceAccount executes a Set or a Delete.
func (s *State) replaceAccount(command *Command) record {
	key := command.Keys[0].Name
	switch _, exists := s.accounts[key]; {
	case exists && command.Mode == IfAbsent:
		return record{status: declined, reply: Nil}
	case s.hasOpenHolds(key):
		return newFailure(Held)
	case command.Name == Set:
		s.accounts[key] = account{limit: command.Amount}
		return record{status: approved, reply: OK}
	case exists:
		delete(s.accounts, key)
		return record{reply: "1"}
	}
	return record{reply: "0"}
}

// changeBalance executes a Debit or a Credit.
func (s *State) changeBalance(command *Command, isBlocked bool) record {
	key, amount := command.Keys[0].Name, command.Amount
	available, exists := s.computeAvailable(key)
	switch {
	case isBlocked:
		return record{status: voided, reply: FormatArray(0, available)}
	case !exists:
		return newFailure(NoKey)
	case command.Name == Credit:
		s.addAdjustment(key, -amount)
		return record{status: approved, amount: amount, released: amount, reply: FormatArray(1, available+amount)}
	case available < amount:
		return record{status: declined, reply: FormatArray(0, available)}
	}
	s.setPosting(key, command.GetRequest(), posting{spent: amount})
	return record{status: approved, amount: amount, settled: amount, reply: FormatArray(1, available-amount)}
}
