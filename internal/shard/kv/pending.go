package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const pendingBucketCount = 4096

// PendingKeys remembers which keys the log entries that are not applied yet will write. It may report
// a key that none of them writes, but never misses one.
type PendingKeys struct {
	*PendingSet
	command        Command
	authorizations pendingAuthorizations
}

// PendingSet is the part of PendingKeys that readers need. It holds no pointer, so it can be in shared memory.
type PendingSet struct {
	// lastIndexes holds, for each bucket of keys, the last entry that writes one of them.
	lastIndexes [pendingBucketCount]raft.Index
	// invalidIndex is the last entry that is damaged, or whose keys are unknown for another reason.
	invalidIndex raft.Index
}

// AddEntry records the keys of entry. Entries are added in the order of the log. state holds the entries
// up to appliedIndex, and all between that and entry have been added.
func (p *PendingKeys) AddEntry(entry *raft.Entry, state *State, appliedIndex raft.Index) {
	if entry.VerifyChecksum() != nil {
		p.invalidIndex = entry.Index
	}
	if entry.Type == raft.EntryCommands {
		p.addCommands(entry, state, appliedIndex)
	}
}

func (p *PendingKeys) addCommands(entry *raft.Entry, state *State, appliedIndex raft.Index) {
	p.authorizations.removeApplied(appliedIndex)
	for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
		if DecodeCommand(reader.ReadBytes(), &p.command) != nil {
			p.invalidIndex = entry.Index
			return
		}
		for _, key := range p.command.Keys {
			p.addKey(key, entry.Index)
		}
		if p.command.Op == OpAuthorize {
			p.authorizations.addRequestID(p.command.RequestID, entry.Index)
		} else if getOperation(p.command.Op).writesChargedKeys && len(p.command.Keys) > 0 && !defect.PendingIgnoresHoldKeys {
			p.addChargedKeys(entry.Index, state)
		}
	}
}

func (p *PendingKeys) addKey(key []byte, index raft.Index) {
	p.lastIndexes[xxhash.Sum64(key)%pendingBucketCount] = index
}

// addChargedKeys records the keys that a CAPTURE or VOID writes without naming them. They are in state, unless
// a pending entry may be the authorization, or the ID is that of a raise, whose keys are those of another ID.
func (p *PendingKeys) addChargedKeys(index raft.Index, state *State) {
	state.loadMutableTransaction(ComputeRequestDigest(p.command.Keys[0], p.command.RequestID), &state.related)
	if p.authorizations.mayContain(p.command.RequestID) || state.related.kind == kindRaise {
		p.invalidIndex = index
	}
	for i := range state.related.charges {
		p.addKey(state.related.charges[i].key, index)
	}
}

// IsWrittenAfter reports whether an added entry after index may write key.
func (p *PendingSet) IsWrittenAfter(key []byte, index raft.Index) bool {
	return max(p.lastIndexes[xxhash.Sum64(key)%pendingBucketCount], p.invalidIndex) > index
}

// ExpiresBy reports whether key exists, and would not at the log time limit.
func (s *State) ExpiresBy(key []byte, limit raft.LogTime) bool {
	next, hasExpiry := s.GetNextExpiry()
	return hasExpiry && next <= limit && s.keys.expiresBy(key, limit)
}

func (t *keyTable) expiresBy(key []byte, limit raft.LogTime) bool {
	lookup := t.findKey(key)
	return lookup.isLive && lookup.record.isExpired(limit)
}
