package kv

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/keyprefix"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// KeyAccess limits the keys that a command may use without naming them. Each must match every element, a keyprefix.List.
type KeyAccess [][]byte

// AllowsKey is true for an empty KeyAccess.
func (a KeyAccess) AllowsKey(key []byte) bool {
	return !slices.ContainsFunc(a, func(prefixes []byte) bool { return !keyprefix.List(prefixes).MatchesKey(key) })
}

// appendKeyAccess appends nothing for an unrestricted user, so the field must be the last of its operation.
func appendKeyAccess(buffer []byte, access KeyAccess) []byte {
	if len(access) == 0 {
		return buffer
	}
	return appendList(buffer, access)
}

func readKeyAccess(reader *wire.Reader) (access KeyAccess) {
	if reader.Len() > 0 {
		if access = readList(reader, nil); len(access) == 0 {
			reader.Fail("the list of allowed prefixes is empty")
		}
	}
	return access
}

// isPaymentForbidden reports whether a capture or a void would change, or its reply show, a key outside command.KeyAccess.
func (s *State) isPaymentForbidden(command *Command) bool {
	if len(command.KeyAccess) == 0 {
		return false
	}
	for _, id := range [][]byte{command.TargetID, command.RequestID} {
		stored := &s.target
		if s.loadRequestID(newRequestName(command.Keys[0], id), stored); stored.kind == kindRaise && stored.outcome.isApproval() {
			s.loadPayment(newRequestName(stored.owner, stored.payload), &s.raisedHold)
			stored = &s.raisedHold
		}
		if slices.ContainsFunc(stored.charges, func(link charge) bool { return !command.KeyAccess.AllowsKey(link.key) }) {
			return true
		}
	}
	return false
}
