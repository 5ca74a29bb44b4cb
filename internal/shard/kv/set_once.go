package kv

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// numbersPerBalance is the number of integers that the reply to SETLIMIT stores.
const numbersPerBalance = 3

func (s *State) executeSetLimit(command *Command) Result {
	return s.executeOnce(command, kindSetLimit, (*State).setLimit, (*State).describeLimit)
}

func (s *State) setLimit(command *Command) {
	current, lookup := &s.current, s.keys.findKey(command.Keys[0])
	switch balance, found := lookup.readBalance(); {
	case found == outcomeNotInteger:
		current.outcome = found
	case !s.acceptsLimitChange(balance.Limit, command.Amount) || !balance.changeLimit(command.Amount):
		current.outcome = outcomeOverflow
	default:
		_, expiry := lookup.getVisible()
		if balance == (Balance{Limit: command.Amount, Available: command.Amount}) {
			s.putInteger(&lookup, command.Keys[0], balance.Available, nil, expiry)
		} else {
			s.putBalance(&lookup, command.Keys[0], &balance, expiry)
		}
		current.Status, current.numbers = StatusApproved, append(current.numbers, balance.Limit, balance.Held, balance.Available)
	}
	s.putPayment(current, command.Retention)
}

// acceptsLimitChange is false where release 0.4.0 reports an overflow although the result may fit.
func (s *State) acceptsLimitChange(oldLimit, newLimit int64) bool {
	_, isValid := subtractIntegers(newLimit, oldLimit)
	return isValid || s.version >= raft.FeatureVersionCorrections
}

func (s *State) describeLimit(*Command) Result {
	numbers := s.current.numbers
	s.reply.Balance = Balance{Limit: numbers[0], Held: numbers[1], Available: numbers[2]}
	return Result{Kind: ResultBalance, Payment: &s.reply}
}

func (s *State) executeSetOnce(command *Command) Result {
	return s.executeOnce(command, kindSet, (*State).setAndRemember, (*State).describeSet)
}

func (s *State) setAndRemember(command *Command) {
	current := &s.current
	result, isStored := s.setKey(command)
	if current.Status, current.payload = StatusDeclined, append(current.payload, result.Value...); isStored {
		current.Status = StatusApproved
	}
	switch result.Kind {
	case ResultNil:
		current.outcome = outcomeNil
	case ResultHeld:
		current.outcome = outcomeHeld
	case ResultWrongType:
		current.outcome = outcomeWrongType
	default:
	}
	s.putPayment(current, command.Retention)
}

func (s *State) describeSet(command *Command) Result {
	switch {
	case s.current.outcome == outcomeNil:
		return Result{Kind: ResultNil}
	case command.ReturnsPrevious:
		s.copiedSize += len(s.current.payload)
		return Result{Kind: ResultBulk, Value: s.current.payload}
	}
	return Result{Kind: ResultOK}
}

// getRememberedSize returns the size of what is stored under the request ID of command, in a time that does not grow with it.
func (s *State) getRememberedSize(command *Command) int {
	if command.Op != OpSetOnce {
		return 0
	}
	name := newRequestName(command.Keys[0], command.RequestID)
	key := name.computeRecordKey()
	_, lookup := s.findPaymentRecord(key[:])
	value, _ := lookup.getVisible()
	return len(value)
}
