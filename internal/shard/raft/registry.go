package raft

import (
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// maxTermBoundaryCount bounds Registry.TermBoundaries.
const maxTermBoundaryCount = 64

// Registry is what the log records about the members' builds and directories. It is immutable.
//
// An EntryEmpty with data replaces it. Builds of FeatureVersionBase, which reject an unknown entry
// type, store and replicate such an entry and ignore its data.
type Registry struct {
	FeatureVersion FeatureVersion
	// Directories lists the members whose generation is not zero.
	Directories []DirectoryRecord
	// TermBoundaries holds two pairs for each of the newest unverified terms (unverified_term.go): the entries before and
	// at its start, and its leader's commit at the election with that start again. Release 0.3.0 writes only the first pair.
	// A build without this field ignores it, so it needs no feature version.
	TermBoundaries []Position
	// FormerVoters holds the newest removals (removal.go). It needs no feature version either.
	FormerVoters []FormerVoter
}

// DirectoryRecord names the newest directory of a member.
type DirectoryRecord struct {
	ID         NodeID
	Generation Generation
}

func (e *Entry) hasRegistry() bool { return e.Type == EntryEmpty && len(e.Data) > 0 }

// EncodeRegistry returns the encoding of registry. It starts with the feature version in all builds.
func EncodeRegistry(registry Registry) []byte {
	buffer := wire.AppendUint(wire.AppendUint(nil, registry.FeatureVersion), len(registry.Directories))
	for _, record := range registry.Directories {
		buffer = AppendGeneration(wire.AppendUint(buffer, record.ID), record.Generation)
	}
	if len(registry.TermBoundaries)+len(registry.FormerVoters) > 0 {
		buffer = wire.AppendUint(buffer, len(registry.TermBoundaries))
	}
	for _, position := range registry.TermBoundaries {
		buffer = appendPosition(buffer, position)
	}
	if len(registry.FormerVoters) > 0 {
		buffer = wire.AppendUint(buffer, len(registry.FormerVoters))
	}
	for _, voter := range registry.FormerVoters {
		buffer = wire.AppendUint(wire.AppendBytes(wire.AppendUint(buffer, voter.ID), voter.Location), voter.RemovalTime)
	}
	return buffer
}

// decodeRegistry ignores trailing bytes, so that a later feature version can append fields.
func decodeRegistry(data []byte) (Registry, error) {
	reader := wire.NewReader(data)
	registry := Registry{FeatureVersion: readFeatureVersion(&reader)}
	for range reader.ReadBounded(MaxMemberCount) {
		registry.Directories = append(registry.Directories, DirectoryRecord{ReadNodeID(&reader), ReadGeneration(&reader)})
	}
	if reader.Len() > 0 {
		for range reader.ReadBounded(maxTermBoundaryCount) {
			registry.TermBoundaries = append(registry.TermBoundaries, readPosition(&reader))
		}
	}
	if reader.Len() > 0 {
		for range reader.ReadBounded(maxFormerVoterCount) {
			member := Member{ID: ReadNodeID(&reader), Location: string(reader.ReadBytes())}
			registry.FormerVoters = append(registry.FormerVoters, FormerVoter{member, LogTime(reader.ReadBounded(math.MaxInt64))})
		}
	}
	return registry, reader.Err()
}

// ReadRegistry reads a length-prefixed value of EncodeRegistry.
func ReadRegistry(reader *wire.Reader) Registry {
	registry, err := decodeRegistry(reader.ReadBytes())
	if err != nil {
		reader.Fail("registry: %v", err)
	}
	return registry
}

func (l *leaderState) appendRegistry(registry Registry) Index {
	return l.host.appendEntry(EntryEmpty, EncodeRegistry(registry))
}
