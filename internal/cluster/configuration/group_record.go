package configuration

import (
	"os"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// GroupRecord is the path of a file that names the incarnation of the last document that a machine has stored.
// It outlasts the directory of the CacheFile. Only the supervisor writes it.
type GroupRecord string

// GetGroupRecord returns the record in the directory of the nodes' history files.
func GetGroupRecord(historyDirectory string) GroupRecord {
	return GroupRecord(filepath.Join(historyDirectory, "group"))
}

// HasIncarnation is false if the file is missing or damaged.
func (r GroupRecord) HasIncarnation(incarnation raft.HistoryID) bool {
	data, err := os.ReadFile(string(r))
	return err == nil && string(data) == incarnation.String()
}

// SaveIncarnation durably replaces the file, unless it has incarnation already.
func (r GroupRecord) SaveIncarnation(incarnation raft.HistoryID) error {
	if r.HasIncarnation(incarnation) {
		return nil
	}
	return vfs.ReplaceFile(string(r), []byte(incarnation.String()), 0o600)
}
