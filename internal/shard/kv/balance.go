package kv

import (
	"math"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// generation identifies a balance from its first charge until its key is set, deleted or expired. An amount
// returns only to the generation that it was taken from (journal/authorization.md).
type generation uint32

const (
	// noGeneration is that of a key that has not been charged. In a charge it matches every balance.
	noGeneration   generation = 0
	generationSize int        = 4
)

// balance is the integer of a key. It stays valid while other keys change.
type balance struct {
	key        []byte
	hash       keyHash
	value      int64
	expiry     raft.LogTime
	generation generation
}

// readBalance returns outcomeApproved, outcomeNoKey or outcomeNotInteger. The last two leave a value of 0.
func (s *State) readBalance(key []byte, result *balance) outcome {
	lookup := s.keys.findKey(key)
	*result = balance{key: key, hash: lookup.hash}
	if !lookup.isLive {
		return outcomeNoKey
	}
	value, isInteger := resp.ParseInteger(lookup.record.value)
	if !isInteger {
		return outcomeNotInteger
	}
	result.value, result.expiry, result.generation = value, lookup.record.expiry, lookup.record.generation
	return outcomeApproved
}

func (s *State) writeBalance(b *balance) {
	var buffer [20]byte
	lookup := s.keys.findHashedKey(b.key, b.hash)
	s.keys.putGenerationRecord(&lookup, b.key, strconv.AppendInt(buffer[:0], b.value, 10), b.expiry, b.generation)
}

// createGeneration derives a generation from the state hash, which is equal on all replicas. The hash covers
// every request that refers to an earlier generation, and did not when that generation was created.
func (s *State) createGeneration() generation { return max(1, generation(s.GetHash()>>32)) }

// balanceChange is the planned effect of a new amount on one charge.
type balanceChange struct {
	balance
	// taken is subtracted from the balance. It is negative for a return.
	taken int64
}

// planChanges fills s.changes with the effect of changing the amount of t from oldTotal to newTotal, and
// reports whether every balance would stay within an int64.
func (s *State) planChanges(t *transaction, oldTotal, newTotal int64) (isValid bool) {
	var hashes [MaxAuthorizationKeys]keyHash
	for i := range t.charges {
		hashes[i] = s.keys.seed.computeHash(t.charges[i].key)
	}
	s.keys.prefetchHashes(hashes[:len(t.charges)])
	s.changes, isValid = s.changes[:0], true
	for i := range t.charges {
		var change balanceChange
		current := &t.charges[i]
		if s.readBalance(current.key, &change.balance) == outcomeApproved {
			change.taken = max(current.computeShare(newTotal)-current.computeShare(oldTotal), -current.getReturnable(&change.balance))
		}
		_, fits := addIntegers(change.value, -change.taken)
		s.changes, isValid = append(s.changes, change), isValid && fits
	}
	return isValid
}

// getReturnable returns the amount that c has taken from b.
func (c *charge) getReturnable(b *balance) int64 {
	if c.generation == b.generation || c.generation == noGeneration || defect.ReturnIgnoresGeneration {
		return c.amount
	}
	return 0
}

// applyChanges applies s.changes, which correspond to the charges of t, and records newTotal in those.
// A return that overflows leaves the largest integer.
func (s *State) applyChanges(t *transaction, newTotal int64) {
	created := s.createGeneration()
	for i := range t.charges {
		current, change := &t.charges[i], &s.changes[i]
		if change.taken != 0 {
			current.amount = current.getReturnable(&change.balance) + change.taken
			if change.generation == noGeneration {
				change.generation = created
			}
			current.generation = change.generation
			var fits bool
			if change.value, fits = addIntegers(change.value, -change.taken); !fits {
				change.value = math.MaxInt64
			}
			s.writeBalance(&change.balance)
		}
		current.amount = min(current.amount, current.computeShare(newTotal))
	}
}
