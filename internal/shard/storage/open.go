package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const maxClusterIDSize = 1024

// Causes of recovery, besides damage and errCopied.
var (
	errEmpty  = errors.New("the data directory was empty")
	errForced = errors.New("recovery was requested with --recover")
	errMarked = errors.New("the data directory was marked as restored")
)

// Open locks the directory, checks its identity and stamps, and finds the newest hard state. It
// reads only the end of the log.
//
// ErrLocked, ErrForeignDirectory, ErrUnknownVersion and ErrNothingToRecover leave the directory unmodified. A directory
// that is empty, damaged or copied is no error: it durably sets HardState.IsRecovering.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, bootRecord: make(bootRecord, bootRecordSize)}
	if err := s.options.applyDefaults(); err != nil {
		return nil, s.wrapError(err)
	}
	s.idFiles.store = s
	s.grants.applyOptions(&s.options)
	directory, err := options.FS.LockDirectory(options.Directory)
	if err != nil {
		return nil, s.wrapError(err)
	}
	s.directory = directory
	if err := s.inspectDirectory(); err != nil {
		return nil, s.wrapError(errors.Join(err, directory.Close()))
	}
	return s, nil
}

func (o *Options) applyDefaults() error {
	o.SegmentSize = cmp.Or(o.SegmentSize, DefaultSegmentSize)
	if o.SegmentSize%vfs.BlockSize != 0 || o.SegmentSize <= firstBatchOffset {
		return fmt.Errorf("SegmentSize %d must be a multiple of %d greater than %d", o.SegmentSize, vfs.BlockSize, firstBatchOffset)
	}
	if len(o.Identity.ClusterID) > maxClusterIDSize {
		return fmt.Errorf("cluster ID of %d bytes exceeds the limit of %d", len(o.Identity.ClusterID), maxClusterIDSize)
	}
	if o.Random == nil {
		o.Random = rand.Reader
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return nil
}

func (s *Store) inspectDirectory() error {
	cause, err := s.inspectMetadata()
	if err != nil {
		return err
	}
	// The previous process may have been killed between a rename and the sync of the directory.
	if err := s.directory.Sync(); err != nil {
		return err
	}
	m := s.manifest.Load()
	search, err := s.findNewestBatch(m)
	if err != nil {
		return err
	}
	newest, damage := search.batch, search.damage
	if err := s.checkFeatureVersion(newest.state.FeatureVersion); err != nil {
		return err
	}
	if cause == nil && m.repairCause == "" && damage != nil {
		cause = damage
	}
	if cause == nil && m.repairCause == "" {
		cause = cmp.Or(s.bootRecord.checkNewestBatch(search.batchNumber), s.bootRecord.checkPath(s.options.Directory), m.checkSeal(search.batchNumber))
	}
	s.isRollbackSuspected = search.batchNumber != 0 && search.batchNumber <= m.suspectedBatch
	s.isLogEndUnproved = m.isLogEndUnproved && (s.isRollbackSuspected || newest.state.IsRollbackSuspected)
	isEmpty := errors.Is(cause, errEmpty) || newest.recoveryCause == errEmpty.Error() && newest.state.Term == 0
	request, err := s.findRecoveryRequest(m, isEmpty)
	if err != nil {
		return err
	}
	// A file copy stays recognizable, and its original may return to this path.
	if cause == nil && request != nil {
		cause = request
		s.bootRecord.markPathRestored(s.options.Directory)
	}
	if cause == nil && m.repairCause == "" && s.options.CheckDirectory != nil {
		cause = s.options.CheckDirectory(m.directoryID, newest.state)
	}
	if cause == nil && m.repairCause == "" {
		cause = s.checkRecordedBatch(m.directoryID, search.batchNumber)
	}
	s.bootRecord.raiseSyncedBatch(search.batchNumber)
	if cause != nil {
		isRolledBack := s.bootRecord.checkNewestBatch(search.batchNumber) != nil
		if err := s.requireRepair(cause); err != nil {
			if isRolledBack {
				// The next start then recovers, even after a reboot has erased the boot record. This needs no free space.
				err = errors.Join(err, s.removeDurably(stampName))
			}
			return err
		}
	}
	if errors.Is(request, errMarked) {
		if err := s.removeDurably(restoreMarkerName); err != nil {
			return err
		}
	}
	repairCause := s.manifest.Load().repairCause
	s.openState, s.namedGrantAtOpen = newest.state, newest.grant.id != 0
	s.storedSize = s.measureStoredSize(m, newest.snapshot.Index)
	s.openState.IsRecovering = newest.state.IsRecovering || repairCause != ""
	s.setRecoveryCause(cmp.Or(repairCause, newest.recoveryCause))
	return s.lockBootRecord()
}

func (s *Store) removeDurably(name string) error {
	if err := s.directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.directory.Sync()
}

// inspectMetadata sets s.manifest, and returns a cause if it finds a new reason for recovery.
func (s *Store) inspectMetadata() (cause, err error) {
	m, attributes, err := s.readManifest()
	if isDamage(err) {
		return s.reconstructManifest(err)
	}
	if err != nil {
		return nil, err
	}
	s.manifest.Store(m)
	s.openBootRecord(m.directoryID)
	label := s.readLabel(m.directoryID)
	s.bootRecord.raiseSyncedBatch(label.batchNumber)
	s.storedLabel.announcedTime = label.announcedTime
	// An inode number alone does not identify a manifest, because file systems reuse it.
	s.hasRunInThisBoot = s.bootRecord.hasManifestStamp(m.ownStamp)
	s.isLogEndKnown = m.ownStamp.birthTime != 0 && (m.isSealed || s.hasRunInThisBoot)
	err = checkInodeStamp(manifestName, m.ownStamp, attributes)
	if err == nil && m.repairCause == "" {
		err = s.checkStamps(m)
	}
	if isDamage(err) || errors.Is(err, errCopied) {
		return err, nil
	}
	return nil, err
}

// reconstructManifest builds a manifest from the headers of the other files, which also prove
// whose directory this is.
func (s *Store) reconstructManifest(manifestErr error) (cause, err error) {
	names, err := s.directory.List()
	if err != nil {
		return nil, err
	}
	m := &manifest{}
	s.manifest.Store(m)
	cause = errEmpty
	isIdentified := false
	var unrelatedNames []string
	for _, name := range names {
		if name == manifestName || name == stampName || isDataName(name) {
			cause = manifestErr
			err := s.inspectHeader(name, m)
			if err != nil && !isDamage(err) {
				return nil, err
			}
			isIdentified = isIdentified || err == nil
		} else if !isAllowedInEmptyDirectory(name) && !IsVolumeEntry(name, func() bool { return s.directory.IsEmptyFile(name) }) {
			unrelatedNames = append(unrelatedNames, name)
		}
	}
	if !isIdentified && len(unrelatedNames) > 0 {
		return nil, fmt.Errorf("%w: it holds the unrelated file %q and no leasekv data", ErrForeignDirectory, unrelatedNames[0])
	}
	return cause, nil
}

// inspectHeader verifies the header of a file, and lists the file in m if it is a segment.
func (s *Store) inspectHeader(name string, m *manifest) error {
	if sequence, isSegment := parseNumberedName(name, segmentPrefix); isSegment {
		record, err := s.readSegmentHeader(sequence)
		if err == nil {
			m.segments = append(m.segments, record)
		}
		return err
	}
	if isDataName(name) {
		reader, err := s.openSnapshotFile(name)
		if err != nil {
			return err
		}
		return reader.Close()
	}
	_, err := s.readHeaderStream(name, stampMagic, math.MaxInt64, func(*wire.Reader) {})
	return err
}

// requireRepair durably records that the node is recovering and that LoadContents must rebuild the log.
func (s *Store) requireRepair(cause error) error {
	var id DirectoryID
	if _, err := io.ReadFull(s.options.Random, id[:]); err != nil {
		return err
	}
	if !errors.Is(cause, errEmpty) {
		s.options.Logger.Warn("the node must recover from its peers", "cause", cause)
	}
	s.setRecoveryCause(cause.Error())
	s.openBootRecord(id)
	return s.updateManifest(func(m *manifest) {
		m.repairCause, m.isRestoredCopy, m.directoryID, m.initRecord = cause.Error(), errors.Is(cause, errCopied), id, nil
		m.recoveryID = s.options.RecoveryID
	})
}

// findNewestBatch returns the last complete batch, or the state in m if that is newer, and the
// first damage that it encountered.
func (s *Store) findNewestBatch(m *manifest) (search tailSearch, err error) {
	for _, record := range slices.Backward(m.segments) {
		err := search.searchSegment(s.directory, record)
		if isDamage(err) {
			search.damage = cmp.Or(search.damage, err)
		} else if err != nil {
			return search, err
		}
		if search.batchNumber != 0 {
			break
		}
	}
	if search.batchNumber < m.syncedBatch {
		search.batch, search.damage = batch{state: m.state}, cmp.Or(search.damage, describeMissingBatch(m.syncedBatch))
	}
	return search, nil
}

func describeMissingBatch(batchNumber uint64) error {
	return formatDamage("the log lacks the synced batch %d", batchNumber)
}
