package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const pendingBucketCount = 4096

// PendingKeys remembers which keys the log entries that are not applied yet will write. It may report
// a key that none of them writes, but never misses one.
type PendingKeys struct {
	// lastIndexes holds, for each bucket of keys, the last entry that writes one of them.
	lastIndexes [pendingBucketCount]raft.Index
	// invalidIndex is the last entry that is damaged or could not be decoded.
	invalidIndex raft.Index
	command      Command
}

// AddEntry records the keys of entry. Entries are added in the order of the log.
func (p *PendingKeys) AddEntry(entry *raft.Entry) {
	if entry.VerifyChecksum() != nil {
		p.invalidIndex = entry.Index
	}
	if entry.Type != raft.EntryCommands {
		return
	}
	for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
		if DecodeCommand(reader.ReadBytes(), &p.command) != nil {
			p.invalidIndex = entry.Index
			return
		}
		for _, key := range p.command.Keys {
			p.lastIndexes[xxhash.Sum64(key)%pendingBucketCount] = entry.Index
		}
	}
}

// IsWrittenAfter reports whether an added entry after index may write key.
func (p *PendingKeys) IsWrittenAfter(key []byte, index raft.Index) bool {
	return max(p.lastIndexes[xxhash.Sum64(key)%pendingBucketCount], p.invalidIndex) > index
}

// ExpiresBy reports whether key exists, and would not at the log time limit.
func (s *State) ExpiresBy(key []byte, limit raft.LogTime) bool {
	if next, hasExpiry := s.GetNextExpiry(); !hasExpiry || next > limit {
		return false
	}
	ttl, _ := s.GetTTL(key)
	return ttl != NoTTL && s.keys.now.value.AddDuration(ttl) <= limit
}
