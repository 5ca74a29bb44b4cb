package ledger

import (
	"maps"
	"time"
)

type status string

const (
	unknown  status = "unknown"
	failed   status = "failed"
	declined status = "declined"
	approved status = "approved"
	held     status = "held"
	expired  status = "expired"
	captured status = "captured"
	voided   status = "voided"
)

// account is one balance of a key, from its creation until it is replaced, deleted or expired. It stores the terms
// of promise P8 and not their sums, so whatever agrees with the model conserves money.
type account struct {
	limit int64
	// adjustment is the part of the spent amount that nothing can reverse: attempts and decrements, less credits.
	adjustment int64
	// postings has an element for each payment that has charged the account. Clones of a State share it.
	postings map[Request]posting
	// expiry is 0 for none.
	expiry time.Duration
}

type posting struct{ spent, held int64 }

func (a *account) sumPostings() (total posting) {
	total.spent = a.adjustment
	for _, current := range a.postings {
		total.spent += current.spent
		total.held += current.held
	}
	return total
}

func (a *account) computeAvailable() int64 {
	total := a.sumPostings()
	return a.limit - total.spent - total.held
}

// record is what is remembered of a request ID.
type record struct {
	// command is nil for an ID that only a Void has named.
	command                         *Command
	reply                           Reply
	status                          status
	amount, settled, released, held int64
	deadline                        time.Duration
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
	return maps.Equal(s.records, other.records) && maps.EqualFunc(s.accounts, other.accounts, func(a, b account) bool {
		return a.limit == b.limit && a.adjustment == b.adjustment && a.expiry == b.expiry && maps.Equal(a.postings, b.postings)
	})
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

// ExpireKeys removes the keys that have expired at logTime.
func (s *State) ExpireKeys(logTime time.Duration) {
	maps.DeleteFunc(s.accounts, func(_ string, current account) bool { return current.expiry != 0 && current.expiry <= logTime })
}

// computeDeadline returns 0 for a duration of 0.
func computeDeadline(logTime, duration time.Duration) time.Duration {
	if duration == 0 {
		return 0
	}
	return (logTime + duration + time.Millisecond - 1).Truncate(time.Millisecond)
}

func (r *record) isDue(logTime time.Duration) bool { return r.status == held && r.deadline <= logTime }

// computeCountPosting returns the posting of r on a key with the role Count.
func (r *record) computeCountPosting() posting {
	if r.settled > 0 {
		return posting{spent: 1}
	}
	return posting{held: min(r.held, 1)}
}

func (s *State) getRecord(request Request) record {
	if current, found := s.records[request]; found {
		return current
	}
	return record{status: unknown}
}

func (s *State) computeAvailable(key string) (available int64, exists bool) {
	current, exists := s.accounts[key]
	return current.computeAvailable(), exists
}

func (s *State) hasOpenHolds(key string) bool {
	for request := range s.accounts[key].postings {
		if s.records[request].status == held {
			return true
		}
	}
	return false
}

func (s *State) addAdjustment(key string, spent int64) {
	current := s.accounts[key]
	current.adjustment += spent
	s.accounts[key] = current
}

func (s *State) setPosting(key string, request Request, value posting) {
	current, postings := s.accounts[key], map[Request]posting{}
	maps.Copy(postings, current.postings)
	postings[request], current.postings = value, postings
	s.accounts[key] = current
}
