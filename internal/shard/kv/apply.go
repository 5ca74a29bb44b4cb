package kv

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// keyExpiryGranularity bounds the number of expiry times that one step of log time can pass.
	keyExpiryGranularity = time.Millisecond
	// cohortsPerRetention divides the retention into the granularity of request expiry times.
	cohortsPerRetention = 1024
	// sweepBudgetPerKey makes each command free more than it adds, so memory stays bounded however
	// rarely RunMaintenance runs.
	sweepBudgetPerKey = 8
)

// ApplyCommand executes a value of AppendCommand at the current log time. It returns an error, and
// changes nothing, only if the command cannot be decoded.
func (s *State) ApplyCommand(encoded []byte, result *Result) error {
	if err := DecodeCommand(encoded, &s.command); err != nil {
		return fmt.Errorf("decode command of %d bytes: %w", len(encoded), err)
	}
	s.sweepExpired(sweepBudgetPerKey * len(s.command.Keys))
	*result = s.executeCommand(&s.command)
	return nil
}

func (s *State) executeCommand(command *Command) Result {
	if command.Validate() != nil {
		return Result{Kind: ResultInvalid}
	}
	return getOperation(command.Op).execute(s, command)
}

func newIntegerResult(value int64) Result { return Result{Kind: ResultInteger, Integer: value} }

func (s *State) executeSet(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	_, expiry := lookup.getVisible()
	isAllowed := command.Condition == ConditionNone ||
		command.Condition == ConditionIfAbsent && !lookup.isLive ||
		command.Condition == ConditionIfPresent && lookup.isLive ||
		command.Condition == ConditionIfEqual && s.keys.hasValue(&lookup, command.Expected)

	result := Result{Kind: ResultNil}
	if command.ReturnsPrevious && lookup.isLive {
		previous := s.keys.readValue(&lookup)
		if result = (Result{Kind: ResultBulk, Value: previous}); isAllowed {
			s.previousValue = append(s.previousValue[:0], previous...)
			result.Value = s.previousValue
		}
	} else if !command.ReturnsPrevious && isAllowed {
		result.Kind = ResultOK
	}
	if !isAllowed {
		return result
	}
	if command.TTL > 0 {
		expiry = computeExpiry(s.keys.now.value, command.TTL, keyExpiryGranularity)
	} else if !command.KeepsTTL {
		expiry = noExpiry
	}
	s.keys.putRecord(&lookup, command.Keys[0], command.Values[0], expiry)
	return result
}

func (s *State) executeMSet(command *Command) Result {
	for i, key := range command.Keys {
		if i%prefetchBatchSize == 0 {
			s.keys.prefetchKeys(command.Keys[i:min(i+prefetchBatchSize, len(command.Keys))])
		}
		lookup := s.keys.findKey(key)
		s.keys.putRecord(&lookup, key, command.Values[i], noExpiry)
	}
	return Result{Kind: ResultOK}
}

func (s *State) executeDel(command *Command) Result {
	var deletedCount int64
	for _, key := range command.Keys {
		if lookup := s.keys.findKey(key); lookup.isLive {
			s.keys.removeRecord(&lookup)
			deletedCount++
		}
	}
	return newIntegerResult(deletedCount)
}

func (s *State) executeDelIfEq(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	if !s.keys.hasValue(&lookup, command.Expected) {
		return newIntegerResult(0)
	}
	s.keys.removeRecord(&lookup)
	return newIntegerResult(1)
}

func (s *State) executeIncrBy(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	text, _ := lookup.getVisible()
	current, isInteger := resp.ParseInteger(text) // 0 for a missing key
	if lookup.isLive && !isInteger {
		return Result{Kind: ResultNotInteger}
	}
	sum, isValid := addIntegers(current, command.Amount)
	if !isValid {
		return Result{Kind: ResultOverflow}
	}
	s.putInteger(&lookup, command.Keys[0], sum)
	return newIntegerResult(sum)
}

// addIntegers returns left+right, and whether the sum fits an int64.
func addIntegers(left, right int64) (sum int64, isValid bool) {
	sum = left + right
	return sum, (sum > left) == (right > 0)
}

// putInteger stores value and keeps the expiry time of key.
func (s *State) putInteger(lookup *keyLookup, key []byte, value int64) {
	var buffer [20]byte
	_, expiry := lookup.getVisible()
	s.keys.putRecord(lookup, key, strconv.AppendInt(buffer[:0], value, 10), expiry)
}

func (s *State) executeExpire(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	value, oldExpiry := lookup.getVisible()
	newExpiry := s.keys.now.value
	if command.TTL > 0 {
		newExpiry = computeExpiry(s.keys.now.value, command.TTL, keyExpiryGranularity)
	}
	if !lookup.isLive || command.ExpireFlags&^findSatisfiedFlags(oldExpiry, newExpiry) != 0 {
		return newIntegerResult(0)
	}
	if command.TTL > 0 {
		s.copiedSize += len(value)
		s.keys.putRecord(&lookup, command.Keys[0], value, newExpiry)
	} else {
		s.keys.removeRecord(&lookup)
	}
	return newIntegerResult(1)
}

func findSatisfiedFlags(oldExpiry, newExpiry raft.LogTime) ExpireFlags {
	switch {
	case oldExpiry == noExpiry:
		return ExpireIfPersistent | ExpireIfLess
	case newExpiry < oldExpiry:
		return ExpireIfVolatile | ExpireIfLess
	case newExpiry > oldExpiry:
		return ExpireIfVolatile | ExpireIfGreater
	default:
		return ExpireIfVolatile
	}
}

func (s *State) executePersist(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	value, expiry := lookup.getVisible()
	if expiry == noExpiry {
		return newIntegerResult(0)
	}
	s.copiedSize += len(value)
	s.keys.putRecord(&lookup, command.Keys[0], value, noExpiry)
	return newIntegerResult(1)
}

// preparedRequest is the part of a debit or credit that does not depend on the stored data.
type preparedRequest struct {
	key     []byte
	keyHash keyHash
	digest  requestDigest
	// change is the amount, negated for a debit.
	change            int64
	retention         time.Duration
	hasExactRetention bool
}

func (s *State) prepareRequest(command *Command, sign int64, prepared *preparedRequest) {
	key := command.Keys[0]
	prepared.key, prepared.keyHash = key, s.keys.seed.computeHash(key)
	prepared.digest = computeRequestDigest(key, command.RequestID)
	prepared.change, prepared.retention, prepared.hasExactRetention = sign*command.Amount, command.Retention, command.HasExactRetention
}

// executeRequest executes a debit or a credit, unless its request ID is remembered.
func (s *State) executeRequest(prepared *preparedRequest) Result {
	if first, found := s.requests.findRequest(prepared.digest); found && !defect.NoDeduplication {
		if first.change != prepared.change {
			return Result{Kind: ResultIDConflict}
		}
		return first.getResult()
	}
	current := request{digest: prepared.digest, slot: uint16(slot.ComputeSlot(prepared.key)), change: prepared.change}
	current.outcome, current.remaining = s.changeBalance(prepared)
	granularity := max(1, prepared.retention/cohortsPerRetention)
	expiry := computeExpiry(s.keys.now.value, prepared.retention, granularity)
	if !prepared.hasExactRetention {
		expiry = max(expiry, s.requests.getLastExpiry())
	}
	s.requests.addRequest(&current, expiry)
	return current.getResult()
}

func (s *State) changeBalance(prepared *preparedRequest) (result outcome, remaining int64) {
	key, change := prepared.key, prepared.change
	lookup := s.keys.findHashedKey(key, prepared.keyHash)
	if !lookup.isLive {
		return outcomeNoKey, 0
	}
	balance, isInteger := resp.ParseInteger(lookup.record.value)
	if !isInteger {
		return outcomeNotInteger, 0
	}
	sum, isValid := addIntegers(balance, change)
	if !isValid || change < 0 && sum < 0 {
		return outcomeOutOfRange, balance
	}
	s.putInteger(&lookup, key, sum)
	return outcomeApproved, sum
}

func (r *request) getResult() Result {
	switch {
	case r.outcome == outcomeNoKey:
		return Result{Kind: ResultNoKey}
	case r.outcome == outcomeNotInteger:
		return Result{Kind: ResultNotInteger}
	case r.outcome == outcomeOutOfRange && r.change > 0:
		return Result{Kind: ResultOverflow}
	default:
		return Result{Kind: ResultDecision, IsApproved: r.outcome == outcomeApproved, Integer: r.remaining}
	}
}

// IsDuplicateRequest reports whether encoded, a value of AppendCommand, is a debit or credit whose
// request ID is remembered. Applying it now would add no data.
func (s *State) IsDuplicateRequest(encoded []byte) bool {
	var command Command
	if DecodeCommand(encoded, &command) != nil || !command.isValidRequest() {
		return false
	}
	_, found := s.requests.findRequest(computeRequestDigest(command.Keys[0], command.RequestID))
	return found
}
