package kv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func flipBit(memory []byte, bit int) { memory[bit/8] ^= 1 << (bit % 8) }

// newDebitedState returns keys with a balance of 40 after a debit of 60, and TTLs of distinct seconds.
func newDebitedState(t *testing.T, keyCount int) *State {
	state := newTestState(t, 1)
	for number := range keyCount {
		applyCommand(t, state, newSet(formatKey(number), "100", time.Duration(number+1)*time.Second))
		applyCommand(t, state, newDebit(formatKey(number), 60, "id"))
	}
	return state
}

func TestLookupDetectsEveryBitFlipOnItsPath(t *testing.T) {
	const keyCount = 12
	for number := range keyCount {
		key := []byte(formatKey(number))
		for _, requestID := range [][]byte{nil, []byte("id")} {
			for variable, memory := range newDebitedState(t, keyCount).ListLookupMemory(key, requestID) {
				for bit := range 8 * len(memory) {
					state := newDebitedState(t, keyCount)
					flipBit(state.ListLookupMemory(key, requestID)[variable], bit)
					if state.AdvanceTime(1); requestID == nil {
						state.GetValue(key)
					} else {
						applyCommand(t, state, newDebit(string(key), 60, "id"))
					}
					require.Error(t, state.CheckIntegrity(), "key %s, request ID %q, variable %d, bit %d", key, requestID, variable, bit)
					state.Close()
				}
			}
		}
	}
}

// Insertions, removals and growth move the entries between the flip and the lookups.
func TestChangesOfAnIndexDoNotHideABitFlip(t *testing.T) {
	const keyCount = 26
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		state := newDebitedState(t, keyCount)
		index := []*hashIndex{&state.keys.index, &state.requests.index}[random.IntN(2)]
		flipBit(index.memory.data, random.IntN(8*int(index.getMemoryUsage())))
		deletedCount, addedCount := random.IntN(keyCount/2), random.IntN(keyCount/2)
		for number := range deletedCount {
			applyCommand(t, state, newDel(formatKey(number)))
		}
		for number := keyCount; number < keyCount+addedCount; number++ {
			applyCommand(t, state, newSet(formatKey(number), "100", 0))
			applyCommand(t, state, newDebit(formatKey(number), 60, "id"))
		}
		for number := deletedCount; number < keyCount+addedCount; number++ {
			result := applyCommand(t, state, newDebit(formatKey(number), 60, "id"))
			if value, _ := state.GetValue([]byte(formatKey(number))); state.CheckIntegrity() == nil {
				checkResult(t, newApproval(40), result)
				checkEqual(t, "value", "40", string(value))
			}
		}
		if keys := scanAllKeys(state); state.CheckIntegrity() == nil {
			require.Len(t, keys, keyCount+addedCount-deletedCount)
		}
		state.Close()
	}
}

func TestBitFlipInExpiryScheduleCausesNoWrongKeyCount(t *testing.T) {
	const keyCount = 12
	flipInGroup := func(getMemory func(*expiryGroup) []byte) func(*State, int) {
		return func(s *State, bit int) {
			group, _ := s.keys.schedule.groups.DeleteMax()
			flipBit(getMemory(&group), bit)
			s.keys.schedule.groups.ReplaceOrInsert(group)
			s.keys.schedule.hasCorruptGroup = false
		}
	}
	for name, flip := range map[string]func(*State, int){
		"live count":        func(s *State, bit int) { flipBit(viewBytes(&s.keys.live.count), bit) },
		"next expiry":       func(s *State, bit int) { flipBit(viewBytes(&s.keys.schedule.nextExpiry), bit) },
		"horizon":           func(s *State, bit int) { flipBit(viewBytes(&s.keys.schedule.horizon), bit) },
		"expiring count":    func(s *State, bit int) { flipBit(viewBytes(&s.keys.schedule.expiring.count), bit) },
		"unscheduled count": func(s *State, bit int) { flipBit(viewBytes(&s.keys.schedule.unscheduledCount), bit) },
		"group expiry":      flipInGroup(func(group *expiryGroup) []byte { return viewBytes(&group.expiry) }),
		"group count":       flipInGroup(func(group *expiryGroup) []byte { return viewBytes(&group.count) }),
	} {
		for bit := range 64 {
			state := newDebitedState(t, keyCount)
			flip(state, bit)
			for second := range keyCount + 1 {
				if state.AdvanceTime(raft.LogTime(time.Duration(second) * time.Second)); state.CheckIntegrity() == nil {
					require.Equal(t, keyCount-second, state.CountKeys(), "%s, bit %d", name, bit)
				}
			}
		}
	}
}

// A batch of commands continues after the first damage, and a corrupt index ignores removals.
func TestCorruptIndexYieldsNoReferenceToAFreedCell(t *testing.T) {
	state, key := newDebitedState(t, 1), formatKey(0)
	state.keys.index.isCorrupt = true
	for range 2 {
		applyCommand(t, state, newDel(key))
	}
	require.Empty(t, scanAllKeys(state))
	require.Error(t, state.CheckIntegrity())
}
