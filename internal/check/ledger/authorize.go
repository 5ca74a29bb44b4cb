package ledger

import (
	"slices"
	"time"
)

// authorizePayment follows the table of replies in docs/commands.md from the top.
func (s *State) authorizePayment(command *Command, logTime time.Duration) record {
	// A raise adds to the charges and the amount of its hold. Any other command starts from 0.
	owner, hold := command.GetRequest(), record{}
	if command.HoldID != "" {
		owner.ID = command.HoldID
		if hold = s.getRecord(owner); hold.status != held {
			return newDecline(FormatNoHold(string(hold.status)))
		}
		if !slices.Equal(listChargedKeys(hold.command), listChargedKeys(command)) {
			return newDecline(IDConflict)
		}
	}
	balances, decline := s.checkKeys(command)
	if decline != "" {
		return newDecline(decline)
	}
	amount, reason, limitingKey := decideAmount(command, hold.amount, balances)
	if reason == insufficientReason {
		return newDecline(FormatArray(0, 0, reason, limitingKey, balances))
	}
	for index, key := range command.Keys {
		charge := key.computeCharge(hold.amount, hold.amount+amount)
		if _, exists := s.accounts[key.Name]; !exists && charge > 0 {
			s.accounts[key.Name] = account{funds: key.Initial}
		}
		balances[index] -= charge
	}
	s.changeCharges(owner, command.Keys, hold.amount, hold.amount+amount)

	created := record{status: approved, amount: amount, reply: FormatArray(1, amount, reason, limitingKey, balances)}
	var deadline time.Duration
	if command.Hold > 0 {
		deadline = (logTime + command.Hold + time.Millisecond - 1).Truncate(time.Millisecond)
	}
	if command.HoldID != "" {
		hold.amount, hold.deadline = hold.amount+amount, max(hold.deadline, deadline)
		s.records[owner] = hold
	} else if command.Hold > 0 {
		created.status, created.deadline = held, deadline
	}
	return created
}

func listChargedKeys(command *Command) (keys []Key) {
	for _, key := range command.Keys {
		if key.Role != Unless {
			keys = append(keys, Key{Name: key.Name, Role: key.Role})
		}
	}
	return keys
}

// checkKeys returns the balances before command, and its reply if a key is missing or blocks it.
func (s *State) checkKeys(command *Command) (balances []int64, decline Reply) {
	var blockingKeys []string
	balances = make([]int64, len(command.Keys))
	for index, key := range command.Keys {
		switch balance, exists := s.computeBalance(key.Name); {
		case key.Role == Unless:
			if exists && command.Mode != Force {
				blockingKeys = append(blockingKeys, key.Name)
			}
		case exists:
			balances[index] = balance
		case key.HasInitial:
			balances[index] = key.Initial
		default:
			return nil, NoKey
		}
	}
	if len(blockingKeys) > 0 {
		return nil, FormatArray(0, 0, "blocked", blockingKeys[0], balances)
	}
	return balances, ""
}

const insufficientReason = "insufficient"

// decideAmount returns what balances allow command to add to heldAmount.
func decideAmount(command *Command, heldAmount int64, balances []int64) (amount int64, reason string, limitingKey Reply) {
	amount, reason, limitingKey = command.Amount, "approved", Nil
	minAmount := amount
	if command.Mode == Partial {
		minAmount = min(amount, 1)
	}
	for index, key := range command.Keys {
		switch {
		case key.Role == Unless || command.Mode == Force:
		case balances[index] < key.computeCharge(heldAmount, heldAmount+minAmount):
			return 0, insufficientReason, Reply(key.Name)
		case key.Role != Count && balances[index] < amount:
			amount, reason, limitingKey = balances[index], "partial", Reply(key.Name)
		}
	}
	return amount, reason, limitingKey
}
