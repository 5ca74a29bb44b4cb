package session

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// With Library.ResendsSeparately, two redirected requests can reach the leader in either order. So if one of two
// requests for a key is a write, only the first gets MOVED, and the second gets an error that the caller sees.

const dependentRequestMessage = "TRYAGAIN an earlier request for this key was redirected, and this request could overtake it"

// redirectedKeys maps the hash of each key that got MOVED to whether the request was a write.
type redirectedKeys map[uint64]bool

// admitRedirect reports whether the head request may get MOVED, and if so records its keys.
func (s *Session) admitRedirect() bool {
	if !s.library.ResendsSeparately {
		return true
	}
	if len(s.redirectedKeys) >= maxRefusedRequests {
		return !s.refusal.isActive
	}
	r := s.queue.head
	keys := r.listKeys()
	if slices.ContainsFunc(keys, func(key []byte) bool {
		wasWrite, found := s.redirectedKeys[xxhash.Sum64(key)]
		return wasWrite || found && r.isWrite()
	}) {
		return false
	}
	if s.redirectedKeys == nil {
		s.redirectedKeys = redirectedKeys{}
	}
	for _, key := range keys {
		s.redirectedKeys[xxhash.Sum64(key)] = r.isWrite()
	}
	return true
}
