package security

import (
	"bytes"
	"time"
)

// ParseStoredUsers returns the users of a configuration document, or nil if it has no valid ones.
func ParseStoredUsers(content string) *Users {
	if users, err := ParseUsers([]byte(content)); err == nil {
		return users
	}
	return nil
}

// GetRevision returns 0 unless a command has changed u in a configuration group. u may be nil.
func (u *Users) GetRevision() uint64 {
	if u == nil {
		return 0
	}
	return u.revision
}

// AdvanceRevision precedes the storing of u in the configuration group. It follows the wall clock, to exceed the revisions of lost groups too.
func (u *Users) AdvanceRevision() { u.revision = max(u.revision+1, uint64(time.Now().UnixMilli())) }

// HasEqualAccess reports whether u and other, which may be nil, differ at most in their revisions.
func (u *Users) HasEqualAccess(other *Users) bool {
	return other != nil && bytes.Equal(u.Format(), (&Users{byName: other.byName, revision: u.revision}).Format())
}

// ComputeDigest returns the Status.Users of a process that uses u, which may be nil.
func (u *Users) ComputeDigest() string {
	if u == nil || len(u.byName) == 0 {
		return ""
	}
	return formatDigest(u.Format())
}
