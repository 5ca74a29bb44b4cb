package security

import "time"

// SetSharedUsers passes the users of the configuration document to WatchFiles. They apply unless the
// machine's own file is newer. It is safe on any goroutine.
func (s *Store) SetSharedUsers(content string) {
	if *s.sharedUsers.Swap(&content) != content {
		select {
		case s.reloadRequests <- struct{}{}:
		default:
		}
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

// AdvanceRevision makes u newer than its earlier versions. It follows the wall clock, to exceed those of other hosts too.
func (u *Users) AdvanceRevision() { u.revision = max(u.revision+1, uint64(time.Now().UnixMilli())) }

// ComputeDigest returns the Status.Users of a process that uses u.
func (u *Users) ComputeDigest() string { return formatDigest(u.Format()) }
