package storage

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// manifest is the node's metadata. A segment is listed before its first batch is written, and
// unlisted before it is deleted or recycled, so a missing segment is always damage.
type manifest struct {
	// ownStamp is that of the manifest file itself.
	ownStamp inodeStamp
	// creationTime is an attribute of that file, and is not encoded.
	creationTime int64
	directoryID  DirectoryID
	initRecord   []DirectoryID
	// repairCause is not empty from the detection of a problem until LoadContents has rebuilt the log.
	repairCause string
	// isRestoredCopy is true if the last repairCause was errCopied.
	isRestoredCopy bool
	// invalidIndex, unless 0, is the first index that this repair drops (invalidate.go).
	invalidIndex raft.Index
	// setsAsideUnlisted is true from a repair until the files that it replaced are set aside.
	setsAsideUnlisted bool
	// stampChangeTime is the change time of the stamp file.
	stampChangeTime int64
	// firstBatch numbers the first batch in segments. 0 means unknown.
	firstBatch uint64
	// syncedBatch numbers a batch that is known to be synced, and state is its hard state.
	syncedBatch uint64
	state       raft.HardState
	segments    []segmentRecord
	// isSealed is true from a clean stop until the next load: see seal.go.
	isSealed bool
	// recoveryID is the Options.RecoveryID of the last start.
	recoveryID string
	// suspectedBatch numbers the newest batch when a rollback was suspected. The next one records that in the hard state.
	suspectedBatch uint64
	// isLogEndUnproved is true if Options.IsLogEndKept was the only cause of the last suspicion.
	isLogEndUnproved bool
	pendingRenames   []pendingRename
	// sealedCommit is the commit of the boot record at the last seal.
	sealedCommit raft.Position
	// uncertainEnd is the last entry at the last start that may have lost the knowledge of a commit (stored_commit.go).
	uncertainEnd raft.Position
	// retained precedes segments (retention.go).
	retained []retainedSegment
}

// segmentRecord describes one log segment.
type segmentRecord struct {
	sequence uint64
	// id is random. It distinguishes the sectors of this segment from older ones in the same file.
	id    uint64
	size  int64
	stamp inodeStamp
}

func (r segmentRecord) getName() string { return formatSegmentName(r.sequence) }

func (m *manifest) getLastSequence() uint64 {
	if len(m.segments) == 0 {
		return 0
	}
	return m.segments[len(m.segments)-1].sequence
}

func (m *manifest) listsSegment(name string) bool {
	sequence, isSegment := parseNumberedName(name, segmentPrefix)
	return isSegment && slices.ContainsFunc(m.segments, func(record segmentRecord) bool { return record.sequence == sequence })
}

// taggedManifestFields end a manifest from version 5 on. A build skips those that it does not know, so a
// field that it must not ignore needs a new formatVersion.
var taggedManifestFields = wire.TaggedFields[manifest]{
	wire.NewUintField(6, math.MaxInt64, func(m *manifest) *raft.Index { return &m.sealedCommit.Index }),
	wire.NewUintField(7, math.MaxInt64, func(m *manifest) *raft.Term { return &m.sealedCommit.Term }),
	wire.NewUintField(8, math.MaxInt64, func(m *manifest) *raft.Index { return &m.uncertainEnd.Index }),
	wire.NewUintField(9, math.MaxInt64, func(m *manifest) *raft.Term { return &m.uncertainEnd.Term }),
	wire.NewBoolField(10, func(m *manifest) *bool { return &m.isLogEndUnproved }),
	wire.NewRepeatedField(11, func(m *manifest) *[]retainedSegment { return &m.retained }, retainedSegmentFields),
}

func (m *manifest) appendFields(buffer []byte) []byte {
	buffer = appendInodeStamp(buffer, m.ownStamp)
	buffer = wire.AppendUint(append(buffer, m.directoryID[:]...), len(m.initRecord))
	for _, id := range m.initRecord {
		buffer = append(buffer, id[:]...)
	}
	buffer = wire.AppendBool(wire.AppendBytes(buffer, m.repairCause), m.setsAsideUnlisted)
	buffer = wire.AppendUint(buffer, m.stampChangeTime)
	buffer = wire.AppendUint(wire.AppendUint(buffer, m.firstBatch), m.syncedBatch)
	buffer = wire.AppendUint(raft.AppendHardState(buffer, m.state), len(m.segments))
	for _, record := range m.segments {
		buffer = wire.AppendUint(wire.AppendUint(buffer, record.sequence), record.id)
		buffer = appendInodeStamp(wire.AppendUint(buffer, record.size), record.stamp)
	}
	buffer = wire.AppendUint(wire.AppendUint(buffer, m.invalidIndex), m.suspectedBatch)
	buffer = wire.AppendBool(buffer, m.isRestoredCopy)
	// The field after isSealed is unused.
	buffer = wire.AppendUint(wire.AppendBool(wire.AppendBool(buffer, m.isSealed), false), len(m.pendingRenames))
	for _, rename := range m.pendingRenames {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, rename.oldName), rename.newName)
	}
	return taggedManifestFields.AppendFields(wire.AppendBytes(buffer, m.recoveryID), m)
}

// readFields reports whether the manifest has the fields of version 4.
func (m *manifest) readFields(fields *wire.Reader) (hasRecoveryID bool) {
	m.ownStamp, m.directoryID = readInodeStamp(fields), readDirectoryID(fields)
	for range fields.ReadBounded(raft.MaxMemberCount) {
		m.initRecord = append(m.initRecord, readDirectoryID(fields))
	}
	m.repairCause, m.setsAsideUnlisted = string(fields.ReadBytes()), fields.ReadBool()
	m.stampChangeTime = int64(fields.ReadUint())
	m.firstBatch, m.syncedBatch = fields.ReadUint(), fields.ReadUint()
	m.state = raft.ReadHardState(fields)
	const minSegmentRecordSize = 5
	for range fields.ReadCount(minSegmentRecordSize) {
		m.segments = append(m.segments, segmentRecord{
			sequence: fields.ReadBounded(math.MaxInt64),
			id:       fields.ReadUint(),
			size:     int64(fields.ReadBounded(math.MaxInt64)),
			stamp:    readInodeStamp(fields),
		})
	}
	// A manifest of version 1 or 2 ends here.
	if fields.Len() > 0 {
		m.invalidIndex, m.suspectedBatch = raft.Index(fields.ReadUint()), fields.ReadUint()
		m.isRestoredCopy, m.isSealed, _ = fields.ReadBool(), fields.ReadBool(), fields.ReadBool()
	}
	// A manifest of version 3 ends here.
	if hasRecoveryID = fields.Len() > 0; hasRecoveryID {
		const minRenameSize = 2
		for range fields.ReadCount(minRenameSize) {
			m.pendingRenames = append(m.pendingRenames, pendingRename{string(fields.ReadBytes()), string(fields.ReadBytes())})
		}
		m.recoveryID = string(fields.ReadBytes())
	}
	taggedManifestFields.ReadFields(fields, m)
	return hasRecoveryID
}

func readDirectoryID(fields *wire.Reader) (id DirectoryID) {
	copy(id[:], fields.ReadFixed(len(id)))
	return id
}

func (s *Store) readManifest() (*manifest, vfs.Attributes, error) {
	reader, err := openRecordReader(s.directory, manifestName, math.MaxInt64)
	if err != nil {
		return nil, vfs.Attributes{}, err
	}
	defer reader.file.Close()
	m, hasRecoveryID := &manifest{creationTime: getCreationTime(reader.attributes)}, false
	err = reader.decodeHeaderStream(manifestMagic, s.options.Identity, func(fields *wire.Reader) { hasRecoveryID = m.readFields(fields) })
	// An unreleased build wrote version 4 with the manifest of version 3, and with batches that would look damaged.
	if err == nil && reader.version == 4 && !hasRecoveryID {
		err = errUnreleasedFormat
	}
	return m, reader.attributes, err
}

// updateManifest applies modify to a copy of the manifest and replaces the file atomically.
func (s *Store) updateManifest(modify func(*manifest)) error {
	return s.replaceManifest(modify, vfs.File.Sync)
}

// replaceManifest is updateManifest with syncFile in place of the sync of the temporary file. A
// start never reads that file, so what it lists has to be durable only when syncFile returns.
func (s *Store) replaceManifest(modify func(*manifest), syncFile func(temporary vfs.File) error) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	updated := *s.manifest.Load()
	updated.segments, updated.pendingRenames = slices.Clone(updated.segments), slices.Clone(updated.pendingRenames)
	modify(&updated)

	const temporaryName = temporaryPrefix + manifestName
	file, err := s.directory.Create(temporaryName)
	if err != nil {
		return err
	}
	attributes, err := file.Stat()
	if err == nil {
		updated.ownStamp, updated.creationTime = getInodeStamp(attributes), getCreationTime(attributes)
		err = s.endStep(writeHeaderStream(file, updated.appendFields(appendFileHeader(nil, manifestMagic, s.options.Identity))))
	}
	if err == nil {
		err = s.endStep(syncFile(file))
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	s.bootRecord.setManifestStamps(s.manifest.Load().ownStamp, updated.ownStamp)
	if err := s.publishManifest(temporaryName); err != nil {
		return err
	}
	s.manifest.Store(&updated)
	return nil
}

// publishManifest renames temporaryName over the manifest. If a hard link keeps the previous one alive, it
// erases that file, whose inode stamp would otherwise stay valid in a copy of the directory.
func (s *Store) publishManifest(temporaryName string) error {
	previous, err := s.directory.Open(manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return s.renameDurably(temporaryName, manifestName)
	} else if err != nil {
		return err
	}
	defer previous.Close()
	if err := s.renameDurably(temporaryName, manifestName); err != nil {
		return err
	}
	if linkCount, err := previous.CountLinks(); err != nil || linkCount == 0 {
		return err
	}
	return previous.WriteDurably(zeroBlocks[:vfs.BlockSize], 0)
}

func (s *Store) renameDurably(oldName, newName string) error {
	if err := s.directory.Rename(oldName, newName); err != nil {
		return err
	}
	return s.directory.Sync()
}
