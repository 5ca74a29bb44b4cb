package kv

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

const (
	// A hash below minCachedHashSize is verified and searched in less than a microsecond.
	minCachedHashSize = 2 << 10
	// maxFieldCacheSize bounds the estimated memory of a fieldCache, which no memory limit counts.
	maxFieldCacheSize                  = 2 << 20
	cachedHashOverhead, cachedPairSize = 512, 48
)

// fieldCache locates the fields that were read from large hashes since their last change. Each location has a checksum of
// its own, so a repeated read neither searches nor verifies the whole record (journal/hashes.md). The zero value is empty.
type fieldCache struct {
	// locations is indexed by key, and then by the hash of a field.
	locations map[string]map[uint64]pairLocation
	size      int
}

type pairLocation struct {
	start, end uint32
	checksum   uint64
}

// findPair returns nil unless the pair of field is cached and intact.
func (c *fieldCache) findPair(key []byte, stored Hash, field []byte) Hash {
	location, found := c.locations[string(key)][xxhash.Sum64(field)]
	if !found || location.start > location.end || int(location.end) > len(stored) {
		return nil
	}
	pair := stored[location.start:location.end]
	if storedField, _ := cutString(pair); !bytes.Equal(storedField, field) || xxhash.Sum64(pair) != location.checksum {
		return nil
	}
	return pair
}

// addPair empties a full cache first.
func (c *fieldCache) addPair(key, field []byte, location pairLocation) {
	if c.locations == nil || c.size > maxFieldCacheSize {
		*c = fieldCache{locations: map[string]map[uint64]pairLocation{}}
	}
	locations := c.locations[string(key)]
	if locations == nil {
		locations = map[uint64]pairLocation{}
		c.locations[string(key)] = locations
		c.size += cachedHashOverhead + len(key)
	}
	locations[xxhash.Sum64(field)] = location
	c.size += cachedPairSize
}

// forgetRecord must precede every change or removal of record.
func (c *fieldCache) forgetRecord(record *keyRecord) {
	if len(record.value) >= minCachedHashSize {
		delete(c.locations, string(record.key))
	}
}

// GetHashField is GetTypedValue for a caller that needs only one field. The part of a hash that it returns includes the
// pair of field, if that exists.
func (s *State) GetHashField(key, field []byte) (part Hash, keyType KeyType, readSize int) {
	lookup := s.keys.findKey(key)
	stored, _ := lookup.getVisible()
	if keyType = lookup.getType(); keyType != TypeHash {
		return nil, keyType, 0
	}
	if len(stored) < minCachedHashSize {
		return s.keys.readValue(&lookup), keyType, len(stored)
	}
	if pair := s.keys.fields.findPair(key, stored, field); pair != nil {
		return pair, keyType, len(pair)
	}
	// The pair's checksum is computed first, so that it covers no bit that flips after the verification.
	start, end := Hash(stored).locatePair(field)
	checksum := xxhash.Sum64(stored[start:end])
	if s.keys.readValue(&lookup); start < end && !s.keys.isCorrupt {
		s.keys.fields.addPair(key, field, pairLocation{uint32(start), uint32(end), checksum})
	}
	return stored[start:end], keyType, len(stored)
}
