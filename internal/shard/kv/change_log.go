package kv

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// ChangeLogCapacity is the number of changes to other keys that a revision outlasts.
	ChangeLogCapacity = 1 << 16
	fingerprintSize   = 4
)

// recordChangeLog is followed by the encoding of a changeLog. It holds no user data, so DecodeSnapshotChunk skips it.
const recordChangeLog RecordKind = 15

// changeLog is a ring buffer of the fingerprints of the keys that were changed last. It is part of the replicated
// state, so that all replicas decide a WATCH alike without a revision in each key (journal/transactions.md).
// The zero value records nothing.
type changeLog struct {
	// start is the first entry that the log covers, and lastIndex the last. All of them have one term.
	start     raft.Position
	lastIndex raft.Index
	// changeCount is the number of changes since start.
	changeCount  uint64
	fingerprints []byte
}

func computeFingerprint(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

// TrackChanges must precede the commands of each entry. version is the feature version at that entry. A new term or a gap
// in the indexes invalidates all revisions, because the state may come from a backup, or from a log that has lost its end.
// A new epoch also disables the slots of a slot table, unless that is initial.
func (s *State) TrackChanges(entry raft.Position, version raft.FeatureVersion) {
	if s.slots != nil && s.slots.Epoch != entry.Term.GetEpoch() {
		s.enterSlotEpoch(entry.Term.GetEpoch())
	}
	s.version = version
	s.enableExtendedRecords()
	s.enablePinning()
	switch log := &s.changes; {
	case version < raft.FeatureVersionTransactions:
		*log = changeLog{}
	case entry.Term == log.start.Term && entry.Index == log.lastIndex+1:
		log.lastIndex = entry.Index
	default:
		*log = changeLog{start: entry, lastIndex: entry.Index, fingerprints: log.fingerprints[:0]}
	}
}

// GetFeatureVersion returns the last version that TrackChanges was given.
func (s *State) GetFeatureVersion() raft.FeatureVersion { return s.version }

// IsTrackingChanges reports whether AppendRevision returns revisions that can be valid.
func (s *State) IsTrackingChanges() bool { return s.changes.isActive() }

func (l *changeLog) isActive() bool { return l.lastIndex != 0 }

func (l *changeLog) recordChange(key []byte) {
	if !l.isActive() {
		return
	}
	if fingerprint := computeFingerprint(key); l.changeCount < ChangeLogCapacity {
		l.fingerprints = binary.LittleEndian.AppendUint32(l.fingerprints, fingerprint)
	} else {
		binary.LittleEndian.PutUint32(l.locateChange(l.changeCount), fingerprint)
	}
	l.changeCount++
}

func (l *changeLog) locateChange(number uint64) []byte {
	return l.fingerprints[number%ChangeLogCapacity*fingerprintSize:]
}

// mayHaveChanged reports whether a key may have been changed. firstNumbers maps the fingerprint of each key to the
// number of the first change that counts for it.
func (l *changeLog) mayHaveChanged(firstNumbers map[uint32]uint64) bool {
	oldest := l.changeCount
	// filter spares most changes the lookup in firstNumbers.
	var filter [1024]bool
	for fingerprint, number := range firstNumbers {
		oldest, filter[fingerprint%uint32(len(filter))] = min(oldest, number), true
	}
	if l.changeCount-oldest > ChangeLogCapacity {
		return true
	}
	for number := oldest; number < l.changeCount; number++ {
		if fingerprint := binary.LittleEndian.Uint32(l.locateChange(number)); filter[fingerprint%uint32(len(filter))] {
			if first, found := firstNumbers[fingerprint]; found && number >= first {
				return true
			}
		}
	}
	return false
}

// appendElement appends the recordChangeLog of a snapshot.
func (l *changeLog) appendElement(buffer []byte) []byte {
	if !l.isActive() || defect.SnapshotOmitsChanges {
		return buffer
	}
	buffer = wire.AppendUint(wire.AppendUint(append(buffer, byte(recordChangeLog)), l.start.Term), l.start.Index)
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, l.lastIndex), l.changeCount), l.fingerprints)
}

// readChangeLog reads a value of appendElement without its kind.
func readChangeLog(reader *wire.Reader) *changeLog {
	log := &changeLog{start: raft.Position{Term: raft.Term(reader.ReadUint()), Index: raft.Index(reader.ReadUint())}}
	log.lastIndex, log.changeCount = raft.Index(reader.ReadUint()), reader.ReadBounded(math.MaxInt64)
	log.fingerprints = append(log.fingerprints, reader.ReadBytes()...)
	if expected := int(min(log.changeCount, ChangeLogCapacity)) * fingerprintSize; len(log.fingerprints) != expected {
		reader.Fail("change log has %d bytes of fingerprints, expected %d", len(log.fingerprints), expected)
	}
	return log
}
