package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OpEffects stores what the leader has computed in a Workspace. It uses Keys, and an encoded keyEffect for each in Values.
// It returns OK, or Conflict without a change unless each key is as the leader has predicted.
const OpEffects Op = 108

func init() {
	operations[OpEffects] = operation{
		version: raft.FeatureVersionRedisCommands, isMultiKey: true, hasValues: true,
		validate: (*Command).validateEffects, execute: (*State).executeEffects,
	}
}

// The values are part of the log format.
const (
	actionKeep byte = iota
	actionDelete
	actionPut
)

// keyEffect is encoded as a little-endian uint64, the action, and for actionPut the record.
type keyEffect struct {
	// expectedHash is computeVisibleHash of the key before the command.
	expectedHash uint64
	action       byte
	record       keyRecord
}

const keyEffectHeaderSize = 9

// computeVisibleHash returns 0 for the zero value, and for a record that has expired.
func (r *keyRecord) computeVisibleHash(now raft.LogTime) uint64 {
	if len(r.encoded) == 0 || r.isExpired(now) {
		return 0
	}
	return xxhash.Sum64(r.encoded) | 1
}

// getLiveRecord returns the zero value for a missing key.
func (t *keyTable) getLiveRecord(key []byte) keyRecord {
	lookup := t.findKey(key)
	if t.readValue(&lookup); !lookup.isLive {
		return keyRecord{}
	}
	return lookup.record
}

func (e *keyEffect) appendEffect(buffer []byte) []byte {
	return append(append(binary.LittleEndian.AppendUint64(buffer, e.expectedHash), e.action), e.record.encoded...)
}

func decodeKeyEffect(key, data []byte) (effect keyEffect, isValid bool) {
	if len(data) < keyEffectHeaderSize {
		return effect, false
	}
	effect.expectedHash, effect.action, data = binary.LittleEndian.Uint64(data), data[keyEffectHeaderSize-1], data[keyEffectHeaderSize:]
	if effect.action != actionPut {
		return effect, effect.action < actionPut && len(data) == 0
	}
	isValid = effect.record.decodeRecord(data) && len(effect.record.encoded) == len(data) && bytes.Equal(effect.record.key, key)
	return effect, isValid
}

func (c *Command) validateEffects() error {
	for index := range min(len(c.Keys), len(c.Values)) {
		if _, isValid := decodeKeyEffect(c.Keys[index], c.Values[index]); !isValid {
			return fmt.Errorf("%w: the effect on key %d is malformed", ErrInvalidCommand, index+1)
		}
	}
	return nil
}

func (s *State) executeEffects(command *Command) Result {
	now := s.keys.now.value
	for index, key := range command.Keys {
		effect, _ := decodeKeyEffect(key, command.Values[index])
		if stored := s.keys.getLiveRecord(key); stored.computeVisibleHash(now) != effect.expectedHash && !defect.EffectsAreUnconditional {
			s.conflictCount++
			return Result{Kind: ResultConflict}
		}
	}
	for index, key := range command.Keys {
		effect, _ := decodeKeyEffect(key, command.Values[index])
		if effect.action == actionKeep {
			continue
		}
		if lookup := s.keys.findKey(key); effect.action == actionPut && !effect.record.isExpired(now) {
			s.putExactContents(&lookup, key, effect.record.replaceExpiry(effect.record.expiry))
		} else if lookup.isLive {
			s.deleteKey(&lookup)
		} else if s.version >= raft.FeatureVersionCorrections {
			s.changes.recordChange(key) // The key has existed in between.
		}
	}
	return Result{Kind: ResultOK}
}

// ListEffects yields a command of the same effect for each key that an OpEffects changes. Its TTL counts from now.
func (c *Command) ListEffects(now raft.LogTime) iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		for index := range min(len(c.Keys), len(c.Values)) {
			effect, _ := decodeKeyEffect(c.Keys[index], c.Values[index])
			write := Command{Op: OpDel, Keys: c.Keys[index : index+1]}
			if record := &effect.record; effect.action == actionPut && !record.isExpired(now) {
				if write.Op, write.Values = OpSet, [][]byte{record.value}; record.expiry != noExpiry {
					write.TTL = time.Duration(record.expiry - now)
				}
				if lookup := (keyLookup{record: *record, isStored: true, isLive: true}); lookup.getType() == TypeHash {
					write.Op = OpHashSet
				}
			}
			if effect.action != actionKeep && !yield(&write) {
				return
			}
		}
	}
}
