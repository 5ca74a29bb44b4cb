package security

import (
	"bytes"
	"time"
)

// SetSharedUsers passes the users of the configuration document to WatchFiles. They apply unless the
// machine's own file is newer. It is safe on any goroutine.
func (s *Store) SetSharedUsers(content string) {
	if *s.sharedUsers.Swap(&content) != content {
		s.requestReload()
	}
}

// ConfirmUsersUntil makes WatchFiles set Status.AreUsersUnconfirmed from deadline on. It is safe on any goroutine.
func (s *Store) ConfirmUsersUntil(deadline time.Time) {
	s.usersDeadline.Store(&deadline)
	s.requestReload()
}

// ConfirmUsers ends the effect of ConfirmUsersUntil. It is safe on any goroutine.
func (s *Store) ConfirmUsers() {
	if s.usersDeadline.Swap(nil) != nil {
		s.requestReload()
	}
}

// SetMinimumUsersRevision makes WatchFiles set Status.AreUsersUnconfirmed while the users have a lower revision. It is safe on any goroutine.
func (s *Store) SetMinimumUsersRevision(revision uint64) {
	if s.minimumRevision.Swap(revision) != revision {
		s.requestReload()
	}
}

func (s *Store) isBelowMinimum(users *Users) bool {
	return users.GetRevision() < s.minimumRevision.Load()
}

func (s *Store) areUsersUnconfirmed() bool {
	deadline := s.usersDeadline.Load()
	return deadline != nil && time.Now().After(*deadline)
}

func (s *Store) requestReload() {
	select {
	case s.reloadRequests <- struct{}{}:
	default:
	}
}

// SelectUsers returns the users in sharedContent if a command has shared them, and own, which may be nil, was not edited later.
func SelectUsers(own *Users, sharedContent string) *Users {
	if shared, err := ParseUsers([]byte(sharedContent)); err == nil && shared.IsShared() && (own == nil || own.revision <= shared.revision) {
		return shared
	}
	return own
}

// IsShared reports whether the users derive from those that a command has stored in the configuration group.
func (u *Users) IsShared() bool { return u.revision > 0 }

// GetRevision returns 0 unless u is shared. u may be nil.
func (u *Users) GetRevision() uint64 {
	if u == nil {
		return 0
	}
	return u.revision
}

// AdvanceRevision makes u newer than its earlier versions. It follows the wall clock, to exceed those of other hosts too.
func (u *Users) AdvanceRevision() { u.revision = max(u.revision+1, uint64(time.Now().UnixMilli())) }

// HasEqualAccess reports whether u and other, which may be nil, differ at most in their revisions.
func (u *Users) HasEqualAccess(other *Users) bool {
	return other != nil && bytes.Equal(u.Format(), (&Users{byName: other.byName, revision: u.revision}).Format())
}

// ComputeDigest returns the Status.Users of a process that uses u.
func (u *Users) ComputeDigest() string { return formatDigest(u.Format()) }
