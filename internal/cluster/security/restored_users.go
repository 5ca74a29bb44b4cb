package security

import (
	"errors"
	"io/fs"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// getReplacedUsersFile returns the path of the previous users file, which exists until the cluster has stored the restored users.
func (d Directory) getReplacedUsersFile() string { return d.GetUsersFile() + ".replaced" }

// FindOriginalRevision returns the revision that present, which may be nil, has in the files of d, or else its own.
// The cluster stores restored users with the time of the restore, which would outrank every backup.
func (d Directory) FindOriginalRevision(present *Users) uint64 {
	own, _ := d.ReadUsers() // Both files are optional.
	data, _ := os.ReadFile(d.getReplacedUsersFile())
	for _, users := range []*Users{own, ParseStoredUsers(string(data))} {
		if users.GetRevision() > 0 && users.HasEqualAccess(present) {
			return users.GetRevision()
		}
	}
	return present.GetRevision()
}

// RestoreUsers saves restored with its revision, and calls storeUsers to replace present, the users of the cluster.
// FindOriginalRevision finds the cluster's users after an interruption at any point.
func (d Directory) RestoreUsers(restored, present *Users, storeUsers func() error) error {
	if own, _ := d.ReadUsers(); own.GetRevision() > 0 && own.HasEqualAccess(present) {
		if err := d.runLocked(func() error { return vfs.ReplaceFile(d.getReplacedUsersFile(), own.Format(), privateFileMode) }); err != nil {
			return err
		}
	}
	if err := d.SaveUsersUnlessOlder(restored, 0); err != nil {
		return err
	}
	if err := storeUsers(); err != nil {
		return err
	}
	if err := os.Remove(d.getReplacedUsersFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
