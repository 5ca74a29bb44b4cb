package configuration

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// UnknownUsersRevision is the minimum of a restored machine until the cluster has stated its revision. No users reach it.
const UnknownUsersRevision uint64 = math.MaxUint64

// GetUsersRevision returns 0 unless a command has shared the users. d may be nil.
func (d *Document) GetUsersRevision() uint64 {
	if d == nil {
		return 0
	}
	return security.SelectUsers(nil, d.Users).GetRevision()
}

func (f CacheFile) getMinimumUsersPath() string { return string(f) + ".minimum-users-revision" }

// LoadMinimumUsersRevision returns the lowest revision of users that the machine's processes may admit.
// It is 0 without a file, and UnknownUsersRevision if the file is unreadable.
func (f CacheFile) LoadMinimumUsersRevision() uint64 {
	data, err := os.ReadFile(f.getMinimumUsersPath())
	if f == "" || errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	revision, err := strconv.ParseUint(string(data), 10, 64)
	if err != nil {
		return UnknownUsersRevision
	}
	return revision
}

// SaveMinimumUsersRevision durably stores revision, unless that is 0, which removes the file.
func (f CacheFile) SaveMinimumUsersRevision(revision uint64) error {
	if revision == 0 {
		return os.RemoveAll(f.getMinimumUsersPath())
	}
	return f.replaceFile(f.getMinimumUsersPath(), strconv.AppendUint(nil, revision, 10))
}

// EnforceMinimumUsersRevision passes the minimum to store, and again once it is known. A call of store.ReloadFiles must follow.
func (f CacheFile) EnforceMinimumUsersRevision(ctx context.Context, store *security.Store) {
	revision := f.LoadMinimumUsersRevision()
	store.SetMinimumUsersRevision(revision)
	go func() {
		for revision == UnknownUsersRevision && clock.SleepUntilDone(ctx, UsersPollInterval) {
			revision = f.LoadMinimumUsersRevision()
			store.SetMinimumUsersRevision(revision)
		}
	}()
}
