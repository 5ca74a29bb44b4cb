package ledger

import (
	"slices"
	"time"
)

// decision is the start of the reply to an Authorize.
type decision struct {
	isApproved bool
	amount     int64
	reason     string
	key        Reply
}

// authorizePayment follows the table of replies in docs/payment-commands.md from the top.
func (s *State) authorizePayment(command *Command, logTime time.Duration, isBlocked bool) record {
	if isBlocked {
		return record{status: voided, reply: s.completeAuthorization(command, logTime, decision{reason: "voided", key: Nil})}
	}
	// A raise adds to its hold. Any other command starts from 0.
	request, payment := command.GetRequest(), record{status: approved}
	if command.TargetID != "" {
		request = command.GetTarget()
		if payment = s.getRecord(request); payment.status != held {
			return newFailure(FormatNoHold(string(payment.status)))
		}
		if !slices.Equal(listChargedKeys(payment.command), listChargedKeys(command)) {
			return newFailure(WrongKeys)
		}
	}
	if slices.ContainsFunc(command.Keys, func(key Key) bool { _, found := s.findAccount(key, 0); return !found && key.Role != Unless }) {
		return newFailure(NoKey)
	}
	result := s.decideAmount(command, payment.held+payment.settled > 0)
	if !result.isApproved {
		return record{status: declined, reply: s.completeAuthorization(command, logTime, result)}
	}
	s.chargeKeys(command, logTime, request, &payment, result.amount)
	if command.TargetID != "" {
		s.records[request], payment = payment, record{status: approved}
	}
	payment.amount, payment.reply = result.amount, s.completeAuthorization(command, logTime, result)
	return payment
}

func listChargedKeys(command *Command) (keys []Key) {
	for _, key := range command.Keys {
		if key.Role == "" || key.Role == Count {
			keys = append(keys, Key{Name: key.Name, Role: key.Role})
		}
	}
	return keys
}

// findAccount returns the account of key, or else the one that its INIT would create at logTime.
func (s *State) findAccount(key Key, logTime time.Duration) (current account, found bool) {
	if current, found = s.accounts[key.Name]; found || !key.HasInitial {
		return current, found
	}
	return account{limit: key.Initial, expiry: computeDeadline(logTime, key.InitialTTL)}, true
}

func (s *State) decideAmount(command *Command, isCounted bool) decision {
	result := decision{isApproved: true, amount: command.Amount, reason: "approved", key: Nil}
	if command.Mode == Force {
		return result
	}
	for _, key := range command.Keys {
		if _, exists := s.accounts[key.Name]; exists && key.Role == Unless {
			return decision{reason: "blocked", key: Reply(key.Name)}
		}
	}
	required := map[Role]int64{"": command.Amount, Attempt: 1}
	if command.Mode == Partial {
		required[""] = min(command.Amount, 1)
	}
	if !isCounted {
		required[Count] = min(command.Amount, 1)
	}
	for _, key := range command.Keys {
		current, _ := s.findAccount(key, 0)
		if key.HasInitial {
			current.limit = min(current.limit, key.Initial)
		}
		if available := current.computeAvailable(); available < required[key.Role] {
			return decision{reason: "insufficient", key: Reply(key.Name)}
		} else if key.Role == "" && available < result.amount {
			result.amount, result.reason, result.key = available, "partial", Reply(key.Name)
		}
	}
	return result
}

// chargeKeys adds amount to payment, the record of request, and to its postings.
func (s *State) chargeKeys(command *Command, logTime time.Duration, request Request, payment *record, amount int64) {
	wasCounted, added := payment.held+payment.settled > 0, posting{spent: amount}
	if command.Hold > 0 || payment.status == held {
		payment.status, payment.deadline, added = held, max(payment.deadline, computeDeadline(logTime, command.Hold)), posting{held: amount}
	} else if amount == 0 {
		return
	}
	payment.settled += added.spent
	payment.held += added.held
	for _, key := range command.Keys {
		if key.Role != "" && (key.Role != Count || wasCounted) {
			continue
		}
		s.accounts[key.Name], _ = s.findAccount(key, logTime)
		if previous := s.accounts[key.Name].postings[request]; key.Role == Count {
			s.setPosting(key.Name, request, payment.computeCountPosting())
		} else {
			s.setPosting(key.Name, request, posting{spent: previous.spent + added.spent, held: previous.held + added.held})
		}
	}
}

// completeAuthorization counts the attempt, and returns the reply.
func (s *State) completeAuthorization(command *Command, logTime time.Duration, result decision) Reply {
	available := make([]int64, len(command.Keys))
	for index, key := range command.Keys {
		current, found := s.findAccount(key, logTime)
		if found && key.Role == Attempt {
			current.adjustment++
			s.accounts[key.Name] = current
		}
		if key.Role != Unless {
			available[index] = current.computeAvailable()
		}
	}
	return FormatArray(FormatFlag(result.isApproved), result.amount, result.reason, result.key, available)
}
