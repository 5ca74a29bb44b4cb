package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// getChange returns the amount of a debit or credit, negated for a debit.
func (c *Command) getChange() int64 {
	if c.Op == OpCredit {
		return c.Amount
	}
	return -c.Amount
}

// executeRequest executes a debit or a credit, unless its request ID is remembered.
func (s *State) executeRequest(command *Command) Result {
	if result, found := s.answerKnownRequest(command); found {
		return result
	}
	current := s.changeBalance(command)
	switch expiry := s.computeRequestExpiry(command.Retention); {
	case command.Op == OpForcedDebit: // A request cannot record FORCE.
		s.loadMutableTransaction(command.Digest, &s.current)
		current.convertToTransaction(command.Keys[0], &s.current.transaction)
		s.current.kind = kindForcedDebit
		s.storeTransaction(&s.current, command)
	case command.HasExactRetention || command.Op == OpTrackedDebit:
		s.requests.addRequest(&current, expiry)
	default:
		s.requests.addRequest(&current, max(expiry, s.requests.getLastExpiry()))
	}
	return current.getResult()
}

func (s *State) answerKnownRequest(command *Command) (result Result, found bool) {
	first, _, found := s.requests.locateRequest(command.Digest)
	isForced := false
	if stored := &s.current; !found && s.hasMutableTransactions() && s.loadMutableTransaction(command.Digest, stored) {
		found, isForced = true, stored.kind == kindForcedDebit
		if stored.kind == kindEarlyVoid && command.getChange() < 0 {
			var present balance
			s.readBalance(command.Keys[0], &present)
			return Result{Kind: ResultDecision, Integer: present.value}, true
		}
		if (stored.kind == kindDebit || isForced) && len(stored.balances) == 1 {
			first = request{outcome: stored.outcome, change: -stored.firstAmount, remaining: stored.balances[0]}
		}
	}
	if !found || defect.NoDeduplication {
		return Result{}, false
	}
	if first.change != command.getChange() || isForced != (command.Op == OpForcedDebit) {
		return Result{Kind: ResultIDConflict}, true
	}
	return first.getResult(), true
}

func (s *State) changeBalance(command *Command) request {
	var stored balance
	current := request{digest: command.Digest, slot: uint16(slot.ComputeSlot(command.Keys[0])), change: command.getChange()}
	if current.outcome = s.readBalance(command.Keys[0], &stored); current.outcome != outcomeApproved {
		return current
	}
	switch sum, isValid := addIntegers(stored.value, command.getChange()); {
	case !isValid && command.Op == OpForcedDebit:
		current.outcome = outcomeOverflow
	case !isValid || command.getChange() < 0 && sum < 0 && command.Op != OpForcedDebit:
		current.outcome = outcomeOutOfRange
	default:
		if command.Op == OpTrackedDebit || command.Op == OpForcedDebit {
			if stored.generation == noGeneration {
				stored.generation = s.createGeneration()
			}
			current.generation = stored.generation
		}
		stored.value = sum
		s.writeBalance(&stored)
	}
	current.remaining = stored.value
	return current
}

func (r *request) getResult() Result {
	switch {
	case r.outcome == outcomeNoKey:
		return Result{Kind: ResultNoKey}
	case r.outcome == outcomeNotInteger:
		return Result{Kind: ResultNotInteger}
	case r.outcome == outcomeOverflow || r.outcome == outcomeOutOfRange && r.change > 0:
		return Result{Kind: ResultOverflow}
	default:
		return Result{Kind: ResultDecision, IsApproved: r.outcome == outcomeApproved, Integer: r.remaining}
	}
}
