package kv

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OpSetBit stores Values[0], which is "0" or "1", at the bit offset Amount of Keys[0]. It returns
// the previous bit as an Integer, or WrongType, ValueTooLarge or Held.
const OpSetBit Op = 103

func init() {
	operations[OpSetBit] = operation{
		version: raft.FeatureVersionRedisCommands, hasValues: true, copiesValue: true, fields: []field{fieldAmount},
		validate: (*Command).validateSetBit, execute: (*State).executeSetBit,
	}
}

func (c *Command) validateSetBit() error {
	if bit := string(c.Values[0]); bit != "0" && bit != "1" {
		return fmt.Errorf("%w: bit %.32q must be 0 or 1", ErrInvalidCommand, c.Values[0])
	}
	return c.validateOffset()
}

// GetBit returns the bit of value at offset, which counts from the most significant bit of the first byte. It is 0 beyond the end.
func GetBit(value []byte, offset int64) int64 {
	if offset/8 >= int64(len(value)) {
		return 0
	}
	return int64(value[offset/8] >> (7 - offset%8) & 1)
}

// executeSetBit writes nothing if the value would stay the same, so that it aborts no transaction then.
func (s *State) executeSetBit(command *Command) Result {
	lookup, offset := s.keys.findKey(command.Keys[0]), command.Amount
	stored, expiry := lookup.getVisible()
	previous := GetBit(stored, offset)
	difference := (byte(previous) ^ (command.Values[0][0] - '0')) << (7 - offset%8)
	switch {
	case lookup.getType() == TypeHash:
		return Result{Kind: ResultWrongType}
	case offset/8 >= MaxValueSize:
		return Result{Kind: ResultValueTooLarge}
	case lookup.hasOpenHolds():
		return Result{Kind: ResultHeld}
	}
	if index := int(offset / 8); difference != 0 || index >= len(stored) {
		value := s.copyPadded(stored, index+1)
		value[index] ^= difference
		s.putKey(&lookup, command.Keys[0], &keyContents{value: value, expiry: expiry})
	}
	return newIntegerResult(previous)
}
