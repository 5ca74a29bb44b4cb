package kv

import (
	"math"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// numbersPerKeyChange is the number of integers in a KeyChange.
const numbersPerKeyChange = 3

// settlement is what a capture, a void or an expiry asks of a payment. Balances that have ended take no part in it.
type settlement struct {
	// captured moves from held to spent, and released from held to available. Their sum is at most the held amount.
	captured, released int64
	// forced moves from available to spent, and reversed from spent to available.
	forced, reversed int64
	// status is that of the payment afterwards.
	status Status
}

// isCounted reports whether the COUNT keys of a payment bear 1.
func (t *Totals) isCounted() bool { return t.Held > 0 || t.Settled > 0 }

// computeCountShare returns the spent and the held amount that a payment contributes to each of its COUNT keys.
func (t *Totals) computeCountShare() (spent, held int64) {
	spent = min(t.Settled, 1)
	return spent, min(t.Held, 1-spent)
}

// isChargedBy reports whether u is the balance that link has charged.
func (u *balanceUpdate) isChargedBy(link *charge) bool {
	return u.found == outcomeApproved && (u.Generation.matchesCharge(link) || defect.RefundIgnoresGeneration)
}

// readChargedBalances gives s.updates an element for each charge of target.
func (s *State) readChargedBalances(target *payment) {
	s.updates = s.updates[:0]
	for index := range target.charges {
		s.addUpdate(target.charges[index].key)
	}
	s.readUpdates()
}

// settlePayment applies plan to target and its balances, stores them, and describes the effect in s.current. If an amount
// would overflow, it stores nothing and sets the outcome of s.current. A release alone cannot overflow.
func (s *State) settlePayment(target *storedPayment, plan settlement, command *Command) (isValid bool) {
	effect, before := &s.current, target.Totals
	s.readChargedBalances(&target.payment)
	isValid = s.settleAmountKeys(&target.payment, &plan)
	settledChange := effect.Settled
	if plan.reversed > 0 {
		settledChange = -effect.Released
	}
	settled, isSettledValid := addIntegers(target.Settled, settledChange)
	target.Totals = Totals{
		Status: plan.status, Settled: settled, Held: target.Held - plan.captured - plan.released,
		Released: target.Released + min(effect.Released, math.MaxInt64-target.Released),
	}
	if !isValid || !isSettledValid || !s.settleCountKeys(&target.payment, &before) {
		effect.Totals, effect.outcome = Totals{}, outcomeOverflow
		return false
	}
	effect.Status = plan.status
	for index := range target.charges {
		update, link := &s.updates[index], &target.charges[index]
		if target.isOpenHold && plan.status != StatusHeld && update.isChargedBy(link) {
			update.HoldCount--
		}
		effect.addKeyChange(update, link)
	}
	s.storeUpdates()
	s.storeSettledPayment(target, before.Status, command.Retention)
	return true
}

// settleAmountKeys applies plan to the keys that bear the amount, and sets the amounts of s.current. On a balance that
// a raise has created, a capture takes the excluded amount first, and a release takes it last.
func (s *State) settleAmountKeys(target *payment, plan *settlement) (isValid bool) {
	effect := &s.current
	for index := range target.charges {
		update, link := &s.updates[index], &target.charges[index]
		held, captured := target.Held-link.excluded, max(plan.captured-link.excluded, 0)
		released := min(plan.released, held-captured)
		held -= captured + released
		link.excluded = target.Held - plan.captured - plan.released - held
		if link.isCount || !update.isChargedBy(link) {
			continue
		}
		if !update.addCharge(captured+plan.forced-plan.reversed, -captured-released) {
			return false
		}
		effect.Settled, effect.Released = max(effect.Settled, captured+plan.forced), max(effect.Released, released+plan.reversed)
		effect.Held = max(effect.Held, held)
	}
	return true
}

func (s *State) settleCountKeys(target *payment, before *Totals) (isValid bool) {
	oldSpent, oldHeld := before.computeCountShare()
	newSpent, newHeld := target.computeCountShare()
	for index := range target.charges {
		update, link := &s.updates[index], &target.charges[index]
		if link.isCount && update.isChargedBy(link) && !update.addCharge(newSpent-oldSpent, newHeld-oldHeld) {
			return false
		}
	}
	return true
}

// addKeyChange adds a key to the reply of a capture or a void. An ended balance has noGeneration there, and any other 1.
func (p *payment) addKeyChange(update *balanceUpdate, link *charge) {
	p.keyBuffer = append(p.keyBuffer, link.key...)
	key := p.keyBuffer[len(p.keyBuffer)-len(link.key):]
	if !update.isChargedBy(link) {
		p.charges, p.numbers = append(p.charges, charge{key: key}), append(p.numbers, 0, 0, 0)
		return
	}
	heldChange := update.Held - update.original.Held
	p.charges = append(p.charges, charge{key: key, generation: 1})
	p.numbers = append(p.numbers, update.original.Available-update.Available-heldChange, heldChange, update.Available)
}

func (s *State) describeSettlement(*Command) Result {
	for index, link := range s.current.charges {
		numbers := s.current.numbers[index*numbersPerKeyChange:]
		s.reply.Changes = append(s.reply.Changes, KeyChange{
			Key: link.key, HasEnded: link.generation == noGeneration, SpentChange: numbers[0], HeldChange: numbers[1], Available: numbers[2],
		})
	}
	return Result{Kind: ResultSettlement, Payment: &s.reply}
}
