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

const (
	// CacheVariable names the CacheFile of a supervisor's children.
	CacheVariable = "LEASEKV_CONFIGURATION_FILE"
	// ConfirmationVariable is true for a node whose supervisor has confirmed the users of that file since its own start.
	ConfirmationVariable = "LEASEKV_CONFIGURATION_CONFIRMED"
)

// CacheFile is the path of the newest document that a machine has seen. Only its supervisor writes it.
type CacheFile string

// GetInheritedCache returns the CacheFile of this process's supervisor, or "".
func GetInheritedCache() CacheFile { return CacheFile(os.Getenv(CacheVariable)) }

// IsInheritedCacheConfirmed reads ConfirmationVariable.
func IsInheritedCacheConfirmed() bool { return os.Getenv(ConfirmationVariable) == "true" }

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
	directory := filepath.Dir(string(f))
	if err := os.Mkdir(directory, 0o700); err == nil {
		if err := vfs.SyncDirectory(filepath.Dir(directory)); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(string(f), EncodeDocument(document), 0o600)
}

// ShareUsers gives store the users of the file now, and those of each later version until ctx is done. It does not confirm them.
// Call it before store.WatchFiles.
func (f CacheFile) ShareUsers(ctx context.Context, store *security.Store, logger *slog.Logger) {
	const pollInterval = 100 * time.Millisecond
	var loaded fs.FileInfo
	loadUsers := func() {
		info, err := os.Stat(string(f))
		if errors.Is(err, fs.ErrNotExist) { // The machine has taken another incarnation.
			store.SetUsers("")
			loaded = nil
		}
		if err != nil || loaded != nil && os.SameFile(info, loaded) && info.ModTime().Equal(loaded.ModTime()) {
			return
		}
		if document, _ := f.LoadDocument(); document != nil { // The supervisor reports a damaged file.
			store.SetUsers(document.Users)
			loaded = info
		}
	}
	loadUsers()
	store.ReloadFiles(logger)
	go func() {
		for clock.SleepUntilDone(ctx, pollInterval) {
			loadUsers()
		}
	}()
}
