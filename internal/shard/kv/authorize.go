package kv

import (
	"bytes"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

func (s *State) executeAuthorize(command *Command) Result {
	kind, current := kindAuthorization, &s.current
	if len(command.HoldID) > 0 {
		kind = kindRaise
	}
	switch isKnown, hasConflict := s.beginTransaction(command, kind); {
	case isKnown && current.kind == kindEarlyVoid:
		return s.declineVoidedAuthorization(command)
	case hasConflict:
		return Result{Kind: ResultIDConflict}
	case isKnown:
	case kind == kindRaise:
		s.raiseHold(command)
	default:
		s.createAuthorization(command)
	}
	return current.getAuthorizationResult(command.Keys)
}

func (s *State) declineVoidedAuthorization(command *Command) Result {
	for index, key := range command.Keys {
		var present balance
		if command.KeyOptions[index].Role != RoleUnless {
			s.readBalance(key, &present)
		}
		s.current.balances = append(s.current.balances, present.value)
	}
	return Result{Kind: ResultAuthorization, Reason: ReasonVoided, Balances: s.current.balances}
}

func (s *State) createAuthorization(command *Command) {
	current := &s.current
	s.readLimits(command)
	if s.decideAuthorization(command, 0) {
		s.applyChanges(&current.transaction, current.amount)
	} else {
		current.charges = current.charges[:0]
	}
	s.recordBalances(command)
	if current.status == StatusApproved && command.TTL > 0 {
		current.status, current.expiry = StatusHeld, computeExpiry(s.keys.now, command.TTL, keyExpiryGranularity)
		s.storeHold(current)
	} else {
		s.storeTransaction(current, command)
	}
}

// raiseHold charges the hold, so the raise keeps no charges of its own.
func (s *State) raiseHold(command *Command) {
	raise, hold := &s.current, &s.related
	s.loadTransaction(ComputeRequestDigest(command.Keys[0], command.HoldID), command.Keys[0], hold)
	s.readLimits(command)
	if !hold.isOpenHold {
		raise.outcome, raise.keyIndex, raise.firstAmount = outcomeNoHold, 0, int64(hold.status)
	} else if !slices.EqualFunc(raise.charges, hold.charges, haveSameKeyAndRole) {
		raise.outcome, raise.keyIndex = outcomeOtherKeys, 0
	}
	if s.decideAuthorization(command, hold.amount) {
		hold.amount += raise.amount
		s.applyChanges(&hold.transaction, hold.amount)
		if command.TTL > 0 {
			hold.expiry = max(hold.expiry, computeExpiry(s.keys.now, command.TTL, keyExpiryGranularity))
		}
		s.storeHold(hold)
	}
	s.recordBalances(command)
	raise.charges, raise.payload = raise.charges[:0], hold.digest[:]
	s.storeTransaction(raise, command)
}

func haveSameKeyAndRole(left, right charge) bool {
	return left.isCount == right.isCount && bytes.Equal(left.key, right.key)
}

// readLimits gives s.current and s.changes an element for each charged key of command. It sets the outcome
// that follows from the existence and the type of the keys, or else outcomeApproved.
func (s *State) readLimits(command *Command) {
	t := &s.current
	t.outcome, s.changes = outcomeApproved, s.changes[:0]
	for index, key := range command.Keys {
		var change balanceChange
		option := &command.KeyOptions[index]
		found := s.readBalance(key, &change.balance)
		switch {
		case option.Role == RoleUnless:
			if found != outcomeNoKey && command.Mode != ModeForce && t.outcome == outcomeApproved {
				t.outcome, t.keyIndex = outcomeBlocked, index
			}
			continue
		case found == outcomeNoKey && option.HasInitial:
			if change.value = option.InitialValue; option.InitialTTL > 0 {
				change.expiry = computeExpiry(s.keys.now, option.InitialTTL, keyExpiryGranularity)
			}
		case found != outcomeApproved && (t.outcome == outcomeApproved || t.outcome == outcomeBlocked):
			t.outcome, t.keyIndex = found, index
		}
		t.charges, s.changes = append(t.charges, charge{key: key, isCount: option.Role == RoleCount}), append(s.changes, change)
	}
}

// decideAuthorization completes the outcome of s.current. If it returns true, s.changes adds the approved
// amount to a transaction of oldTotal.
func (s *State) decideAuthorization(command *Command, oldTotal int64) (isApproved bool) {
	t := &s.current
	if t.status = StatusDeclined; t.outcome != outcomeApproved {
		return false
	}
	amount, limitingIndex := s.findAllowedAmount(command)
	_, isValid := addIntegers(oldTotal, amount)
	for i := range s.changes {
		change := &s.changes[i]
		if change.taken = amount; t.charges[i].isCount {
			change.taken = min(amount, 1-min(oldTotal, 1))
		}
		if change.value < change.taken && command.Mode != ModeForce && (i == 0 || !defect.AuthorizeChecksFirstKey) {
			t.outcome, t.keyIndex = outcomeOutOfRange, command.findKeyIndex(change.key)
			return false
		}
		_, fits := addIntegers(change.value, -change.taken)
		isValid = isValid && fits
	}
	if !isValid {
		t.outcome = outcomeOverflow
		return false
	}
	if amount < command.Amount {
		t.outcome, t.keyIndex = outcomePartial, command.findKeyIndex(s.changes[limitingIndex].key)
	}
	t.status, t.amount, t.firstAmount = StatusApproved, amount, amount
	return true
}

// findAllowedAmount returns the amount to authorize, and the element of s.changes that has lowered it, if any.
// ModePartial lowers it to no less than 1, so that an exhausted key declines.
func (s *State) findAllowedAmount(command *Command) (amount int64, limitingIndex int) {
	amount = command.Amount
	for i := range s.changes {
		if allowed := max(s.changes[i].value, 1); command.Mode == ModePartial && !s.current.charges[i].isCount && allowed < amount {
			amount, limitingIndex = allowed, i
		}
	}
	return amount, limitingIndex
}

// recordBalances copies the values of s.changes to the reply of s.current.
func (s *State) recordBalances(command *Command) {
	changes := s.changes
	for _, option := range command.KeyOptions {
		var value int64
		if option.Role != RoleUnless {
			value, changes = changes[0].value, changes[1:]
		}
		s.current.balances = append(s.current.balances, value)
	}
}

// getAuthorizationResult returns the first reply of an authorization or a raise with keys.
func (t *transaction) getAuthorizationResult(keys [][]byte) Result {
	result := Result{Kind: ResultAuthorization, Integer: t.firstAmount, Value: keys[t.keyIndex], Balances: t.balances}
	switch t.outcome {
	case outcomeApproved:
		result.IsApproved, result.Reason, result.Value = true, ReasonApproved, nil
	case outcomePartial:
		result.IsApproved, result.Reason = true, ReasonPartial
	case outcomeOutOfRange:
		result.Reason = ReasonInsufficient
	case outcomeBlocked:
		result.Reason = ReasonBlocked
	case outcomeNoKey:
		return Result{Kind: ResultNoKey, Value: result.Value}
	case outcomeNotInteger:
		return Result{Kind: ResultNotInteger, Value: result.Value}
	case outcomeNoHold:
		return Result{Kind: ResultNoHold, Status: Status(t.firstAmount) % statusCount}
	case outcomeOverflow:
		return Result{Kind: ResultOverflow}
	default:
		return Result{Kind: ResultOtherKeys}
	}
	return result
}
