package kv

import (
	"bytes"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// getStatusResult returns the reply to a CAPTURE or VOID that has led to t.
func (t *transaction) getStatusResult() Result {
	if t.kind == kindEarlyVoid {
		return Result{Kind: ResultStatus, Status: StatusUnknown}
	}
	return Result{Kind: ResultStatus, Status: t.status, Integer: t.amount}
}

// getChargedAmount returns the amount that the keys of t bear, unless t is declined or voided.
func (t *transaction) getChargedAmount() int64 {
	if t.status == StatusExpired && !defect.ExpiredHoldReturnsTwice {
		return 0
	}
	return t.amount
}

// changeAmount makes the keys of t bear newTotal. It changes nothing, and returns false, if a balance would overflow.
func (s *State) changeAmount(t *transaction, newTotal int64) (isValid bool) {
	if isValid = s.planChanges(t, t.getChargedAmount(), newTotal); isValid {
		s.applyChanges(t, newTotal)
		t.amount = newTotal
	}
	return isValid
}

// capturedPayload marks an authorization that was voided after its capture.
var capturedPayload = []byte{byte(StatusCaptured)}

// wasCaptured reports whether t, which is voided, had been captured.
func (t *transaction) wasCaptured() bool { return t.kind == kindAuthorization && len(t.payload) > 0 }

func (s *State) executeCapture(command *Command) Result {
	hold := &s.current
	s.loadTransaction(command.Digest, command.Keys[0], hold)
	switch {
	case hold.status == StatusCaptured && hold.amount != command.Amount:
		return Result{Kind: ResultIDConflict}
	case hold.status == StatusCaptured, hold.status == StatusVoided && hold.wasCaptured() && hold.amount == command.Amount:
		return Result{Kind: ResultStatus, Status: StatusCaptured, Integer: hold.amount}
	case hold.status != StatusHeld && hold.status != StatusExpired:
		return Result{Kind: ResultNoHold, Status: hold.status}
	// The usual capture is of the amount that is held, and reads no key.
	case command.Amount != hold.getChargedAmount() && !s.changeAmount(&hold.transaction, command.Amount):
		return Result{Kind: ResultOverflow}
	default:
		hold.status, hold.amount = StatusCaptured, command.Amount
		s.storeTransaction(hold, command)
	}
	return hold.getStatusResult()
}

func (s *State) executeVoid(command *Command) Result {
	current := &s.current
	s.loadTransaction(command.Digest, command.Keys[0], current)
	returned, isValid := current.getChargedAmount(), true
	switch {
	case current.status == StatusUnknown:
		if current.kind = kindEarlyVoid; defect.VoidDoesNotBlock {
			return current.getStatusResult()
		}
	case current.kind == kindCredit || current.kind == kindSet:
		return Result{Kind: ResultIDConflict}
	case current.status == StatusDeclined || current.status == StatusVoided:
		return current.getStatusResult()
	case current.kind == kindRaise:
		returned, isValid = s.lowerHold(RequestDigest(current.payload), returned)
	default:
		isValid = s.changeAmount(&current.transaction, 0)
	}
	if !isValid {
		return Result{Kind: ResultOverflow}
	}
	if current.status == StatusCaptured && current.kind == kindAuthorization {
		current.payload = capturedPayload
	}
	current.status, current.amount, current.charges = StatusVoided, returned, current.charges[:0]
	s.storeTransaction(current, command)
	return current.getStatusResult()
}

// lowerHold returns up to amount from a hold, if it is open.
func (s *State) lowerHold(digest RequestDigest, amount int64) (returned int64, isValid bool) {
	hold := &s.related
	if s.loadMutableTransaction(digest, hold); !hold.isOpenHold {
		return 0, true
	}
	returned = min(amount, hold.amount)
	if isValid = s.changeAmount(&hold.transaction, hold.amount-returned); isValid {
		s.storeHold(hold)
	}
	return returned, isValid
}

// executeReleaseHold verifies what the leader saw, because earlier entries may have changed the hold since.
func (s *State) executeReleaseHold(command *Command) Result {
	hold := &s.current
	s.loadMutableTransaction(command.Digest, hold)
	if !hold.isOpenHold || hold.expiry > s.keys.now && !defect.ReleaseIgnoresDeadline ||
		!slices.EqualFunc(hold.charges, command.Keys, func(c charge, key []byte) bool { return bytes.Equal(c.key, key) }) {
		return newIntegerResult(0)
	}
	// No client could react to an overflow.
	s.planChanges(&hold.transaction, hold.amount, 0)
	s.applyChanges(&hold.transaction, 0)
	hold.status = StatusExpired
	s.storeTransaction(hold, command)
	return newIntegerResult(1)
}
