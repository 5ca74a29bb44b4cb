package migrate

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// keyLog refers to the append-only file in which an incomplete import lists the keys of its KeySet, and those that it has
// submitted. Each entry is the four little-endian integers of a keyEntry.
type keyLog struct {
	// Name is that of a file in the state directory.
	Name string `json:"name"`
	// Size omits what an interrupted run has appended without saving its state.
	Size int64 `json:"size"`
}

const keyLogSuffix, keyLogEntrySize = ".keys", 16

// The lowest values of keyEntry.expirySeconds mark the entries that record a write.
const (
	markerSubmitted = iota
	markerAcknowledged
	minLoggedExpirySeconds
)

func (l *keyLog) getPath(directory string) string {
	return filepath.Join(directory, filepath.Base(l.Name))
}

func (l *keyLog) readEntries(directory string, visit func(keyEntry)) error {
	if l.Size == 0 {
		return nil
	}
	file, err := os.Open(l.getPath(directory))
	if err != nil {
		return err
	}
	defer file.Close()
	reader, data := bufio.NewReader(file), make([]byte, keyLogEntrySize)
	decodeWord := func(index int) uint32 { return binary.LittleEndian.Uint32(data[4*index:]) }
	for offset := int64(0); offset < l.Size; offset += keyLogEntrySize {
		if _, err := io.ReadFull(reader, data); err != nil {
			return fmt.Errorf("read %s at offset %d of %d: %w", file.Name(), offset, l.Size, err)
		}
		visit(keyEntry{keyDigest{decodeWord(0), decodeWord(1), decodeWord(2)}, decodeWord(3)})
	}
	return nil
}

// appendEntries takes effect with the next SaveState, which also syncs the directory.
func (l *keyLog) appendEntries(directory string, entries iter.Seq[keyEntry]) error {
	file, err := os.OpenFile(l.getPath(directory), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	writer, size := bufio.NewWriter(io.NewOffsetWriter(file, l.Size)), l.Size
	var data []byte
	for entry := range entries {
		data = data[:0]
		for _, word := range [...]uint32{entry.digest[0], entry.digest[1], entry.digest[2], entry.expirySeconds} {
			data = binary.LittleEndian.AppendUint32(data, word)
		}
		_, _ = writer.Write(data) // Flush returns the error.
		size += keyLogEntrySize
	}
	if err = errors.Join(writer.Flush(), file.Truncate(size), file.Sync(), file.Close()); err == nil {
		l.Size = size
	}
	return err
}

// loadKeyLogs applies the logs of all earlier runs to r.keys. It fails if the source lacks one of their keys that cannot have expired.
func (r *importRun) loadKeyLogs() error {
	var lostEntries []keyEntry
	for _, path := range r.result.StatePaths {
		var state importState
		if err := LoadState(path, &state); err != nil {
			return err
		}
		isOwnLog := state.KeyLog == r.state.KeyLog
		if isUnrelated, err := r.isUnrelatedState(&state); err != nil {
			return err
		} else if isUnrelated {
			continue
		}
		now := time.Now()
		err := state.KeyLog.readEntries(r.StateDirectory, func(entry keyEntry) {
			switch index, found := r.keys.findIndex(entry.digest); {
			case !found && entry.isRequiredAt(now):
				lostEntries = append(lostEntries, entry)
			case !found || !isOwnLog:
			case entry.expirySeconds == markerSubmitted:
				r.keys.flags[index] |= flagSubmittedEarlier
			case entry.expirySeconds == markerAcknowledged:
				r.keys.flags[index] |= flagAcknowledged
			case r.keys.entries[index].expirySeconds-1 <= entry.expirySeconds: // Two reads of a TTL can round differently.
				r.keys.flags[index] |= flagLogged
			}
		})
		if err != nil {
			return fmt.Errorf("the key list of state file %s: %w; restore it, or delete %s to start a new import", path, err, r.result.FormatStatePaths())
		}
	}
	lostKeys := KeySet{entries: lostEntries}
	if lostKeys.sortEntries(); len(lostKeys.entries) > 0 {
		return fmt.Errorf("the source lacks %d unexpired keys that it had in an incomplete run of this import; restore its keys, or delete %s to start a new import",
			len(lostKeys.entries), r.result.FormatStatePaths())
	}
	return nil
}

// logSourceKeys appends the keys that no earlier run has listed.
func (r *importRun) logSourceKeys(sourceIdentity string) error {
	if r.state.KeyLog.Name == "" {
		r.state.KeyLog.Name = strings.TrimSuffix(filepath.Base(r.getStatePath(r.state.Incarnation, sourceIdentity)), stateFileSuffix) + keyLogSuffix
	}
	return r.state.KeyLog.appendEntries(r.StateDirectory, func(yield func(keyEntry) bool) {
		for index, entry := range r.keys.entries {
			if r.keys.flags[index]&flagLogged == 0 && !yield(entry) {
				return
			}
		}
	})
}

// selectUnsubmittedRecords returns the records that may be submitted, and marks them. SCAN repeats keys if the source's table shrinks.
func (r *importRun) selectUnsubmittedRecords(records []Record) []Record {
	if r.keys == nil {
		return records
	}
	excludedFlags := flagSubmitted | flagAcknowledged
	if !r.CreatesUncertain {
		excludedFlags |= flagSubmittedEarlier
	}
	return slices.DeleteFunc(records, func(record Record) bool {
		digest := computeKeyDigest(record.Key)
		isExcluded := r.keys.getFlags(digest)&excludedFlags != 0
		if !isExcluded {
			r.keys.addFlags(digest, flagSubmitted)
		}
		return isExcluded
	})
}

// noteWrites adds an entry with marker for each of records, and applies edit to r.state. The next saveProgress stores both.
// Both methods may be called concurrently.
func (r *importRun) noteWrites(records []Record, marker uint32, edit func(state *importState)) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	for index := 0; index < len(records) && r.keys != nil; index++ {
		r.unsavedEntries = append(r.unsavedEntries, keyEntry{computeKeyDigest(records[index].Key), marker})
	}
	edit(r.state)
}

func (r *importRun) saveProgress() error {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	if len(r.unsavedEntries) > 0 {
		if err := r.state.KeyLog.appendEntries(r.StateDirectory, slices.Values(r.unsavedEntries)); err != nil {
			return err
		}
		r.unsavedEntries = r.unsavedEntries[:0]
	}
	return SaveState(r.result.StatePaths[0], r.state)
}

// removeKeyLogs ends the incomplete runs of this import, so that the source may change afterwards.
func (r *importRun) removeKeyLogs() error {
	for _, path := range r.result.StatePaths {
		var state importState
		if err := LoadState(path, &state); err != nil {
			return err
		}
		log := state.KeyLog
		if log.Name == "" {
			continue
		}
		state.KeyLog, state.PersistentCount = keyLog{}, 0
		if err := SaveState(path, state); err != nil {
			return err
		}
		if err := os.Remove(log.getPath(r.StateDirectory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
