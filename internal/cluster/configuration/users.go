package configuration

import "github.com/bellhaven-pay/leasekv/internal/cluster/security"

// ParseUsers returns nil if d is nil or has no users.
func (d *Document) ParseUsers() *security.Users {
	if d == nil {
		return nil
	}
	return security.ParseStoredUsers(d.Users)
}

// KeepWithdrawals returns the document to hold instead of previous, which is earlier than d or nil. That is d, unless its users have a lower
// revision within one epoch, which proves a fork of the group. The result then has the revision of the previous users, and only the access
// that both grant. If that would leave no admin, it has the previous users.
func (d *Document) KeepWithdrawals(previous *Document) *Document {
	if previous == nil || d.Users == previous.Users || d.Incarnation != previous.Incarnation || d.Revision.Epoch != previous.Revision.Epoch {
		return d
	}
	kept := previous.ParseUsers()
	if kept.GetRevision() <= d.ParseUsers().GetRevision() {
		return d
	}
	result := d.Clone()
	result.Users = previous.Users
	if other, err := security.ParseUsers([]byte(d.Users)); err == nil {
		if _, err := kept.RestrictUsers(other); err == nil {
			result.Users = string(kept.Format())
		}
	}
	return result
}
