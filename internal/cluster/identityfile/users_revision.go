package identityfile

import (
	"os"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func (p Path) getUsersRevisionPath() string { return string(p) + ".users-revision" }

// LoadUsersRevision returns the highest argument of RaiseUsersRevision, or 0 if the record is missing or damaged.
func (p Path) LoadUsersRevision() uint64 {
	data, _ := os.ReadFile(p.getUsersRevisionPath()) // Without data, the result is 0.
	revision, _ := strconv.ParseUint(string(data), 10, 64)
	return revision
}

// RaiseUsersRevision durably records that the machine has had users of revision. Only its supervisor calls it.
func (p Path) RaiseUsersRevision(revision uint64) error {
	if revision <= p.LoadUsersRevision() {
		return nil
	}
	if err := vfs.CreateDirectory(p.GetDirectory()); err != nil {
		return err
	}
	return vfs.ReplaceFile(p.getUsersRevisionPath(), strconv.AppendUint(nil, revision, 10), 0o600)
}
