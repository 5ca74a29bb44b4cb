package configuration

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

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

// UsersUpgradeAdvice is the step that stores the users of the machines' files before an upgrade.
const UsersUpgradeAdvice = "with release 0.5.0 and the current users.toml, run leasekv adopt, and then leasekv user set-role NAME admin for an admin"

// CheckInstalledUsers returns an error if d may be of release 0.5.0, which would enforce the users file of directory instead of
// the users of d. Replacing them silently could undo a removal. d may be nil.
func (d *Document) CheckInstalledUsers(directory security.Directory) error {
	if d == nil || d.AreSettingsAdopted {
		return nil
	}
	installed, _ := directory.ReadUsers() // This release needs no file.
	stored := d.ParseUsers()
	if installed == nil || installed.HasEqualAccess(stored) || stored.GetRevision() > 0 && stored.GetRevision() >= installed.GetRevision() {
		return nil
	}
	return fmt.Errorf("%s has changes that the configuration group lacks, and this release ignores that file: %s; or delete the file to give them up", directory.GetUsersFile(), UsersUpgradeAdvice)
}
