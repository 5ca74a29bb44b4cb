package kv

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The operations of SCRIPT LOAD and SCRIPT FLUSH have no keys, and return OK.
const (
	// OpStoreScript uses Expected, the source.
	OpStoreScript Op = iota + 109
	OpFlushScripts
)

const (
	// MaxScriptSize bounds the source of one script.
	MaxScriptSize = 64 << 10
	// Beyond these limits, the oldest scripts are forgotten.
	maxStoredScriptCount = 1000
	maxStoredScriptsSize = 512 << 10
)

// recordScript is followed by a source with its length. Clients load a missing script again, so DecodeSnapshotChunk skips it.
const recordScript RecordKind = 24

func init() {
	operations[OpStoreScript] = operation{
		version: raft.FeatureVersionRedisCommands, isMultiKey: true, fields: []field{fieldExpected},
		validate: func(command *Command) error { return checkSizes("script", [][]byte{command.Expected}, MaxScriptSize) },
		execute: func(s *State, command *Command) Result {
			s.scripts.addScript(command.Expected)
			return Result{Kind: ResultOK}
		},
	}
	operations[OpFlushScripts] = operation{version: raft.FeatureVersionRedisCommands, isMultiKey: true, execute: func(s *State, _ *Command) Result {
		s.scripts = scriptStore{}
		return Result{Kind: ResultOK}
	}}
}

// scriptStore holds the sources of SCRIPT LOAD, so that every later leader knows them. No replica runs them, and no
// operation depends on them, so the state hash omits them.
type scriptStore struct {
	// sources is indexed by the digest, and digests begins with the oldest.
	sources map[string][]byte
	digests []string
	size    int
}

// ComputeScriptDigest returns the name of a script in EVALSHA: its SHA-1 hash in lower-case hexadecimal.
func ComputeScriptDigest(source []byte) string {
	digest := sha1.Sum(source)
	return hex.EncodeToString(digest[:])
}

func (s *scriptStore) addScript(source []byte) {
	digest := ComputeScriptDigest(source)
	if s.sources == nil {
		s.sources = map[string][]byte{}
	}
	if _, isStored := s.sources[digest]; !isStored {
		s.digests, s.size = append(s.digests, digest), s.size+len(source)
	}
	for s.sources[digest] = bytes.Clone(source); len(s.digests) > maxStoredScriptCount || s.size > maxStoredScriptsSize; s.digests = s.digests[1:] {
		s.size -= len(s.sources[s.digests[0]])
		delete(s.sources, s.digests[0])
	}
}

func (s *scriptStore) appendElements(buffer []byte) []byte {
	for _, digest := range s.digests {
		buffer = wire.AppendBytes(append(buffer, byte(recordScript)), s.sources[digest])
	}
	return buffer
}

// HasScript reports whether a script with that result of ComputeScriptDigest is stored.
func (s *State) HasScript(digest string) bool {
	_, found := s.scripts.sources[digest]
	return found
}

// GetScript returns a stored source, unless it is corrupt. The caller must not modify it.
func (s *State) GetScript(digest string) (source []byte, found bool) {
	source, found = s.scripts.sources[digest]
	return source, found && ComputeScriptDigest(source) == digest
}
