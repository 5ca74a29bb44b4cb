package kv

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Further operations on strings. One that reads a hash returns WrongType, and one that would change the
// value of a key with open holds returns Held.
const (
	// OpGetDel uses Keys[0]. It returns Bulk or Nil.
	OpGetDel Op = iota + 96
	// OpGetEx uses Keys[0], KeepsTTL and TTL (0 for none). It returns Bulk or Nil.
	OpGetEx
	// OpMSetIfAbsent is OpMSet, but returns Nil and changes nothing if any key exists.
	OpMSetIfAbsent
	// OpAppend uses Keys[0] and Values[0]. It returns the new length as an Integer, or ValueTooLarge.
	OpAppend
	// OpSetRange is OpAppend at the offset Amount.
	OpSetRange
	// OpIncrByFloat adds Values[0] to Keys[0]. It returns Bulk, NotFloat or NotFinite.
	OpIncrByFloat
	// OpSetExpired is OpSet with an expiry time in the past.
	OpSetExpired
)

func init() {
	for op, row := range map[Op]operation{
		OpGetDel: {copiesValue: true, execute: (*State).executeGetDel},
		OpGetEx: {
			copiesValue: true, fields: []field{fieldKeepsTTL, fieldTTL}, validate: (*Command).validateSet, execute: (*State).executeGetEx,
		},
		OpMSetIfAbsent: {isMultiKey: true, hasValues: true, execute: (*State).executeMSetIfAbsent},
		OpAppend:       {hasValues: true, copiesValue: true, execute: (*State).executeSetRange},
		OpSetRange: {
			hasValues: true, copiesValue: true, fields: []field{fieldAmount}, validate: (*Command).validateOffset, execute: (*State).executeSetRange,
		},
		OpIncrByFloat: {hasValues: true, execute: (*State).executeIncrByFloat},
		OpSetExpired:  {hasValues: true, fields: operations[OpSet].fields, validate: (*Command).validateSet, execute: (*State).executeSet},
	} {
		row.version = raft.FeatureVersionRedisCommands
		operations[op] = row
	}
}

func (c *Command) validateOffset() error {
	if c.Amount < 0 {
		return fmt.Errorf("%w: offset %d is negative", ErrInvalidCommand, c.Amount)
	}
	return nil
}

// copyString returns Nil, WrongType, or Bulk with a value that outlasts a change of the key.
func (s *State) copyString(lookup *keyLookup) Result {
	switch lookup.getType() {
	case TypeNone:
		return Result{Kind: ResultNil}
	case TypeString:
		s.previousValue = append(s.previousValue[:0], s.keys.readValue(lookup)...)
		s.copiedSize += len(s.previousValue)
		return Result{Kind: ResultBulk, Value: s.previousValue}
	default:
		return Result{Kind: ResultWrongType}
	}
}

func (s *State) executeGetDel(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	if lookup.hasOpenHolds() {
		return Result{Kind: ResultHeld}
	}
	result := s.copyString(&lookup)
	if result.Kind == ResultBulk {
		s.deleteKey(&lookup)
	}
	return result
}

func (s *State) executeGetEx(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	result, expiry := s.copyString(&lookup), noExpiry
	if command.TTL > 0 {
		expiry = s.computeKeyExpiry(command.TTL)
	}
	if result.Kind == ResultBulk && !command.KeepsTTL && (expiry != noExpiry || lookup.record.expiry != noExpiry) {
		s.putKeyWithUnixExpiry(&lookup, command.Keys[0], lookup.record.replaceExpiry(expiry), s.selectUnixExpiry(command))
	}
	return result
}

func (s *State) executeMSetIfAbsent(command *Command) Result {
	if slices.ContainsFunc(command.Keys, func(key []byte) bool { return s.GetType(key) != TypeNone }) {
		return Result{Kind: ResultNil}
	}
	return s.executeMSet(command)
}

// copyPadded returns a copy of stored, extended with zeros to minSize. It is valid until the next command.
func (s *State) copyPadded(stored []byte, minSize int) []byte {
	value := append(s.previousValue[:0], stored...)
	value = append(value, make([]byte, max(minSize-len(value), 0))...)
	s.previousValue, s.copiedSize = value, s.copiedSize+len(value)
	return value
}

// executeSetRange also executes OpAppend. Like SET with KEEPTTL, it starts a new balance.
func (s *State) executeSetRange(command *Command) Result {
	lookup, part, offset := s.keys.findKey(command.Keys[0]), command.Values[0], command.Amount
	stored, expiry := lookup.getVisible()
	if command.Op == OpAppend {
		offset = int64(len(stored))
	}
	switch {
	case lookup.getType() == TypeHash:
		return Result{Kind: ResultWrongType}
	case len(part) == 0 && (lookup.isLive || command.Op == OpSetRange):
		return newIntegerResult(int64(len(stored)))
	case offset > int64(MaxValueSize-len(part)):
		return Result{Kind: ResultValueTooLarge}
	case lookup.hasOpenHolds():
		return Result{Kind: ResultHeld}
	}
	value := s.copyPadded(stored, int(offset)+len(part))
	copy(value[offset:], part)
	s.putKey(&lookup, command.Keys[0], &keyContents{value: value, expiry: expiry})
	return newIntegerResult(int64(len(value)))
}

// executeIncrByFloat keeps the limit of a balance, as INCRBY does, while the value is an integer.
func (s *State) executeIncrByFloat(command *Command) Result {
	lookup := s.keys.findKey(command.Keys[0])
	stored, expiry := lookup.getVisible()
	switch {
	case lookup.getType() == TypeHash:
		return Result{Kind: ResultWrongType}
	case lookup.hasOpenHolds():
		return Result{Kind: ResultHeld}
	}
	result := addFloats(stored, lookup.isLive, command.Values[0])
	if result.Kind != ResultBulk {
		return result
	}
	balance, found := lookup.readBalance()
	if sum, isInteger := resp.ParseInteger(result.Value); isInteger && found == outcomeApproved {
		balance.Available = sum
		s.putBalance(&lookup, command.Keys[0], &balance, expiry)
	} else {
		s.putKey(&lookup, command.Keys[0], &keyContents{value: result.Value, expiry: expiry})
	}
	return result
}
