package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

var lowerHalfSlots = slot.Set{{Last: slot.Count/2 - 1}}

// Writes, expiries and purges interleave with partial passes, and a move begins before the purge of its predecessor ends.
func TestServedKeyCountEqualsAScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := testMove{2, newTestShard(t, NewSeededState(1), everySlot), newTestShard(t, NewSeededState(2), nil)}
		defer m.source.Close()
		defer m.target.Close()
		checkCount := func(state *State) {
			keyCount, isKnown := state.CountServedKeys()
			require.True(t, isKnown)
			require.Len(t, scanAllKeys(state), keyCount)
		}
		runTraffic := func() {
			for range 60 {
				s := rapid.SampledFrom([]*testShard{m.source, m.source, m.target}).Draw(t, "shard")
				key, size := formatKey(rapid.IntRange(0, 30).Draw(t, "key")), rapid.IntRange(0, 5).Draw(t, "size")
				switch rapid.IntRange(0, 9).Draw(t, "action") {
				case 1, 2:
					s.runCommand(newDel(key))
				case 3:
					s.AdvanceTime(s.GetTime().AddDuration(time.Millisecond))
				case 4, 5:
					for _, counter := range s.keys.slotCounters {
						counter.continuePass(&s.keys, size)
					}
				case 6:
					if !s.NeedsPurge() {
						break
					}
					if step, found := s.ContinuePurge(1, false); found {
						s.checkStep(ResultOK, step)
					}
				default:
					s.runCommand(newSet(key, strings.Repeat("v", size%2*40), time.Duration(size)*time.Millisecond))
				}
				checkCount(s.State)
			}
			for _, s := range []*testShard{m.source, m.target} {
				restored := restoreState(t, 3, takeSnapshot(s.State))
				checkCount(restored)
				restored.Close()
			}
		}
		for _, slots := range []slot.Set{lowerHalfSlots, {{First: slot.Count / 2, Last: slot.Count * 3 / 4}}} {
			runTraffic()
			m.copySlots(slots)
			runTraffic()
			if m.copyEffects(); rapid.Bool().Draw(t, "isCancelled") {
				m.source.checkStep(ResultOK, MoveStep{Kind: StepCancel, ID: m.id})
				m.target.checkStep(ResultOK, MoveStep{Kind: StepDiscard, ID: m.id})
			} else {
				m.transferOwnership()
			}
			m.id++
		}
		runTraffic()
		m.source.beginSlotEpoch(0)
		checkCount(m.source.State)
		m.source.checkStep(ResultOK, MoveStep{Kind: StepFence, ID: m.id})
		m.source.checkStep(ResultOK, MoveStep{Kind: StepAssign, ID: m.id, Slots: slot.Set{{First: slot.Count * 7 / 8, Last: slot.Count - 1}}})
		checkCount(m.source.State)
		for _, s := range []*testShard{m.source, m.target} {
			s.purgeSlots()
			require.Empty(t, s.keys.slotCounters)
		}
	})
}

func TestServedKeyCountIsUnknownUntilItsPassEnds(t *testing.T) {
	const storedKeyCount = 140_000
	m := newTestMove(t)
	for number := range storedKeyCount {
		m.source.runCommand(newSet(formatKey(number), "1", 0))
	}
	m.copySlots(lowerHalfSlots)
	m.transferOwnership()
	_, isKnown := m.source.CountServedKeys()
	require.False(t, isKnown)
	for m.source.ContinueSlotCounts() {
		require.NoError(t, m.source.CheckIntegrity())
	}
	keyCount, isKnown := m.source.CountServedKeys()
	require.True(t, isKnown)
	require.Equal(t, storedKeyCount-m.target.CountKeys(), keyCount)
}
