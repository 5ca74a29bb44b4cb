package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ErrSettingsChanged means that the cluster file was edited in a way that would give wrong answers.
var ErrSettingsChanged = errors.New("the cluster file does not match the data directory")

var errShardCountUnconfirmed = errors.New("if shard_count was not edited, start with --confirm-shard-count")

const (
	// sampledKeyCount is the number of keys, in hash order, whose slots checkKeySlots examines.
	sampledKeyCount = 20_000
	// maxFalseRefusalProbability bounds the chance that uniformly hashed keys suggest a larger shard count.
	maxFalseRefusalProbability = 1e-9
	// maxCrossoverCount bounds the work of hasCrossoverBeyond.
	maxCrossoverCount = 8
)

func wrapSettingsError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w; undo the edit, then use leasekv member to change members, or back up and restore into a new cluster to change shard_count",
		ErrSettingsChanged, cause)
}

// AreSettingsFixed returns false for the state of an empty node, which may have the settings of a failed init.
func AreSettingsFixed(state raft.HardState) bool { return !state.IsRecovering || state.Term > 0 }

// CheckStoredSettings returns ErrSettingsChanged if state belongs to data that was written with other settings.
func CheckStoredSettings(state raft.HardState, settings raft.FixedSettings) error {
	if !AreSettingsFixed(state) {
		return nil
	}
	return wrapSettingsError(settings.CheckMatch(state.History.Settings))
}

// StoreSettings records the settings in a directory that has none. The caller must know that they are
// the cluster's original ones, since no others are accepted afterwards.
func (r *Replica) StoreSettings() { r.core.StoreSettings() }

// checkLoadedSettings infers the original settings from the data if the directory does not record them.
func (r *Replica) checkLoadedSettings(hardState raft.HardState, state *kv.State) error {
	settings := r.options.Settings
	if hardState.History.Settings.ShardCount != 0 || settings.ShardCount == 0 {
		return CheckStoredSettings(hardState, settings)
	}
	initialCount := len(r.options.Store.GetInitRecord())
	if settings.InitialMembersHash != 0 && hardState.Term > 0 && initialCount > 0 && initialCount != len(r.options.Members) {
		return wrapSettingsError(fmt.Errorf("replica_count is %d instead of %d", len(r.options.Members), initialCount))
	}
	if !state.HasInitialSlots() || r.options.Shard >= settings.ShardCount {
		return nil
	}
	err := checkKeySlots(state, r.options.Shard, settings.ShardCount)
	if r.options.IsShardCountConfirmed && errors.Is(err, errShardCountUnconfirmed) {
		return nil
	}
	return wrapSettingsError(err)
}

// checkKeySlots returns an error if the keys were stored under another shard count.
func checkKeySlots(state *kv.State, shard, shardCount int) error {
	usedSlots, keyCount := map[int]bool{}, 0
	used := slot.Range{First: slot.Count, Last: -1}
	// A lower shard count moves the range of every shard but the first, whose range only grows.
	narrowLimit := slot.Count/(shardCount+1) - 1
	previousKeys, evidenceCount := map[int][]byte{}, 0
	visit := func(key []byte) {
		keySlot := slot.ComputeSlot(key)
		if shard == 0 && used.Last <= narrowLimit && !usedSlots[keySlot] {
			if hasCrossoverBeyond(previousKeys[len(key)], key, narrowLimit) {
				evidenceCount++
			}
			previousKeys[len(key)] = bytes.Clone(key)
		}
		usedSlots[keySlot], used = true, slot.Range{First: min(used.First, keySlot), Last: max(used.Last, keySlot)}
		keyCount++
	}
	for cursor := state.ScanKeys(0, sampledKeyCount, visit); cursor != 0 && keyCount < sampledKeyCount; {
		cursor = state.ScanKeys(cursor, sampledKeyCount, visit)
	}
	expected := slot.NewEvenMap(shardCount).GetSlots(shard)[0] // A directory without settings has no other map.
	usedShare := float64(used.Last+1) / float64(expected.Last+1)
	isTooNarrow := shard == 0 && used.Last <= narrowLimit && math.Pow(usedShare, float64(evidenceCount)) < maxFalseRefusalProbability
	err := fmt.Errorf("with shard_count %d, shard %d has the slots %d to %d, but its keys have the slots %d to %d",
		shardCount, shard, expected.First, expected.Last, used.First, used.Last)
	switch {
	case used.First < expected.First || used.Last > expected.Last:
		return err
	case isTooNarrow:
		return fmt.Errorf("%w (%w)", err, errShardCountUnconfirmed)
	}
	return nil
}

// hasCrossoverBeyond reports whether a prefix of key, continued by other, has a slot beyond limit. other is
// empty or as long as key. CRC-16 is linear, so all keys of one pattern can have low slots, and then so have their
// crossovers. Only keys that were selected by their slots have crossovers elsewhere.
func hasCrossoverBeyond(other, key []byte, limit int) bool {
	crossover := bytes.Clone(other)
	for index, count := 0, 0; index < len(crossover) && count < maxCrossoverCount; index++ {
		if crossover[index] != key[index] {
			crossover[index] = key[index]
			if count++; slot.ComputeSlot(crossover) > limit {
				return true
			}
		}
	}
	return false
}
