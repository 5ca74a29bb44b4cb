package kv

import "github.com/dchest/siphash"

const (
	// Clients in JavaScript and Lua keep the cursor in a float64, which has 53 significant bits.
	fingerprintBits = 53 - ScanPositionBits
	// slotsMaskBits are the last bits of a fingerprint.
	slotsMaskBits = 14
)

func (s *State) computeScanFingerprint() uint64 {
	// The swapped seed keeps the fingerprint independent of every key's hash.
	return siphash.Hash(s.keys.seed[1], s.keys.seed[0], nil) >> (64 - fingerprintBits)
}

// GetSlotsCursorMask returns a digest of the served slots, with which a caller of ScanKeys may XOR its cursors.
func (s *State) GetSlotsCursorMask() uint64 {
	if s.slots == nil {
		return 0
	}
	return s.slots.servedChecksum >> (64 - slotsMaskBits) << ScanPositionBits
}

// HasSlotsCursorMask reports whether cursor is one of s, XORed with two different results of GetSlotsCursorMask.
func (s *State) HasSlotsCursorMask(cursor uint64) bool {
	difference := cursor>>ScanPositionBits ^ s.computeScanFingerprint()
	return s.slots != nil && difference != 0 && difference < 1<<slotsMaskBits
}
