package migrate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// endPosition follows every record of every source.
var endPosition = Position{Partition: math.MaxInt32, Offset: math.MaxInt32 << 31}

// recordRange is RecordCount records from Start, and the further ones before the next position.
type recordRange struct {
	Start       Position `json:"start"`
	RecordCount int64    `json:"record_count"`
}

var allRecords = recordRange{RecordCount: math.MaxInt64}

// importState is the content of a state file. A record is entered before it is submitted, and no later run submits it
// again, because a missing key may have been written and deleted. The file therefore outlasts the import.
type importState struct {
	StartTime time.Time `json:"start_time"`
	// Incarnation is that of the first run that knew one.
	Incarnation raft.HistoryID `json:"incarnation,omitzero"`
	// Next follows the records whose writes are acknowledged, or are listed in UncertainRanges.
	Next Position `json:"next"`
	// Submitted follows the records that may have been submitted. It is nil in the files of release 0.4.0.
	Submitted *Position `json:"submitted"`
	// PendingCount is the number of records from Next to Submitted.
	PendingCount int64 `json:"pending_count,omitzero"`
	// UncertainRanges are the records that an earlier run may or may not have written.
	UncertainRanges []recordRange `json:"uncertain_ranges,omitzero"`
	// Locations holds a digest of the cluster's ID and each Inventory.Location.
	Locations []string `json:"locations,omitzero"`
	// PersistentCount is the number of Inventory.Keys without a TTL, until a complete comparison.
	PersistentCount int64 `json:"persistent_count,omitzero"`
	// KeyLog is zero without Inventory.Keys, and after a complete comparison that leaves no uncertain key.
	KeyLog keyLog `json:"key_log,omitzero"`
}

// skipPendingRecords moves the records that an interrupted run may have submitted to UncertainRanges.
func (s *importState) skipPendingRecords() {
	if s.Submitted == nil {
		s.Submitted, s.PendingCount = new(endPosition), allRecords.RecordCount
	}
	if s.PendingCount > 0 {
		s.UncertainRanges = append(s.UncertainRanges, recordRange{Start: s.Next, RecordCount: s.PendingCount})
	}
	s.Next, s.PendingCount = *s.Submitted, 0
}

// discardPositions makes every record uncertain.
func (s *importState) discardPositions() {
	s.Next, s.Submitted, s.PendingCount, s.UncertainRanges = endPosition, new(endPosition), 0, []recordRange{allRecords}
}

const stateFilePrefix, stateFileSuffix = "leasekv-import-", ".json"

func computeDigest(clusterName, sourceName string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", clusterName, sourceName))
	return hex.EncodeToString(digest[:8])
}

// getStatePath must not change, because a state file is found by its name.
func (o *Options) getStatePath(incarnation raft.HistoryID, sourceIdentity string) string {
	return filepath.Join(o.StateDirectory, stateFilePrefix+computeDigest(fmt.Sprint(o.ClusterID, " ", incarnation), sourceIdentity)+stateFileSuffix)
}

// lockState excludes a concurrent run of the same import, which would submit the same records.
func lockState(statePath string) (*os.File, error) {
	lock, err := os.OpenFile(strings.TrimSuffix(statePath, stateFileSuffix)+".lock", os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--state-dir must be a writable directory: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another run of this import may be using: %w", lock.Name(), err), lock.Close())
	}
	return lock, nil
}

// isUnrelatedState reports whether state is of another incarnation, from which the cluster has no data because init has created it.
func (r *importRun) isUnrelatedState(state *importState) (bool, error) {
	if state == nil || state.Incarnation == 0 || r.Incarnation == 0 || state.Incarnation == r.Incarnation {
		return false, nil
	}
	isRestored, err := r.IsClusterRestored()
	if err != nil {
		return false, fmt.Errorf("an earlier run imported into incarnation %v, and it is unknown whether %v was restored from that: %w", state.Incarnation, r.Incarnation, err)
	}
	return !isRestored, nil
}

// loadImportState sets r.state, and appends the files that earlier runs have written under other names to r.result.StatePaths.
func (r *importRun) loadImportState(ctx context.Context, inventory Inventory) error {
	// Earlier versions included the incarnation in the name, which adopt and restore change.
	var paths []string
	for _, identity := range append([]string{inventory.Identity}, inventory.LegacyIdentities...) {
		paths = append(paths, r.getStatePath(0, identity), r.getStatePath(r.Incarnation, identity))
	}
	for _, path := range paths {
		var state *importState
		if err := LoadState(path, &state); err != nil {
			return err
		}
		if isUnrelated, err := r.isUnrelatedState(state); err != nil {
			return err
		} else if isUnrelated {
			if path == paths[0] && !r.IsDryRun { // This run replaces the file, but its incarnation may still be in use.
				if err := SaveState(r.getStatePath(state.Incarnation, inventory.Identity), state); err != nil {
					return fmt.Errorf("--state-dir must be a writable directory: %w", err)
				}
			}
			continue
		}
		if state != nil && !slices.Contains(r.result.StatePaths, path) {
			r.result.StatePaths = append(r.result.StatePaths, path)
		}
		r.state = cmp.Or(r.state, state)
	}
	hasOwnState, expectedCount := r.state != nil, int64(0)
	if hasOwnState {
		expectedCount = r.state.PersistentCount
	}
	location := computeDigest(r.ClusterID, inventory.Location)
	if inventory.Location != "" {
		earlierCount, err := r.loadLocationStates(location)
		if err != nil {
			return err
		}
		if !hasOwnState {
			expectedCount = earlierCount
		}
	}
	if inventory.PersistentCount < expectedCount {
		return fmt.Errorf("the source has %d keys without a TTL, but had %d in an incomplete run of this import; restore its keys, or delete %s to start a new import",
			inventory.PersistentCount, expectedCount, r.result.FormatStatePaths())
	}
	if r.state == nil {
		if err := r.loadUnidentifiedStates(ctx, inventory); err != nil {
			return err
		}
	}
	r.state = cmp.Or(r.state, &importState{StartTime: time.Now(), Submitted: new(Position{})})
	if inventory.Location != "" && !slices.Contains(r.state.Locations, location) {
		r.state.Locations = append(r.state.Locations, location)
	}
	r.state.Incarnation = cmp.Or(r.state.Incarnation, r.Incarnation)
	r.state.skipPendingRecords()
	if r.keys = inventory.Keys; r.keys == nil {
		return nil
	}
	r.keys.sortEntries()
	r.state.PersistentCount = r.keys.countPersistentKeys()
	return r.loadKeyLogs()
}

// listOtherStatePaths returns the state files that r.result.StatePaths lacks.
func (r *importRun) listOtherStatePaths() (paths []string, err error) {
	entries, err := os.ReadDir(r.StateDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--state-dir must be a readable directory: %w", err)
	}
	for _, entry := range entries {
		path := filepath.Join(r.StateDirectory, entry.Name())
		if strings.HasPrefix(entry.Name(), stateFilePrefix) && strings.HasSuffix(path, stateFileSuffix) && !slices.Contains(r.result.StatePaths, path) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// loadLocationStates finds the runs that have read other processes at location, whose positions have no meaning in the present ones.
// It returns their highest PersistentCount.
func (r *importRun) loadLocationStates(location string) (persistentCount int64, err error) {
	paths, err := r.listOtherStatePaths()
	if err != nil {
		return 0, err
	}
	for _, path := range paths {
		var state importState
		if err := LoadState(path, &state); err != nil {
			return 0, err
		}
		if !slices.Contains(state.Locations, location) {
			continue
		}
		if isUnrelated, err := r.isUnrelatedState(&state); err != nil {
			return 0, err
		} else if isUnrelated {
			continue
		}
		r.result.StatePaths, persistentCount = append(r.result.StatePaths, path), max(persistentCount, state.PersistentCount)
		hasSubmitted := state.Submitted == nil || *state.Submitted != Position{}
		if state.discardPositions(); hasSubmitted {
			successor := state
			successor.KeyLog = keyLog{}
			r.state = cmp.Or(r.state, &successor)
		}
		// A failover can return to those processes, after this run has written more.
		if !r.IsDryRun {
			if err := SaveState(path, state); err != nil {
				return 0, err
			}
		}
	}
	return persistentCount, nil
}

// updateState applies edit to r.state, and saves it. It may be called concurrently.
func (r *importRun) updateState(edit func(state *importState)) error {
	r.noteWrites(nil, markerSubmitted, edit)
	return r.saveProgress()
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
