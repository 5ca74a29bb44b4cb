package kv

import (
	"fmt"
	"time"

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
	err := decodeLogCommand(encoded, &s.command)
	if err == nil {
		*result = s.executeCommand(&s.command)
	}
	return err
}

func decodeLogCommand(encoded []byte, command *Command) error {
	if err := DecodeCommand(encoded, command); err != nil {
		return fmt.Errorf("decode command of %d bytes: %w", len(encoded), err)
	}
	return nil
}

func (s *State) executeCommand(command *Command) Result {
	s.sweepExpired(sweepBudgetPerKey * len(command.Keys))
	if command.Validate() != nil {
		return Result{Kind: ResultInvalid}
	}
	command.fillDigest()
	operation := getOperation(command.Op)
	s.requiredVersion = max(s.requiredVersion, operation.version)
	return operation.execute(s, command)
}

func newIntegerResult(value int64) Result { return Result{Kind: ResultInteger, Integer: value} }

// newBulkResult copies value, which may alias a record.
func (s *State) newBulkResult(value []byte) Result {
	s.previousValue = append(s.previousValue[:0], value...)
	s.copiedSize += len(value)
	return Result{Kind: ResultBulk, Value: s.previousValue}
}

func (s *State) executeSet(command *Command) Result {
	result, _ := s.setValue(command)
	return result
}

func (s *State) executeSetWithID(command *Command) Result {
	current := &s.current
	switch isKnown, hasConflict := s.beginTransaction(command, kindSet); {
	case hasConflict:
		return Result{Kind: ResultIDConflict}
	case !isKnown:
		result, isAllowed := s.setValue(command)
		if current.status = StatusDeclined; isAllowed {
			current.status = StatusApproved
		}
		if current.payload = result.Value; result.Kind == ResultNil {
			current.outcome = outcomeNil
		}
		s.storeTransaction(current, command)
		return result
	case current.outcome == outcomeNil:
		return Result{Kind: ResultNil}
	case command.ReturnsPrevious:
		return s.newBulkResult(current.payload)
	default:
		return Result{Kind: ResultOK}
	}
}

func (s *State) setValue(command *Command) (result Result, isAllowed bool) {
	lookup := s.keys.findKey(command.Keys[0])
	previous, expiry := lookup.getVisible()
	isAllowed = command.Condition == ConditionNone ||
		command.Condition == ConditionIfAbsent && !lookup.isLive ||
		command.Condition == ConditionIfPresent && lookup.isLive ||
		command.Condition == ConditionIfEqual && lookup.hasValue(command.Expected)

	result = Result{Kind: ResultNil}
	if command.ReturnsPrevious && lookup.isLive {
		result = s.newBulkResult(previous)
	} else if !command.ReturnsPrevious && isAllowed {
		result.Kind = ResultOK
	}
	if !isAllowed {
		return result, false
	}
	if command.TTL > 0 {
		expiry = computeExpiry(s.keys.now, command.TTL, keyExpiryGranularity)
	} else if !command.KeepsTTL {
		expiry = noExpiry
	}
	s.keys.putRecord(&lookup, command.Keys[0], command.Values[0], expiry)
	return result, true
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
	if !lookup.hasValue(command.Expected) {
		return newIntegerResult(0)
	}
	s.keys.removeRecord(&lookup)
	return newIntegerResult(1)
}

func (s *State) executeIncrBy(command *Command) Result {
	var stored balance
	if s.readBalance(command.Keys[0], &stored) == outcomeNotInteger {
		return Result{Kind: ResultNotInteger}
	}
	var isValid bool
	if stored.value, isValid = addIntegers(stored.value, command.Amount); !isValid {
		return Result{Kind: ResultOverflow}
	}
	s.writeBalance(&stored)
	return newIntegerResult(stored.value)
}

// addIntegers returns left+right, and whether the sum fits an int64.
func addIntegers(left, right int64) (sum int64, isValid bool) {
	sum = left + right
	return sum, (sum > left) == (right > 0)
}

func (s *State) executeExpire(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	_, oldExpiry := lookup.getVisible()
	newExpiry := s.keys.now
	if command.TTL > 0 {
		newExpiry = computeExpiry(s.keys.now, command.TTL, keyExpiryGranularity)
	}
	if !lookup.isLive || command.ExpireFlags&^findSatisfiedFlags(oldExpiry, newExpiry) != 0 {
		return newIntegerResult(0)
	}
	if command.TTL > 0 {
		s.changeExpiry(&lookup, newExpiry)
	} else {
		s.keys.removeRecord(&lookup)
	}
	return newIntegerResult(1)
}

// changeExpiry rewrites a live record, because the state hash covers its whole encoding.
func (s *State) changeExpiry(lookup *keyLookup, expiry raft.LogTime) {
	s.copiedSize += len(lookup.record.value)
	s.keys.putGenerationRecord(lookup, lookup.record.key, lookup.record.value, expiry, lookup.record.generation)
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
	_, expiry := lookup.getVisible()
	if expiry == noExpiry {
		return newIntegerResult(0)
	}
	s.changeExpiry(&lookup, noExpiry)
	return newIntegerResult(1)
}

// IsDuplicateRequest reports whether encoded, a value of AppendCommand, has a request ID that is
// remembered. Applying it now would at most change the status of that ID.
func (s *State) IsDuplicateRequest(encoded []byte) bool {
	var command Command
	if DecodeCommand(encoded, &command) != nil || !getOperation(command.Op).hasRequestID || command.Validate() != nil {
		return false
	}
	status, _ := s.GetOutcome(command.Keys[0], command.RequestID)
	return status != StatusUnknown
}
