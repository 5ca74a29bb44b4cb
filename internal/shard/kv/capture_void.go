package kv

import "github.com/bellhaven-pay/leasekv/internal/shard/defect"

// In this file, s.current is the capture or the void, and s.target the payment that it names.

func (s *State) executeCapture(command *Command) Result {
	if s.isPaymentForbidden(command) {
		return Result{Kind: ResultForbidden}
	}
	return s.executeOnce(command, kindCapture, (*State).captureHold, (*State).describeSettlement)
}

func (s *State) executeVoid(command *Command) Result {
	if s.isPaymentForbidden(command) {
		return Result{Kind: ResultForbidden}
	}
	return s.executeOnce(command, kindVoid, (*State).voidPayment, (*State).describeSettlement)
}

func (s *State) captureHold(command *Command) {
	hold := &s.target
	s.loadRequestID(newRequestName(command.Keys[0], command.TargetID), hold)
	if status := hold.getStatus(); status != StatusHeld && status != StatusCaptured && status != StatusExpired {
		s.current.outcome, s.current.Status = outcomeNoHold, status
	} else {
		captured := min(command.Amount, hold.Held)
		plan := settlement{captured: captured, forced: command.Amount - captured, status: StatusHeld}
		if !command.KeepsHold || status != StatusHeld {
			plan.released, plan.status = hold.Held-captured, StatusCaptured
		}
		s.settlePayment(hold, plan, command)
	}
	s.putChange(&s.current, command.Retention)
}

func (s *State) voidPayment(command *Command) {
	current, target := &s.current, &s.target
	found := s.loadRequestID(newRequestName(command.Keys[0], command.TargetID), target)
	switch {
	case !found:
		if target.Status = StatusVoided; !defect.VoidDoesNotBlock {
			s.putPayment(target, command.Retention)
		}
	case !target.kind.isVoidable():
		current.outcome = outcomeNotVoidable
	case target.kind == kindRaise && target.outcome.isApproval():
		s.voidRaise(command)
	case len(target.charges) == 0:
		current.Status = target.getStatus()
	case target.charges[0].generation == noGeneration || s.isDebitAmbiguous(&target.payment):
		current.outcome = outcomeUntrackedDebit
	default:
		s.settlePayment(target, target.planVoid(command.Amount), command)
	}
	s.putChange(current, command.Retention)
}

// planVoid returns the settlement that releases or reverses at most maxAmount.
func (p *payment) planVoid(maxAmount int64) (plan settlement) {
	var remainder int64
	switch {
	case p.Status == StatusHeld:
		plan.released, remainder = min(maxAmount, p.Held), p.Held
	case p.Status == StatusApproved || p.Status == StatusCaptured && defect.VoidRefundsCapture:
		plan.reversed, remainder = min(maxAmount, p.Settled), p.Settled
	case p.Status == StatusExpired:
		// The late reversal of a part must leave the rest capturable.
		remainder = p.Released
	default:
		return settlement{status: p.Status}
	}
	if plan.status = p.Status; maxAmount >= remainder {
		plan.status = StatusVoided
	}
	return plan
}

// voidRaise lowers the hold of a raise, if it is open, by what remains of the raise.
func (s *State) voidRaise(command *Command) {
	raise, hold := &s.target, &s.raisedHold
	remainder := raise.amount - raise.Released
	s.loadPayment(newRequestName(raise.owner, raise.payload), hold)
	if raise.Status == StatusApproved && hold.isOpenHold &&
		!s.settlePayment(hold, settlement{released: min(command.Amount, remainder, hold.Held), status: StatusHeld}, command) {
		return
	}
	if s.current.isPinned { // That may have pinned the raise too, or made it a cursor.
		s.loadPayment(raise.requestName, raise)
	}
	if raise.Released += s.current.Released; command.Amount >= remainder {
		raise.Status = StatusVoided
	}
	if s.current.Status = raise.Status; raise.isOpenHold {
		s.putHold(raise)
	} else {
		s.putChange(raise, command.Retention)
	}
}

// executeExpireHold checks the deadline again, because earlier entries may have changed the hold since the leader read it.
func (s *State) executeExpireHold(command *Command) Result {
	hold := &s.target
	s.loadPayment(newRequestName(command.Keys[0], command.TargetID), hold)
	if !hold.isOpenHold || hold.expiry > s.keys.now.value && !defect.ExpiryIgnoresDeadline {
		return newIntegerResult(0)
	}
	if hold.kind.isCursor() {
		s.continueListPass(hold, command)
		return newIntegerResult(0)
	}
	s.current.resetFields(kindVoid)
	s.settlePayment(hold, settlement{released: hold.Held, status: StatusExpired}, command)
	s.reply = PaymentResult{Totals: s.current.Totals, Changes: s.reply.Changes[:0]}
	return Result{Kind: ResultInteger, Integer: 1, Payment: &s.reply}
}
