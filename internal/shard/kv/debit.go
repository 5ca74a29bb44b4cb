package kv

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// cohortsPerRetention divides the retention into the granularity of request expiry times.
const cohortsPerRetention = 1024

// preparedRequest is the part of a debit or credit that does not depend on the stored data.
type preparedRequest struct {
	requestName
	keyHash keyHash
	// change is the amount, negated for a debit.
	change            int64
	retention         time.Duration
	hasExactRetention bool
}

func (s *State) prepareRequest(command *Command, sign int64, prepared *preparedRequest) {
	key := command.Keys[0]
	prepared.requestName, prepared.keyHash = newRequestName(key, command.RequestID), s.keys.seed.computeHash(key)
	prepared.change, prepared.retention, prepared.hasExactRetention = sign*command.Amount, command.Retention, command.HasExactRetention
}

// executeRequest executes a debit or a credit, unless its request ID is remembered.
func (s *State) executeRequest(prepared *preparedRequest) Result {
	if first, found := s.requests.findRequest(prepared.digest); found && !defect.NoDeduplication {
		return first.answerRepeat(prepared)
	}
	if s.hasPayments() && s.loadRecentPayment(prepared.requestName, &s.current) {
		return s.answerFromPayment(prepared)
	}
	if s.HasSealedIDs() {
		if result, found := s.answerFromSealedID(prepared); found {
			return result
		}
	}
	current := request{digest: prepared.digest, slot: uint16(slot.ComputeSlot(prepared.owner)), change: prepared.change}
	s.changeBalance(prepared, &current)
	expiry := s.computeRequestExpiry(prepared.retention)
	if !prepared.hasExactRetention {
		expiry = max(expiry, s.requests.getLastExpiry())
	}
	s.putRequest(&prepared.requestName, &current, expiry)
	return current.getResult()
}

func (r *request) answerRepeat(prepared *preparedRequest) Result {
	if r.change != prepared.change {
		return Result{Kind: ResultIDConflict}
	}
	return r.getResult()
}

func (s *State) answerFromSealedID(prepared *preparedRequest) (result Result, found bool) {
	id, stored := s.sealed.findID(prepared.computeRecordKey(), s.GetTime()), &s.current
	stored.requestName, stored.isOpenHold, stored.isPinned = prepared.requestName, false, false
	var first request
	switch hasRequest := first.decodeRequest(id.request.Data) != nil; {
	case s.loadSealedPayment(&id, stored) && (!hasRequest || !stored.isReplacedBy(&first, id.request.Expiry)):
		return s.answerFromPayment(prepared), true
	case hasRequest:
		return first.answerRepeat(prepared), true
	}
	return Result{}, false
}

func (s *State) computeRequestExpiry(retention time.Duration) raft.LogTime {
	return computeRetentionEnd(s.keys.now.value, retention)
}

func computeRetentionEnd(start raft.LogTime, retention time.Duration) raft.LogTime {
	return computeExpiry(start, retention, max(1, retention/cohortsPerRetention))
}

// answerFromPayment answers a debit or a credit whose request ID is in s.current.
func (s *State) answerFromPayment(prepared *preparedRequest) Result {
	stored, kind := &s.current, kindDebit
	if prepared.change > 0 {
		kind = kindCredit
	}
	switch stored.classifyUse(true, kind, computeChangeFingerprint(prepared.change)) {
	case useBlocked:
		balance, _ := s.GetBalance(prepared.owner)
		stored.Status, stored.outcome, stored.numbers = StatusVoided, outcomeVoided, append(stored.numbers, balance.Available)
		s.retention = prepared.retention
		s.putPayment(stored, prepared.retention)
	case useRepeat:
	default:
		return Result{Kind: ResultIDConflict}
	}
	return Result{Kind: ResultDecision, IsApproved: stored.outcome == outcomeApproved, Integer: stored.numbers[0]}
}

// changeBalance sets the outcome, the remaining amount and the generation of current.
func (s *State) changeBalance(prepared *preparedRequest, current *request) {
	lookup := s.keys.findHashedKey(prepared.owner, prepared.keyHash)
	balance, found := lookup.readBalance()
	if current.outcome, current.remaining = found, balance.Available; found != outcomeApproved {
		return
	}
	isDebit := prepared.change < 0
	if !balance.addAvailable(prepared.change) || isDebit && balance.Available < 0 {
		current.outcome = outcomeOutOfRange
		return
	}
	if isDebit && s.storesAttributes(&lookup) {
		if balance.Generation == noGeneration {
			balance.Generation = s.createGeneration()
		}
		current.generation = balance.Generation
	}
	current.remaining = balance.Available
	s.updateBalance(&lookup, prepared.owner, &balance)
}

func (r *request) getResult() Result {
	switch {
	case r.outcome == outcomeNoKey || r.outcome == outcomeNotInteger:
		return Result{Kind: r.outcome.getErrorKind()}
	case r.outcome == outcomeOutOfRange && r.change > 0:
		return Result{Kind: ResultOverflow}
	default:
		return Result{Kind: ResultDecision, IsApproved: r.outcome == outcomeApproved, Integer: r.remaining}
	}
}

// IsDuplicateRequest reports whether encoded, a value of AppendCommand, has a request ID that is remembered.
// Applying it now would add no record, except for the ATTEMPT keys of an authorization that was voided before it arrived.
// It is also true for the few new IDs that match a filter.
func (s *State) IsDuplicateRequest(encoded []byte) bool {
	var command Command
	if DecodeCommand(encoded, &command) != nil || command.Validate() != nil || len(command.RequestID) == 0 && !command.isValidRequest() {
		return false
	}
	found, isKnown := s.FindRequestID(command.Keys[0], command.RequestID)
	return found || !isKnown
}
