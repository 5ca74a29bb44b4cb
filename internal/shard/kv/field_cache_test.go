package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newHashCommand(op Op, key string, pairs Hash) *Command {
	return &Command{Op: op, Keys: [][]byte{[]byte(key)}, Values: [][]byte{pairs}}
}

func formatField(index int) []byte { return fmt.Appendf(nil, "field:%04d", index) }

func newLargeHash(fieldCount int) (pairs Hash) {
	for index := range fieldCount {
		pairs = pairs.AppendField(formatField(index), []byte(strings.Repeat("v", 110)))
	}
	return pairs
}

func TestCachedFieldsEqualThoseOfTheWholeHash(t *testing.T) {
	const fieldCount = 30
	state, random, cachedCount := newTestState(t, 1), rand.New(rand.NewPCG(1, 2)), 0
	for step := range 30_000 {
		key, otherKey, field := fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(3)), formatField(random.IntN(fieldCount))
		switch random.IntN(400) {
		case 0, 1:
			applyCommand(t, state, newHashCommand(OpHashSet, key, newLargeHash(fieldCount)))
		case 2, 3, 4:
			applyCommand(t, state, newHashCommand(OpHashSet, key, Hash(nil).AppendField(field, []byte(strings.Repeat("w", 109+random.IntN(3))))))
		case 5:
			applyCommand(t, state, newHashCommand(OpHashDelete, key, Hash(nil).AppendField(field, nil)))
		case 6:
			applyCommand(t, state, &Command{Op: OpRename, Keys: [][]byte{[]byte(key), []byte(otherKey)}})
		case 7:
			applyCommand(t, state, newSet(key, strings.Repeat("s", minCachedHashSize), time.Microsecond))
		}
		state.AdvanceTime(raft.LogTime(step * 100))
		whole, expectedType := state.GetTypedValue([]byte(key))
		part, actualType, readSize := state.GetHashField([]byte(key), field)
		require.Equal(t, expectedType, actualType)
		if expectedType == TypeHash {
			expected, _ := Hash(whole).GetField(field)
			actual, _ := part.GetField(field)
			require.Equal(t, expected, actual, "step %d", step)
			if readSize < len(whole) {
				cachedCount++
			}
		}
	}
	require.NoError(t, state.CheckIntegrity())
	require.Greater(t, cachedCount, 1000)
}

func TestCachedFieldIsForgottenWhenItsBytesBecomePartOfAValue(t *testing.T) {
	state, target, filler := newTestState(t, 1), Hash(nil).AppendField([]byte("b"), []byte("old")), newLargeHash(30)
	applyCommand(t, state, newHashCommand(OpHashSet, "key", append(append(Hash(nil).AppendField([]byte("a"), nil), target...), filler...)))
	part, _, _ := state.GetHashField([]byte("key"), []byte("b"))
	require.Equal(t, target, part)
	applyCommand(t, state, newHashCommand(OpHashSet, "key", Hash(nil).AppendField([]byte("a"), target).AppendField([]byte("b"), []byte("new"))))
	part, _, _ = state.GetHashField([]byte("key"), []byte("b"))
	value, _ := part.GetField([]byte("b"))
	require.Equal(t, "new", string(value))
}

func TestReadOfACachedFieldDetectsEveryBitFlipInIt(t *testing.T) {
	state, key := newTestState(t, 1), []byte("key")
	applyCommand(t, state, newHashCommand(OpHashSet, "key", newLargeHash(30)))
	pair, _, _ := state.GetHashField(key, formatField(7))
	require.NotEmpty(t, pair)
	for bit := range 8 * len(pair) {
		pair[bit/8] ^= 1 << (bit % 8)
		state.GetHashField(key, formatField(7))
		require.ErrorIs(t, state.CheckIntegrity(), errChecksumMismatch, "bit %d", bit)
		pair[bit/8] ^= 1 << (bit % 8)
		state.keys.isCorrupt = false
	}
}

func BenchmarkLargeHash(b *testing.B) {
	state, key, random := newTestState(b, 1), []byte("key"), rand.New(rand.NewPCG(1, 2))
	applyCommand(b, state, newHashCommand(OpHashSet, "key", newLargeHash(MaxHashFields)))
	b.Run("repeated read", func(b *testing.B) {
		for b.Loop() {
			state.GetHashField(key, formatField(random.IntN(MaxHashFields)))
		}
	})
	b.Run("first read", func(b *testing.B) {
		for b.Loop() {
			state.keys.fields = fieldCache{}
			state.GetHashField(key, formatField(random.IntN(MaxHashFields)))
		}
	})
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			applyCommand(b, state, newHashCommand(OpHashSet, "key", Hash(nil).AppendField(formatField(random.IntN(MaxHashFields)), make([]byte, 110))))
		}
	})
}
