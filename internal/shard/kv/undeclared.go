package kv

import "github.com/bellhaven-pay/leasekv/internal/protocol/wire"

// A tool of release 0.4.0 can replay a feed of raft.FeatureVersionCorrections onto an earlier snapshot. It copies the attributes of
// keys unchanged, but truncates the generation of each debit and writes no State.lastGeneration. The extended attributes
// in its result are undeclared (journal/bugs/old-restore-truncates-generations.md).

// HasUndeclaredAttributes reports whether RestoreChunk has found extended attributes in a snapshot without extended records.
// Until those are enabled, commands ignore such attributes, as a replica of release 0.4.0 does.
func (s *State) HasUndeclaredAttributes() bool { return s.keys.hasUndeclaredAttributes }

func hasExtendedAttributes(attributes []byte) bool {
	var balance Balance
	reader := wire.NewReader(attributes)
	balance.readAttributes(&reader)
	return balance.Generation.isSerial() || reader.Len() > 0
}

// isTruncationOf reports whether g is what release 0.4.0 keeps of the serial generation other.
func (g Generation) isTruncationOf(other Generation) bool {
	return g != noGeneration && other.isSerial() && g == other%firstSerialGeneration
}

// matchesCharge reports whether g is that of the balance which link has charged. No balance without a serial generation follows
// one with it, so a truncated g is unambiguous.
func (g Generation) matchesCharge(link *charge) bool {
	return g == link.generation || g.isTruncationOf(link.generation)
}

// isDebitAmbiguous reports whether target is a debit that has either a truncated generation, or that of an ended balance with the same low bits.
func (s *State) isDebitAmbiguous(target *payment) bool {
	link := &target.charges[0]
	if target.kind != kindDebit || target.Status != StatusApproved || link.generation.isSerial() {
		return false
	}
	balance, _ := s.GetBalance(link.key)
	return link.generation.isTruncationOf(balance.Generation)
}
