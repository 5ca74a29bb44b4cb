package kv

import (
	"fmt"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The operations on hashes use Keys[0], and Values[0], which is a Hash that may repeat fields. Each can return WrongType, and
// each but OpHashDelete can return HashTooLarge.
const (
	// OpHashSet returns the number of added fields as an Integer.
	OpHashSet Op = iota + 88
	// OpHashSetIfAbsent takes one pair, and returns the Integer 1 or 0.
	OpHashSetIfAbsent
	// OpHashDelete ignores the values, and returns the number of deleted fields as an Integer.
	OpHashDelete
	// OpHashIncrBy takes one pair, ignores its value, and adds Amount. It returns Integer, FieldNotInteger or Overflow.
	OpHashIncrBy
	// OpHashIncrByFloat takes one pair, and adds its value. It returns Bulk, FieldNotFloat or NotFinite.
	OpHashIncrByFloat
)

func init() {
	for op, row := range map[Op]operation{
		OpHashSet:         {execute: newHashExecutor((*hashUpdate).executeSet)},
		OpHashSetIfAbsent: {execute: newHashExecutor((*hashUpdate).executeSetIfAbsent)},
		OpHashDelete:      {execute: newHashExecutor((*hashUpdate).executeDelete)},
		OpHashIncrBy:      {execute: newHashExecutor((*hashUpdate).executeIncrBy), fields: []field{fieldAmount}},
		OpHashIncrByFloat: {execute: newHashExecutor((*hashUpdate).executeIncrByFloat)},
	} {
		row.version, row.hasValues, row.copiesValue, row.validate = raft.FeatureVersionRedisCommands, true, true, (*Command).validateFields
		operations[op] = row
	}
}

func (c *Command) validateFields() error {
	if len(c.Values) != 1 || len(c.Values[0]) == 0 || !Hash(c.Values[0]).isWellFormed() {
		return fmt.Errorf("%w: operation %d needs one value that is a list of fields", ErrInvalidCommand, c.Op)
	}
	return nil
}

// hashUpdate is the execution of one command on a key that is a hash or is missing.
type hashUpdate struct {
	state   *State
	command *Command
	lookup  keyLookup
	stored  Hash
}

func newHashExecutor(execute func(update *hashUpdate, pairs Hash) Result) func(*State, *Command) Result {
	return func(s *State, command *Command) Result {
		update := hashUpdate{state: s, command: command, lookup: s.keys.findKey(command.Keys[0])}
		if update.lookup.getType() == TypeString {
			return Result{Kind: ResultWrongType}
		}
		update.stored = s.keys.readValue(&update.lookup)
		s.copiedSize += len(update.stored)
		return execute(&update, command.Values[0])
	}
}

// rewriteFields returns the stored hash, in which each field of set is replaced or else removed, and the number of its
// original fields and of those in set. The result is valid until the next command.
func (u *hashUpdate) rewriteFields(set *fieldSet, isRemoval bool) (rewritten Hash, fieldCount, matchCount int) {
	rewritten = u.state.previousValue[:0]
	uncopied := u.stored
	for current := u.stored; ; fieldCount++ {
		field, value, rest := current.cutField()
		if value == nil {
			return append(rewritten, uncopied...), fieldCount, matchCount
		}
		if entry := set.findEntry(field); entry != nil {
			if rewritten = append(rewritten, uncopied[:len(uncopied)-len(current)]...); !isRemoval {
				rewritten = rewritten.AppendField(field, entry.value)
			}
			uncopied, entry.isStored = rest, true
			matchCount++
		}
		current = rest
	}
}

func (u *hashUpdate) storeHash(hash Hash) {
	if u.state.previousValue = hash; len(hash) == 0 {
		u.state.deleteKey(&u.lookup)
		return
	}
	_, expiry := u.lookup.getVisible()
	u.state.putKey(&u.lookup, u.command.Keys[0], &keyContents{value: hash, valueType: typeHash, expiry: expiry})
}

func (u *hashUpdate) executeSet(pairs Hash) Result {
	set := newFieldSet(pairs)
	hash, fieldCount, matchCount := u.rewriteFields(&set, false)
	for _, entry := range set.entries {
		if !entry.isStored {
			hash = hash.AppendField(entry.field, entry.value)
		}
	}
	addedCount := len(set.entries) - matchCount
	if len(hash) > MaxHashSize || fieldCount+addedCount > MaxHashFields {
		return Result{Kind: ResultHashTooLarge}
	}
	u.storeHash(hash)
	return newIntegerResult(int64(addedCount))
}

func (u *hashUpdate) executeSetIfAbsent(pairs Hash) Result {
	field, value, _ := pairs.cutField()
	if _, found := u.stored.GetField(field); found {
		return newIntegerResult(0)
	}
	return u.setField(field, value, newIntegerResult(1))
}

// setField returns success unless the hash would be too large.
func (u *hashUpdate) setField(field, value []byte, success Result) Result {
	if result := u.executeSet(Hash(nil).AppendField(field, value)); result.Kind != ResultInteger {
		return result
	}
	return success
}

func (u *hashUpdate) executeDelete(pairs Hash) Result {
	set := newFieldSet(pairs)
	hash, _, deletedCount := u.rewriteFields(&set, true)
	if deletedCount > 0 {
		u.storeHash(hash)
	}
	return newIntegerResult(int64(deletedCount))
}

func (u *hashUpdate) executeIncrBy(pairs Hash) Result {
	field, _, _ := pairs.cutField()
	text, found := u.stored.GetField(field)
	value, isInteger := resp.ParseInteger(text)
	if found && !isInteger {
		return Result{Kind: ResultFieldNotInteger}
	}
	sum, isValid := addIntegers(value, u.command.Amount)
	if !isValid {
		return Result{Kind: ResultOverflow}
	}
	return u.setField(field, strconv.AppendInt(nil, sum, 10), newIntegerResult(sum))
}

func (u *hashUpdate) executeIncrByFloat(pairs Hash) Result {
	field, increment, _ := pairs.cutField()
	text, found := u.stored.GetField(field)
	switch result := addFloats(text, found, increment); result.Kind {
	case ResultBulk:
		return u.setField(field, result.Value, result)
	case ResultNotFloat:
		return Result{Kind: ResultFieldNotFloat}
	default:
		return result
	}
}
