package kv

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// In this file, s.current is the authorization, and s.updates has an element for each key of the command.

func (s *State) executeAuthorize(command *Command) Result {
	kind := kindAuthorization
	if len(command.TargetID) > 0 {
		kind = kindRaise
	}
	return s.executeOnce(command, kind, (*State).authorizePayment, (*State).describeAuthorization)
}

func (s *State) authorizePayment(command *Command) {
	current := &s.current
	s.readLimits(command)
	// charged is the payment that bears the amount.
	charged := current
	if current.kind == kindRaise {
		charged = s.loadRaisedHold(command)
	}
	if current.outcome == outcomeApproved {
		current.outcome, current.keyIndex = s.checkKeys(command)
	}
	if current.outcome == outcomeApproved {
		s.decideAmount(command, charged.isCounted())
	}
	if current.outcome.getErrorKind() == ResultOK && (!s.countAttempts(command) || current.outcome.isApproval() && !s.chargeKeys(command, charged)) {
		current.outcome, current.keyIndex, current.amount = outcomeOverflow, 0, 0
		s.discardUpdates()
	}
	s.storeUpdates()
	for index := range s.updates {
		current.numbers = append(current.numbers, s.updates[index].Available)
	}
	s.storeAuthorization(command, charged)
}

// readLimits fills s.updates, and the keys of s.current.charges.
func (s *State) readLimits(command *Command) {
	s.updates = s.updates[:0]
	for _, key := range command.Keys {
		s.addUpdate(key)
	}
	s.readUpdates()
	for index, option := range command.KeyOptions {
		update := &s.updates[index]
		if option.Role.isReversible() {
			s.current.charges = append(s.current.charges, charge{key: update.key, isCount: option.Role == RoleCount})
		}
		if option.Role == RoleUnless {
			update.Balance = Balance{}
		} else if update.found == outcomeNoKey && option.HasInitial {
			update.Balance, update.found = Balance{Limit: option.InitialLimit, Available: option.InitialLimit}, outcomeApproved
			if option.InitialTTL > 0 {
				update.expiry = s.computeKeyExpiry(option.InitialTTL)
			}
		}
		update.original = update.Balance
	}
}

// isReversible reports whether a key of this role has a charge.
func (r Role) isReversible() bool { return r == RoleAmount || r == RoleCount }

// loadRaisedHold returns the hold that command raises, and sets the outcome if it cannot be raised.
func (s *State) loadRaisedHold(command *Command) *storedPayment {
	raise, hold := &s.current, &s.target
	s.loadRequestID(newRequestName(command.Keys[0], command.TargetID), hold)
	switch {
	case raise.outcome != outcomeApproved:
	case !hold.isOpenHold || hold.kind.isCursor():
		raise.outcome, raise.Status = outcomeNoHold, hold.getStatus()
	case !slices.EqualFunc(raise.charges, hold.charges, haveSameKeyAndRole):
		raise.outcome = outcomeOtherKeys
	}
	raise.charges, raise.payload = raise.charges[:0], append(raise.payload, command.TargetID...)
	return hold
}

func haveSameKeyAndRole(left, right charge) bool {
	return left.isCount == right.isCount && bytes.Equal(left.key, right.key)
}

// checkKeys returns the outcome that follows from the existence and the type of the keys, or else outcomeApproved.
func (s *State) checkKeys(command *Command) (result outcome, keyIndex int) {
	for index, option := range command.KeyOptions {
		switch found := s.updates[index].found; {
		case option.Role != RoleUnless && found != outcomeApproved:
			return found, index
		case option.Role == RoleUnless && found != outcomeNoKey && command.Mode != ModeForce && result == outcomeApproved:
			result, keyIndex = outcomeBlocked, index
		}
	}
	return result, keyIndex
}

// computeAllowance returns the most that may be charged to b, or a negative number if even 0 is declined.
func (b *Balance) computeAllowance(option *KeyOption) int64 {
	if !option.HasInitial || option.InitialLimit >= b.Limit || b.Available < 0 || defect.InitIgnoresLowerLimit {
		return b.Available
	}
	return b.Available - (b.Limit - option.InitialLimit)
}

// decideAmount sets the outcome that follows from the balances, and the approved amount. wasCounted is true if the
// COUNT keys already bear the payment.
func (s *State) decideAmount(command *Command, wasCounted bool) {
	current, amount := &s.current, command.Amount
	for index := range command.KeyOptions {
		option := &command.KeyOptions[index]
		if command.Mode == ModeForce || option.Role == RoleUnless || index > 0 && defect.AuthorizeChecksFirstKey {
			continue
		}
		switch allowance := s.updates[index].computeAllowance(option); {
		case allowance < command.computeMinimumCharge(option.Role, wasCounted):
			current.outcome, current.keyIndex = outcomeOutOfRange, index
			return
		case option.Role == RoleAmount && allowance < amount:
			current.outcome, current.keyIndex, amount = outcomePartial, index, allowance
		}
	}
	current.amount = amount
}

// computeMinimumCharge returns the least that an approval would charge to a key of role.
func (c *Command) computeMinimumCharge(role Role, wasCounted bool) int64 {
	switch {
	case role == RoleAttempt:
		return 1
	case role == RoleCount && wasCounted:
		return 0
	case role == RoleCount || c.Mode == ModePartial:
		return min(c.Amount, 1)
	}
	return c.Amount
}

func (s *State) countAttempts(command *Command) (isValid bool) {
	for index, option := range command.KeyOptions {
		if update := &s.updates[index]; option.Role == RoleAttempt && update.found == outcomeApproved && !update.addCharge(1, 0) {
			return false
		}
	}
	return true
}

// chargeKeys adds the approved amount to s.updates and to charged. After an overflow, both must be discarded.
func (s *State) chargeKeys(command *Command, charged *storedPayment) (isValid bool) {
	amount, isHold := s.current.amount, charged.isOpenHold || command.TTL > 0
	created, charges := s.createGeneration(), charged.charges
	for index, option := range command.KeyOptions {
		if !option.Role.isReversible() {
			continue
		}
		update, link, share := &s.updates[index], &charges[0], amount
		if charges = charges[1:]; link.isCount && charged.isCounted() {
			continue
		} else if link.isCount {
			share = min(amount, 1)
		}
		if isHold || share > 0 {
			update.Generation = cmp.Or(update.Generation, created)
		}
		if isHold && !update.Generation.matchesCharge(link) {
			link.excluded = charged.Held
			update.HoldCount++
		}
		if link.generation = update.Generation; isHold && !update.addCharge(0, share) || !isHold && !update.addCharge(share, 0) {
			return false
		}
	}
	if !isHold {
		charged.Settled = amount
		return true
	}
	charged.Held, isValid = addIntegers(charged.Held, amount)
	return isValid
}

func (s *State) storeAuthorization(command *Command, charged *storedPayment) {
	current := &s.current
	switch {
	case current.outcome == outcomeVoided:
		current.Status, current.charges = StatusVoided, current.charges[:0]
	case current.outcome == outcomeNoHold:
	case !current.outcome.isApproval():
		current.Status, current.charges = StatusDeclined, current.charges[:0]
	case charged.isOpenHold || command.TTL > 0:
		current.Status, charged.Status = StatusApproved, StatusHeld
		previousDeadline := charged.expiry
		if command.TTL > 0 {
			charged.expiry = max(charged.expiry, s.computeKeyExpiry(command.TTL))
		}
		switch {
		case charged == current:
		case s.shouldPin(charged):
			s.pinChange(charged)
		case s.version >= raft.FeatureVersionCorrections && s.hasExtendedRecords():
			s.linkRaise(current, charged, time.Duration(charged.expiry-previousDeadline), command.Retention)
		}
		if s.putHold(charged); charged == current {
			return
		}
	case current.amount == 0:
		current.Status, current.charges = StatusApproved, current.charges[:0]
	default:
		current.Status = StatusApproved
	}
	s.putChange(current, command.Retention)
}

var reasons = [outcomeLimit]Reason{
	outcomePartial: ReasonPartial, outcomeOutOfRange: ReasonInsufficient, outcomeBlocked: ReasonBlocked, outcomeVoided: ReasonVoided,
}

func (s *State) describeAuthorization(command *Command) Result {
	current := &s.current
	s.reply.Reason, s.reply.Available = reasons[current.outcome], current.numbers
	result := Result{Kind: ResultAuthorization, IsApproved: current.outcome.isApproval(), Integer: current.amount, Payment: &s.reply}
	if s.reply.Reason.HasKey() {
		result.Value = command.Keys[current.keyIndex]
	}
	return result
}
