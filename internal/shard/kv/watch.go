package kv

import (
	"encoding/binary"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MaxRevisionSize bounds the output of AppendRevision.
const MaxRevisionSize = 4 * binary.MaxVarintLen64

// Watch is the condition that Key has not been written, deleted or expired since AppendRevision returned Revision.
type Watch struct{ Key, Revision []byte }

// revision identifies a key's state at one point of the change log.
type revision struct {
	logStart    raft.Position
	changeCount uint64
	// digest is the result of computeRevisionDigest. It shows an expiry or a move, which the change log does not record.
	digest uint64
}

// computeDigest returns 0 for a missing key, and otherwise 1 plus the checksum of its record.
func (t *keyTable) computeDigest(key []byte) uint64 {
	lookup := t.findKey(key)
	if !lookup.isLive {
		return 0
	}
	cell := t.cells.getCell(lookup.cell)
	return 1 + uint64(binary.LittleEndian.Uint32(cell[len(cell)-checksumSize:]))
}

// AppendRevision appends the present value of Watch.Revision for key, which need not exist.
func (s *State) AppendRevision(buffer, key []byte) []byte {
	log := &s.changes
	buffer = wire.AppendUint(wire.AppendUint(buffer, log.start.Term), log.start.Index)
	return wire.AppendUint(wire.AppendUint(buffer, log.changeCount), s.computeRevisionDigest(key))
}

func decodeRevision(encoded []byte) (decoded revision, err error) {
	reader := wire.NewReader(encoded)
	decoded.logStart = raft.Position{Term: raft.Term(reader.ReadUint()), Index: raft.Index(reader.ReadUint())}
	decoded.changeCount, decoded.digest = reader.ReadUint(), reader.ReadUint()
	return decoded, reader.Finish()
}

// CheckWatches reports whether all watches are known to hold. A revision that is malformed, is from another term,
// or is older than ChangeLogCapacity changes proves nothing.
func (s *State) CheckWatches(watches []Watch) bool {
	if len(watches) == 0 {
		return true
	}
	log, firstNumbers := &s.changes, map[uint32]uint64{}
	for _, watch := range watches {
		watched, err := decodeRevision(watch.Revision)
		isInLog := watched.logStart == log.start && watched.changeCount <= log.changeCount || defect.WatchOutlivesTerm
		if err != nil || !log.isActive() || !isInLog || watched.digest != s.computeRevisionDigest(watch.Key) && !defect.WatchIgnoresExpiry {
			return false
		}
		fingerprint := computeFingerprint(watch.Key)
		if first, found := firstNumbers[fingerprint]; !found || watched.changeCount < first {
			firstNumbers[fingerprint] = watched.changeCount
		}
	}
	return !log.mayHaveChanged(firstNumbers) || defect.WatchComparesValues
}
