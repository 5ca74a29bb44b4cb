package ledger

import "time"

// ExpireHold returns the amount of request if that is an open hold whose deadline is not after logTime.
// The caller decides when, because a hold stays open for a short time beyond its deadline.
func (s *State) ExpireHold(request Request, logTime time.Duration) (hasExpired bool) {
	hold := s.getRecord(request)
	if !hold.isDue(logTime) {
		return false
	}
	s.changeCharges(request, hold.command.Keys, hold.amount, 0)
	hold.status = expired
	s.records[request] = hold
	return true
}

func (s *State) captureHold(request Request, amount int64) Reply {
	hold, reply := s.getRecord(request), FormatArray(captured, amount)
	switch {
	case hold.captureReply == reply:
		return reply
	case hold.status == captured:
		return IDConflict
	case hold.status == held:
		s.changeCharges(request, hold.command.Keys, hold.amount, amount)
	case hold.status == expired:
		s.changeCharges(request, hold.command.Keys, 0, amount)
	default:
		return FormatNoHold(string(hold.status))
	}
	hold.status, hold.amount, hold.captureReply = captured, amount, reply
	s.records[request] = hold
	return reply
}

func (s *State) voidRequest(request Request) Reply {
	target := s.getRecord(request)
	switch {
	case target.status == voided:
		return target.voidReply
	case target.status == unknown:
		s.records[request] = record{status: voided, voidReply: target.formatOutcome()}
		return target.formatOutcome()
	case target.command.Name == Credit || target.command.Name == Set:
		return IDConflict
	case target.status == declined:
		return target.formatOutcome()
	case target.status == expired:
		target.amount = 0
	case target.command.HoldID != "":
		target.amount = s.lowerHold(Request{request.Key, target.command.HoldID}, target.amount)
	case target.command.IsUntracked:
		s.addFunds(request.Key, target.amount)
	default:
		s.changeCharges(request, target.command.Keys, target.amount, 0)
	}
	target.status = voided
	target.voidReply = target.formatOutcome()
	s.records[request] = target
	return target.voidReply
}

// lowerHold reverses a raise by amount, unless the hold has ended.
func (s *State) lowerHold(request Request, amount int64) (returnedAmount int64) {
	hold := s.getRecord(request)
	if hold.status != held {
		return 0
	}
	s.changeCharges(request, hold.command.Keys, hold.amount, hold.amount-amount)
	hold.amount -= amount
	s.records[request] = hold
	return amount
}
