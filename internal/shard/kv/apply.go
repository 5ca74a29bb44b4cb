package kv

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// keyExpiryGranularity bounds the number of expiry times that one step of log time can pass.
	keyExpiryGranularity = time.Millisecond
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
	if s.slots != nil && !s.servesCommand(&s.command) {
		*result, s.observer = Result{Kind: ResultMoved}, nil
		return nil
	}
	*result = s.executeCommand(&s.command)
	s.feed.finishRecord(&s.feed.recorder)
	return nil
}

func (s *State) executeCommand(command *Command) Result {
	if command.Validate() != nil {
		return Result{Kind: ResultInvalid}
	}
	recorder := &s.feed.recorder
	outer := recorder.command
	recorder.command, s.retention = command, command.Retention
	result := getOperation(command.Op).execute(s, command)
	recorder.endChange(&result)
	recorder.command = outer
	return result
}

func newIntegerResult(value int64) Result { return Result{Kind: ResultInteger, Integer: value} }

func (s *State) computeKeyExpiry(ttl time.Duration) raft.LogTime {
	return computeExpiry(s.keys.now.value, ttl, keyExpiryGranularity)
}

// hasOpenHolds reports whether the key must not be replaced or deleted.
func (l *keyLookup) hasOpenHolds() bool {
	if l.record.descriptor == 0 || defect.SetIgnoresHolds {
		return false
	}
	balance, _ := l.readBalance()
	return balance.HoldCount > 0
}

func (s *State) hasOpenHolds(keys [][]byte) bool {
	return s.holds.holdCount > 0 && slices.ContainsFunc(keys, func(key []byte) bool {
		lookup := s.keys.findKey(key)
		return lookup.hasOpenHolds()
	})
}

func (s *State) executeSet(command *Command) Result {
	result, _ := s.setKey(command)
	return result
}

func (s *State) setKey(command *Command) (result Result, isStored bool) {
	lookup := s.keys.findKey(command.Keys[0])
	if (command.ReturnsPrevious || command.Condition == ConditionIfEqual) && lookup.getType() == TypeHash {
		return Result{Kind: ResultWrongType}, false
	}
	_, expiry := lookup.getVisible()
	isAllowed := command.Condition == ConditionNone ||
		command.Condition == ConditionIfAbsent && !lookup.isLive ||
		command.Condition == ConditionIfPresent && lookup.isLive ||
		command.Condition == ConditionIfEqual && s.keys.hasValue(&lookup, command.Expected)
	if isAllowed && lookup.hasOpenHolds() {
		return Result{Kind: ResultHeld}, false
	}

	result = Result{Kind: ResultNil}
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
		return result, false
	}
	if command.Op == OpSetExpired {
		if lookup.isLive {
			s.deleteKey(&lookup)
		}
		return result, true
	}
	unixExpiry := s.selectUnixExpiry(command)
	switch {
	case command.TTL > 0:
		expiry = s.computeKeyExpiry(command.TTL)
	case command.KeepsTTL:
		unixExpiry = lookup.getUnixExpiry()
	default:
		expiry = noExpiry
	}
	contents := keyContents{value: command.Values[0], expiry: expiry}
	if command.HasLimit {
		contents.attributes = (&Balance{Limit: command.Amount}).appendAttributes(make([]byte, 0, attributeSizeLimit))
	}
	s.putKeyWithUnixExpiry(&lookup, command.Keys[0], &contents, unixExpiry)
	return result, true
}

func (s *State) executeMSet(command *Command) Result {
	if s.hasOpenHolds(command.Keys) {
		return Result{Kind: ResultHeld}
	}
	for i, key := range command.Keys {
		if i%prefetchBatchSize == 0 {
			s.keys.prefetchKeys(command.Keys[i:min(i+prefetchBatchSize, len(command.Keys))])
		}
		lookup := s.keys.findKey(key)
		s.putKey(&lookup, key, &keyContents{value: command.Values[i]})
	}
	return Result{Kind: ResultOK}
}

func (s *State) executeDel(command *Command) Result {
	if s.hasOpenHolds(command.Keys) {
		return Result{Kind: ResultHeld}
	}
	var deletedCount int64
	for _, key := range command.Keys {
		if lookup := s.keys.findKey(key); lookup.isLive {
			s.deleteKey(&lookup)
			deletedCount++
		}
	}
	return newIntegerResult(deletedCount)
}

func (s *State) executeDelIfEq(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	if lookup.getType() == TypeHash {
		return Result{Kind: ResultWrongType}
	}
	if !s.keys.hasValue(&lookup, command.Expected) {
		return newIntegerResult(0)
	}
	return s.deleteUnlessHeld(&lookup)
}

func (s *State) deleteUnlessHeld(lookup *keyLookup) Result {
	if lookup.hasOpenHolds() {
		return Result{Kind: ResultHeld}
	}
	s.deleteKey(lookup)
	return newIntegerResult(1)
}

func (s *State) executeIncrBy(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	if lookup.getType() == TypeHash {
		return Result{Kind: ResultWrongType}
	}
	balance, found := lookup.readBalance()
	if found == outcomeNotInteger {
		return Result{Kind: ResultNotInteger}
	}
	if !balance.addAvailable(command.Amount) {
		return Result{Kind: ResultOverflow}
	}
	s.updateBalance(&lookup, command.Keys[0], &balance)
	return newIntegerResult(balance.Available)
}

func (s *State) executeExpire(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	value, oldExpiry := lookup.getVisible()
	newExpiry := s.keys.now.value
	if command.TTL > 0 {
		newExpiry = s.computeKeyExpiry(command.TTL)
	}
	satisfiedFlags, unixExpiry := findSatisfiedFlags(oldExpiry, newExpiry), s.selectUnixExpiry(command)
	if oldUnixExpiry := lookup.getUnixExpiry(); oldUnixExpiry != 0 && unixExpiry != 0 {
		satisfiedFlags = findSatisfiedFlags(oldUnixExpiry, unixExpiry)
	}
	if !lookup.isLive || command.ExpireFlags&^satisfiedFlags != 0 {
		return newIntegerResult(0)
	}
	if command.TTL <= 0 {
		return s.deleteUnlessHeld(&lookup)
	}
	s.copiedSize += len(value)
	s.putKeyWithUnixExpiry(&lookup, command.Keys[0], lookup.record.replaceExpiry(newExpiry), unixExpiry)
	return newIntegerResult(1)
}

func findSatisfiedFlags[T ~int64](oldExpiry, newExpiry T) ExpireFlags {
	switch {
	case oldExpiry == T(noExpiry):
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
	s.putKey(&lookup, command.Keys[0], lookup.record.replaceExpiry(noExpiry))
	return newIntegerResult(1)
}
