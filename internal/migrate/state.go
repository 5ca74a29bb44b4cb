package migrate

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// importState is the content of a state file. It outlasts the import, so that a repeat recreates no deleted key.
type importState struct {
	StartTime time.Time `json:"start_time"`
	// Next follows the records whose writes are acknowledged.
	Next Position `json:"next"`
}

// getStatePath gives each pair of a source and a cluster its own file.
func getStatePath(directory, clusterID, sourceIdentity string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", clusterID, sourceIdentity))
	return filepath.Join(directory, fmt.Sprintf("leasekv-import-%x.json", digest[:8]))
}

// LoadState decodes the state file at path into state, which it leaves unchanged if there is no file.
func LoadState(path string, state any) error {
	const maxSize = 1 << 20
	data, err := textfile.ReadFile(path, maxSize)
	if err == nil {
		err = json.Unmarshal(data, state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("state file %s: %w; delete it to start from the beginning", path, err)
	}
	return nil
}

// SaveState replaces the state file at path atomically and durably.
func SaveState(path string, state any) error {
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(path, data, 0o600)
}
