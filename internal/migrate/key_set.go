package migrate

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// keyDigest has 96 bits, so a collision among a billion keys has a probability below 1e-11.
type keyDigest [3]uint32

func computeKeyDigest(key string) keyDigest {
	sum := sha256.Sum256([]byte(key))
	return keyDigest{binary.LittleEndian.Uint32(sum[0:]), binary.LittleEndian.Uint32(sum[4:]), binary.LittleEndian.Uint32(sum[8:])}
}

// sourceClockTolerance is how long before its computed expiry time a key may be absent from the source.
const sourceClockTolerance = 5 * time.Second

type keyEntry struct {
	digest keyDigest
	// expirySeconds is a Unix time, or math.MaxUint32 if the key does not expire.
	expirySeconds uint32
}

func (e keyEntry) isRequiredAt(now time.Time) bool {
	return int64(e.expirySeconds) > now.Add(sourceClockTolerance).Unix()
}

// keyFlags is what a run knows of one key.
type keyFlags uint8

const (
	// flagLogged means that the key log has the key with its present expiry time.
	flagLogged keyFlags = 1 << iota
	flagSubmittedEarlier
	flagSubmitted
	flagAcknowledged
	flagCompared
)

// KeySet holds the keys of a source that can lose keys, or return them repeatedly. It takes 17 bytes for each.
type KeySet struct {
	entries []keyEntry
	// flags is parallel to entries after sortEntries.
	flags []keyFlags
	// addedKeyFlags has the keys that the source did not have during its check.
	addedKeyFlags map[keyDigest]keyFlags
}

// AddKey adds a key that does not expire before earliestExpiryTime, which is zero if it has no TTL.
func (s *KeySet) AddKey(key string, earliestExpiryTime time.Time) {
	entry := keyEntry{digest: computeKeyDigest(key), expirySeconds: math.MaxUint32}
	if !earliestExpiryTime.IsZero() {
		entry.expirySeconds = uint32(min(max(earliestExpiryTime.Unix(), minLoggedExpirySeconds), math.MaxUint32-1))
	}
	s.entries = append(s.entries, entry)
}

func compareDigests(a, b keyEntry) int { return slices.Compare(a.digest[:], b.digest[:]) }

// sortEntries must follow the last AddKey, and precede the other methods.
func (s *KeySet) sortEntries() {
	slices.SortFunc(s.entries, compareDigests)
	s.entries = slices.CompactFunc(s.entries, func(a, b keyEntry) bool { return a.digest == b.digest })
	s.flags, s.addedKeyFlags = make([]keyFlags, len(s.entries)), map[keyDigest]keyFlags{}
}

func (s *KeySet) findIndex(digest keyDigest) (index int, found bool) {
	return slices.BinarySearchFunc(s.entries, keyEntry{digest: digest}, compareDigests)
}

func (s *KeySet) getFlags(digest keyDigest) keyFlags {
	if index, found := s.findIndex(digest); found {
		return s.flags[index]
	}
	return s.addedKeyFlags[digest]
}

func (s *KeySet) addFlags(digest keyDigest, flags keyFlags) {
	if index, found := s.findIndex(digest); found {
		s.flags[index] |= flags
	} else {
		s.addedKeyFlags[digest] |= flags
	}
}

func (s *KeySet) countPersistentKeys() (count int64) {
	for _, entry := range s.entries {
		if entry.expirySeconds == math.MaxUint32 {
			count++
		}
	}
	return count
}

// countUncomparedKeys omits the keys that may have expired by now.
func (s *KeySet) countUncomparedKeys(now time.Time) (count int) {
	for index, entry := range s.entries {
		if s.flags[index]&flagCompared == 0 && entry.isRequiredAt(now) {
			count++
		}
	}
	return count
}
