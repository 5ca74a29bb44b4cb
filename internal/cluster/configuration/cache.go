package configuration

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// CacheVariable names the CacheFile of a supervisor's children. It is an environment variable because
// the executable may have been replaced by an earlier release, which would reject a flag.
const CacheVariable = "LEASEKV_CONFIGURATION_FILE"

// CacheFile is the path of the newest document that a machine has seen. Only its supervisor writes it.
type CacheFile string

// GetInheritedCache returns the CacheFile of this process's supervisor, or "".
func GetInheritedCache() CacheFile { return CacheFile(os.Getenv(CacheVariable)) }

// GetNodeDirectory returns the data directory of a node of document's group, which is beside the file.
func (f CacheFile) GetNodeDirectory(document *Document, id raft.NodeID) string {
	return filepath.Join(filepath.Dir(string(f)), fmt.Sprintf("%v-node-%d", document.GetGroupID(), id))
}

// ListNodeDirectories returns the results of GetNodeDirectory that exist, of any group. It does not read the file, which may be damaged.
func (f CacheFile) ListNodeDirectories() (paths []string, err error) {
	directory := filepath.Dir(string(f))
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if nodeDirectoryPattern.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

var nodeDirectoryPattern = regexp.MustCompile(`^[0-9a-f]+-node-\d+$`)

// LoadDocument returns nil if there is no file.
func (f CacheFile) LoadDocument() (*Document, error) {
	data, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	document, err := DecodeDocument(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f, err)
	}
	return document, nil
}

// SaveDocument durably replaces the file.
func (f CacheFile) SaveDocument(document *Document) error {
	return f.replaceFile(string(f), EncodeDocument(document))
}

// GetUnconfirmedMark returns the path of a file that exists while the machine's users.toml may be older than the cluster's users.
// It has no effect on a process that has a document.
func (f CacheFile) GetUnconfirmedMark() string { return string(f) + ".unconfirmed" }

// CreateUnconfirmedMark durably creates GetUnconfirmedMark.
func (f CacheFile) CreateUnconfirmedMark() error { return f.replaceFile(f.GetUnconfirmedMark(), nil) }

// HasUnconfirmedMark is also true if that is unknown.
func (f CacheFile) HasUnconfirmedMark() bool {
	_, err := os.Stat(f.GetUnconfirmedMark())
	return f != "" && !errors.Is(err, fs.ErrNotExist)
}

// EnforceUnconfirmedMark leaves the users of store unconfirmed while the mark exists, until it gets those of a document.
// A call of store.ReloadFiles must follow.
func (f CacheFile) EnforceUnconfirmedMark(ctx context.Context, store *security.Store) {
	if !f.HasUnconfirmedMark() {
		return
	}
	store.ConfirmUsersUntil(time.Time{})
	go func() {
		for clock.SleepUntilDone(ctx, UsersPollInterval) {
			if !f.HasUnconfirmedMark() {
				store.ConfirmUsers()
				return
			}
		}
	}()
}

func (f CacheFile) replaceFile(path string, data []byte) error {
	directory := filepath.Dir(string(f))
	if err := os.Mkdir(directory, 0o700); err == nil {
		if err := vfs.SyncDirectory(filepath.Dir(directory)); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(path, data, 0o600)
}

// Exists is false before the supervisor has stored a document.
func (f CacheFile) Exists() bool {
	_, err := os.Stat(string(f))
	return err == nil
}

// ShareUsers gives store the users of the file now, and those of each later version until ctx is done. The first version confirms them.
// Call it before store.WatchFiles.
func (f CacheFile) ShareUsers(ctx context.Context, store *security.Store, logger *slog.Logger) {
	var loaded fs.FileInfo
	loadUsers := func() {
		info, err := os.Stat(string(f))
		if err != nil || loaded != nil && os.SameFile(info, loaded) && info.ModTime().Equal(loaded.ModTime()) {
			return
		}
		if document, _ := f.LoadDocument(); document != nil { // The supervisor reports a damaged file.
			if store.SetSharedUsers(document.Users); loaded == nil {
				store.ConfirmUsers()
			}
			loaded = info
		}
	}
	loadUsers()
	store.ReloadFiles(logger)
	go func() {
		for clock.SleepUntilDone(ctx, UsersPollInterval) {
			loadUsers()
		}
	}()
}

// UsersPollInterval is the period at which ShareUsers checks the file.
const UsersPollInterval = 100 * time.Millisecond
