package ledger

import (
	"maps"
	"time"
)

type status string

const (
	unknown  status = "unknown"
	declined status = "declined"
	approved status = "approved"
	held     status = "held"
	expired  status = "expired"
	captured status = "captured"
	voided   status = "voided"
)

// account is one balance of a key, from its creation until it is replaced or deleted. It stores the terms
// of promise P8 and not their sum, so whatever agrees with the model conserves money.
type account struct {
	// funds is what was set, plus the credits.
	funds int64
	// charges holds the settled debits and the open holds.
	charges map[Request]int64
}

// record is what is remembered of a request ID.
type record struct {
	// command is nil for an ID that a Void has blocked.
	command  *Command
	status   status
	amount   int64
	deadline time.Duration
	// The first replies to command, and to the Capture and the Void that took effect.
	reply, captureReply, voidReply Reply
}

// State is the state of a shard.
type State struct {
	accounts map[string]account
	records  map[Request]record
}

// NewState returns a state without keys.
func NewState() *State { return &State{map[string]account{}, map[Request]record{}} }

// Clone returns an independent copy.
func (s *State) Clone() *State { return &State{maps.Clone(s.accounts), maps.Clone(s.records)} }

// IsEqual reports whether s and other, which have executed the same Command variables, are the same state.
func (s *State) IsEqual(other *State) bool {
	return maps.Equal(s.records, other.records) &&
		maps.EqualFunc(s.accounts, other.accounts, func(a, b account) bool { return a.funds == b.funds && maps.Equal(a.charges, b.charges) })
}

// IsKnown reports whether the ID of request is remembered.
func (s *State) IsKnown(request Request) bool { return s.getRecord(request).status != unknown }

// CountDueHolds returns the number of open holds that may expire at logTime.
func (s *State) CountDueHolds(logTime time.Duration) (count int) {
	for _, current := range s.records {
		if current.isDue(logTime) {
			count++
		}
	}
	return count
}

func (r *record) isDue(logTime time.Duration) bool { return r.status == held && r.deadline <= logTime }

func (r *record) formatOutcome() Reply { return FormatArray(r.status, r.amount) }

func (s *State) getRecord(request Request) record {
	if current, found := s.records[request]; found {
		return current
	}
	return record{status: unknown}
}

func (s *State) computeBalance(key string) (balance int64, exists bool) {
	current, exists := s.accounts[key]
	balance = current.funds
	for _, charge := range current.charges {
		balance -= charge
	}
	return balance, exists
}

func (s *State) addFunds(key string, amount int64) {
	if current, exists := s.accounts[key]; exists {
		s.accounts[key] = account{current.funds + amount, current.charges}
	}
}

// computeCharge returns what k is charged when the amount of its request changes. It is negative for a return.
func (k Key) computeCharge(oldAmount, newAmount int64) int64 {
	switch k.Role {
	case Unless:
		return 0
	case Count:
		return min(newAmount, 1) - min(oldAmount, 1)
	}
	return newAmount - oldAmount
}

// changeCharges applies a change of the amount of request to those of keys that exist. An account gets back at
// most what it was charged.
func (s *State) changeCharges(request Request, keys []Key, oldAmount, newAmount int64) {
	for _, key := range keys {
		if current, exists := s.accounts[key.Name]; exists {
			charges := map[Request]int64{}
			maps.Copy(charges, current.charges) // Clones of s share current.charges.
			if charges[request] += key.computeCharge(oldAmount, newAmount); charges[request] <= 0 {
				delete(charges, request)
			}
			s.accounts[key.Name] = account{current.funds, charges}
		}
	}
}
