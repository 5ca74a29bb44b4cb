package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// PendingKeys remembers which keys the log entries that are not applied yet will write. It never misses one,
// and reports another key only if their 64-bit hashes are equal, or if a command may write its whole slot.
type PendingKeys struct {
	// lastIndexes holds, by the hash of a key or of a slot, the last entry that writes it.
	lastIndexes map[uint64]raft.Index
	// writes lists the updates of lastIndexes in the order of the log.
	writes fifo.Queue[pendingWrite]
	// invalidIndex is the last entry that may affect any key: it is damaged, could not be decoded, or may end the ownership of slots.
	invalidIndex raft.Index
	// slotWriteIndex is the last entry that may write a whole slot.
	slotWriteIndex raft.Index
	command        Command
}

type pendingWrite struct {
	hash  uint64
	index raft.Index
}

// AddEntry records the keys of entry. Entries are added in the order of the log.
func (p *PendingKeys) AddEntry(entry *raft.Entry) {
	if entry.VerifyChecksum() != nil {
		p.invalidIndex = entry.Index
	}
	if entry.Type == raft.EntryCommands {
		p.addCommands(entry)
	}
}

func (p *PendingKeys) addCommands(entry *raft.Entry) {
	for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
		element := reader.ReadBytes()
		if IsAnnotation(element) {
			continue
		}
		if DecodeCommand(element, &p.command) != nil {
			p.invalidIndex = entry.Index
			return
		}
		p.addCommand(&p.command, entry.Index)
	}
}

func (p *PendingKeys) addCommand(command *Command, index raft.Index) {
	if command.Op == OpExpireKeys {
		return // It changes nothing visible.
	}
	if command.mayEndOwnership() {
		p.invalidIndex = index // The target may already serve later writes.
	}
	writesWholeSlot := command.WritesWholeSlot()
	for _, key := range command.Keys {
		if writesWholeSlot {
			p.addWrite(hashSlot(key), index)
			p.slotWriteIndex = index
		} else {
			p.addWrite(xxhash.Sum64(key), index)
		}
	}
}

func hashSlot(key []byte) uint64 {
	var number [2]byte
	binary.LittleEndian.PutUint16(number[:], uint16(slot.ComputeSlot(key)))
	return xxhash.Sum64(number[:])
}

func (p *PendingKeys) addWrite(hash uint64, index raft.Index) {
	if p.lastIndexes == nil {
		p.lastIndexes = map[uint64]raft.Index{}
	}
	p.lastIndexes[hash] = index
	p.writes.Push(pendingWrite{hash, index})
}

// RemoveApplied forgets the entries up to appliedIndex.
func (p *PendingKeys) RemoveApplied(appliedIndex raft.Index) {
	for p.writes.GetLength() > 0 && p.writes.Peek().index <= appliedIndex {
		if write := p.writes.Pop(); p.lastIndexes[write.hash] == write.index {
			delete(p.lastIndexes, write.hash)
		}
	}
}

// IsWrittenAfter reports whether an added entry after index may write key.
func (p *PendingKeys) IsWrittenAfter(key []byte, index raft.Index) bool {
	return max(p.lastIndexes[xxhash.Sum64(key)], p.invalidIndex) > index ||
		p.slotWriteIndex > index && p.lastIndexes[hashSlot(key)] > index
}

// ExpiresBy reports whether key exists, and would not at the log time limit.
func (s *State) ExpiresBy(key []byte, limit raft.LogTime) bool {
	if next, hasExpiry := s.GetNextExpiry(); !hasExpiry || next > limit {
		return false
	}
	ttl, _ := s.GetTTL(key)
	return ttl != NoTTL && s.keys.now.value.AddDuration(ttl) <= limit
}
