package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// bootRecord describes one DirectoryID in the memory of the running kernel, which no copy or rollback of the
// volume changes. It is zero after a reboot. Each field is one aligned word, so a kill cannot tear it.
// The event loop writes the batch number and the commit, and the holder of manifestMutex the stamps.
type bootRecord []byte

// The offsets of the fields. The log only grows under one DirectoryID, and each batch holds the term and the
// vote, so the batch number covers them. Until a rename is complete, either stamp may be that of the manifest.
const (
	syncedBatchOffset   = 0
	previousStampOffset = 8
	newestStampOffset   = 24
	restoredPathOffset  = 40
	commitIndexOffset   = 48
	commitTermOffset    = 56
	bootRecordSize      = 64
)

func (s *Store) openBootRecord(id DirectoryID) {
	block, err := s.directory.MapVolatileBlock(id.String())
	if err != nil {
		s.options.Logger.Warn("a rollback of the volume cannot be detected at the next start", "error", err)
		block = make([]byte, bootRecordSize)
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	s.bootRecord = block
}

// lockBootRecord keeps two block-level copies of a directory from running on one machine. It follows the
// decision to recover, which gives a copy its own DirectoryID.
func (s *Store) lockBootRecord() error {
	id := s.manifest.Load().directoryID
	err := s.directory.LockVolatileBlock(id.String())
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("a copy with the same directory ID %v is %w: stop that process, or start this copy with --recover", id, err)
	}
	if err != nil {
		s.options.Logger.Warn("a running copy of the data directory cannot be detected", "error", err)
	}
	return nil
}

// raiseSyncedBatch follows the sync of a batch, and precedes every action on it.
func (r bootRecord) raiseSyncedBatch(number uint64) {
	binary.LittleEndian.PutUint64(r[syncedBatchOffset:], max(number, r.getSyncedBatch()))
}

func (r bootRecord) getSyncedBatch() uint64 { return binary.LittleEndian.Uint64(r[syncedBatchOffset:]) }

// GetSyncedBatch returns the number of the last synced batch. It must not be called during LoadContents.
func (s *Store) GetSyncedBatch() uint64 { return s.bootRecord.getSyncedBatch() }

// checkNewestBatch returns a cause of recovery if a batch after number was synced during this boot.
func (r bootRecord) checkNewestBatch(number uint64) error {
	if synced := r.getSyncedBatch(); number < synced {
		return fmt.Errorf("the data directory is a restored copy or was rolled back: it ends at batch %d, and lacks the synced batch %d", number, synced)
	}
	return nil
}

// markPathRestored records that the operator has declared the directory at path outdated. The original of a
// mounted snapshot has the same DirectoryID, but another path.
func (r bootRecord) markPathRestored(path string) {
	binary.LittleEndian.PutUint32(r[restoredPathOffset:], hashPath(path))
}

// checkPath returns a cause of recovery after markPathRestored.
func (r bootRecord) checkPath(path string) error {
	if binary.LittleEndian.Uint32(r[restoredPathOffset:]) == hashPath(path) {
		return errForced
	}
	return nil
}

// hashPath never returns 0.
func hashPath(path string) uint32 { return crc32.Checksum([]byte(path), checksumTable) | 1 }

// setManifestStamps precedes the rename that replaces the manifest. It does not add a manifest of an earlier boot,
// because the next start would then skip the checks that the new manifest was to record.
func (r bootRecord) setManifestStamps(previous, newest inodeStamp) {
	if r.hasManifestStamp(previous) {
		r.setStamp(previousStampOffset, previous)
	}
	r.setStamp(newestStampOffset, newest)
}

// hasManifestStamp reports whether stamp is that of the last manifest of this boot. Every start replaces the
// manifest before it writes a batch, so no other boot or machine has then written one since.
func (r bootRecord) hasManifestStamp(stamp inodeStamp) bool {
	return stamp == r.getStamp(previousStampOffset) || stamp == r.getStamp(newestStampOffset)
}

func (r bootRecord) setStamp(offset int, stamp inodeStamp) {
	binary.LittleEndian.PutUint64(r[offset:], stamp.inode)
	binary.LittleEndian.PutUint64(r[offset+8:], uint64(stamp.birthTime))
}

func (r bootRecord) getStamp(offset int) inodeStamp {
	return inodeStamp{binary.LittleEndian.Uint64(r[offset:]), int64(binary.LittleEndian.Uint64(r[offset+8:]))}
}
