package kv

import (
	"bytes"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// These operations give Keys[1] the value, type, expiry time and limit of Keys[0]. They return OK, NoKey, Held, or Nil
// if Condition is ConditionIfAbsent and Keys[1] exists.
const (
	OpCopy Op = iota + 104
	// OpRename also deletes Keys[0].
	OpRename
)

func init() {
	operations[OpCopy] = operation{
		version: raft.FeatureVersionRedisCommands, isMultiKey: true, copiesValue: true, fields: []field{fieldCondition},
		validate: (*Command).validateKeyPair, execute: (*State).executeCopy,
	}
	operations[OpRename] = operations[OpCopy]
}

func (c *Command) validateKeyPair() error {
	if len(c.Keys) != 2 {
		return fmt.Errorf("%w: operation %d has %d keys, expected 2", ErrInvalidCommand, c.Op, len(c.Keys))
	}
	return nil
}

func (s *State) executeCopy(command *Command) Result {
	source, target := s.keys.findKey(command.Keys[0]), s.keys.findKey(command.Keys[1])
	switch {
	case !source.isLive:
		return Result{Kind: ResultNoKey}
	case target.isLive && command.Condition == ConditionIfAbsent:
		return Result{Kind: ResultNil}
	case bytes.Equal(command.Keys[0], command.Keys[1]):
		return Result{Kind: ResultOK}
	case source.hasOpenHolds() || target.hasOpenHolds():
		return Result{Kind: ResultHeld}
	}
	contents := source.record.replaceExpiry(source.record.expiry)
	s.previousValue = append(s.previousValue[:0], s.keys.readValue(&source)...)
	contents.value, s.copiedSize = s.previousValue, s.copiedSize+len(s.previousValue)
	// Payments name the keys that they have charged, so the target must not inherit the generation.
	if balance, _ := source.readBalance(); len(contents.attributes) > 0 {
		contents.attributes = (&Balance{Limit: balance.Limit}).appendAttributes(nil)
	}
	if s.putKeyWithUnixExpiry(&target, command.Keys[1], contents, source.getUnixExpiry()); command.Op == OpRename {
		source = s.keys.findKey(command.Keys[0])
		s.deleteKey(&source)
	}
	return Result{Kind: ResultOK}
}
