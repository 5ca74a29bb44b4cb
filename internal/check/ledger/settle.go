package ledger

import (
	"math"
	"time"
)

// movement is what a capture, a void or an expiry asks of a payment.
type movement struct {
	// captured may exceed the held amount.
	captured, released, reversed int64
	status                       status
}

// effect is what a movement has done.
type effect struct {
	settled, released, held int64
	changes                 []Reply
}

// newRecord returns the record of the Capture or Void that had effect e, and left its target in targetStatus.
func (e effect) newRecord(targetStatus status) record {
	return record{status: approved, settled: e.settled, released: e.released, reply: FormatArray(targetStatus, e.settled, e.released, e.held, e.changes)}
}

func (s *State) captureHold(command *Command) record {
	hold := s.getRecord(command.GetTarget())
	if hold.status != held && hold.status != captured && hold.status != expired {
		return newFailure(FormatNoHold(string(hold.status)))
	}
	request := movement{captured: command.Amount, released: max(hold.held-command.Amount, 0), status: captured}
	if hold.status == held && command.Mode == More {
		request.released, request.status = 0, held
	}
	return s.moveMoney(command.GetTarget(), request).newRecord(request.status)
}

func (s *State) voidPayment(command *Command) record {
	request, maxAmount := command.GetTarget(), command.Amount
	if maxAmount == 0 {
		maxAmount = math.MaxInt64
	}
	target := s.getRecord(request)
	switch {
	case target.status == unknown:
		s.records[request] = record{status: voided}
		return effect{}.newRecord(unknown)
	case target.command != nil && !target.command.isVoidable():
		return newFailure(NoVoid)
	case !target.reply.IsApproval():
		return effect{}.newRecord(target.status)
	case target.command.TargetID != "":
		return s.voidRaise(request, maxAmount)
	case target.amount == 0 && target.command.Hold == 0:
		return effect{}.newRecord(target.status)
	}
	change := movement{status: target.status, released: min(maxAmount, target.held)}
	if target.status == approved {
		change.reversed = min(maxAmount, target.settled)
	}
	if rest, isVoidable := map[status]int64{held: target.held, approved: target.settled, expired: target.released}[target.status]; isVoidable && maxAmount >= rest {
		change.status = voided
	}
	return s.moveMoney(request, change).newRecord(change.status)
}

func (s *State) voidRaise(request Request, maxAmount int64) record {
	var result effect
	raise := s.records[request]
	rest := raise.amount - raise.released
	if hold := s.records[raise.command.GetTarget()]; raise.status == approved && hold.status == held {
		result = s.moveMoney(raise.command.GetTarget(), movement{released: min(maxAmount, rest, hold.held), status: held})
	}
	if raise.released += result.released; maxAmount >= rest {
		raise.status = voided
	}
	s.records[request] = raise
	return result.newRecord(raise.status)
}

// ExpireHold ends a hold if it is due at logTime, and reports whether it was.
func (s *State) ExpireHold(request Request, logTime time.Duration) bool {
	hold := s.getRecord(request)
	if hold.isDue(logTime) {
		s.moveMoney(request, movement{released: hold.held, status: expired})
	}
	return hold.isDue(logTime)
}

// moveMoney changes the record of request, and its postings on the accounts that still exist.
func (s *State) moveMoney(request Request, change movement) (result effect) {
	payment := s.records[request]
	keys, fromHold, before := listChargedKeys(payment.command), min(change.captured, payment.held), map[string]posting{}
	for _, key := range keys {
		current, isCharged := s.accounts[key.Name].postings[request]
		if isCharged {
			before[key.Name] = current
		}
		if isCharged && key.Role == "" {
			// The oldest part of a hold is captured first, and the newest released first.
			unsettled := min(current.held, payment.held-fromHold)
			settled, released := current.held-unsettled+change.captured-fromHold, min(change.released, unsettled)
			s.setPosting(key.Name, request, posting{spent: current.spent + settled - change.reversed, held: unsettled - released})
			result.settled, result.released = max(result.settled, settled), max(result.released, released+change.reversed)
		}
	}
	payment.status, payment.held, payment.released = change.status, payment.held-fromHold-change.released, payment.released+result.released
	payment.settled += result.settled - min(change.reversed, result.released)
	s.records[request] = payment
	for _, key := range keys {
		previous, isCharged := before[key.Name]
		if !isCharged {
			result.changes = append(result.changes, FormatArray(key.Name, 0, 0, Nil))
			continue
		}
		if key.Role == Count {
			s.setPosting(key.Name, request, payment.computeCountPosting())
		}
		current := s.accounts[key.Name]
		after := current.postings[request]
		result.changes = append(result.changes, FormatArray(key.Name, after.spent-previous.spent, after.held-previous.held, current.computeAvailable()))
	}
	result.held = s.findLargestHeld(request)
	return result
}
