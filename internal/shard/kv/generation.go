package kv

import (
	"encoding/binary"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Generation identifies a balance from its first debit or hold until its key is set, deleted or expired. A payment
// changes only the generation that it has charged (journal/authorization.md).
//
// From raft.FeatureVersionCorrections it is a serial number above State.lastGeneration, which bounds the generations in
// all records of the state, wherever they were created. Before that it is 32 bits of the state hash.
// Each encoding has the low 32 bits in little endian, and those of a serial number also have the high bits as a varint.
type Generation uint64

const (
	// noGeneration is that of a balance to which no payment refers.
	noGeneration          Generation = 0
	firstSerialGeneration Generation = 1 << 32
	// generationSize is the size of the low bits.
	generationSize int = 4
)

func (g Generation) isSerial() bool { return g >= firstSerialGeneration }

func (g Generation) appendLowBits(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(g))
}

func (g Generation) appendHighBits(buffer []byte) []byte {
	return binary.AppendUvarint(buffer, uint64(g/firstSerialGeneration))
}

func readGenerationLowBits(reader *wire.Reader) Generation {
	if field := reader.ReadFixed(generationSize); field != nil {
		return Generation(binary.LittleEndian.Uint32(field))
	}
	return noGeneration
}

func readGenerationHighBits(reader *wire.Reader) Generation {
	return Generation(reader.ReadBounded(math.MaxUint32)) * firstSerialGeneration
}

// hasExtendedRecords reports whether records may have fields that release 0.4.0 lacks, such as a serial generation.
func (s *State) hasExtendedRecords() bool { return s.lastGeneration.value != noGeneration }

// FindSnapshotVersion returns the feature version that the first chunk of a snapshot needs, if that is
// raft.FeatureVersionCorrections or above, and otherwise raft.FeatureVersionBase.
func FindSnapshotVersion(firstChunk []byte) (version raft.FeatureVersion, err error) {
	err = decodeChunk(firstChunk, func(record *Record) error {
		if record.Timestamp != 0 || record.lastGeneration >= firstPinningGeneration {
			version = raft.FeatureVersionCuts
		} else if record.lastGeneration != noGeneration {
			version = raft.FeatureVersionCorrections
		}
		return nil
	})
	return version, err
}

// enableExtendedRecords waits for the end of an export, because only StepOpen checks the feature version of the target.
func (s *State) enableExtendedRecords() {
	if !s.hasExtendedRecords() && s.version >= raft.FeatureVersionCorrections && !s.isExporting() {
		// The offset keeps collisions improbable in data that a tool of release 0.4.0 has restored without lastGeneration.
		s.observeGeneration(firstSerialGeneration + Generation(s.GetHash()>>32))
	}
}

// observeGeneration must be called for each generation that enters the state, or for an upper bound of them.
func (s *State) observeGeneration(generation Generation) {
	if generation.isSerial() && generation > s.lastGeneration.value {
		s.keys.isCorrupt = s.keys.isCorrupt || !s.lastGeneration.isIntact()
		s.lastGeneration.setValue(generation)
		s.keys.hasUndeclaredAttributes = false
	}
}

// createGeneration returns the same value until putBalance has stored it.
func (s *State) createGeneration() Generation {
	if s.hasExtendedRecords() {
		return s.lastGeneration.value + 1
	}
	return max(1, Generation(s.GetHash()>>32))
}
