// Package hints spreads the leader of each shard to every node, so that any node can serve the whole
// slot map. A hint only routes clients: a wrong one costs a redirect and never affects safety.
// The package does no I/O, and is used on one goroutine.
package hints

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// Version orders the hints of one shard. 0 stands for no hint.
type Version uint64

// Hint is one version of a fact about a shard: its leader, or its preferred leader and its layout.
type Hint struct {
	Leader  raft.NodeID
	Version Version
	// Data is empty in a leader hint.
	Data string
}

// GetTerm returns the term of a hint from PublishLeader.
func (h Hint) GetTerm() raft.Term { return raft.Term(h.Version) }

// NewEpochHint returns a hint which states that epoch has had a leader, and routes clients to member until
// the hint of any leader of that epoch replaces it. For epoch 0 it has no effect.
func NewEpochHint(member raft.NodeID, epoch raft.Epoch) Hint {
	return Hint{Leader: member, Version: Version(epoch.GetMinTerm())}
}

// HasLeader is false for the zero value and for a result of NewEpochHint.
func (h Hint) HasLeader() bool { return h.GetTerm() > h.GetTerm().GetEpoch().GetMinTerm() }

// Table holds the hint with the highest version for each shard.
type Table struct {
	// hints has two elements for each shard. Their indexes are part of the messages, so they depend only on initialShardCount.
	hints             []Hint
	initialShardCount int
	version           uint64
}

// GetHint returns the hint for shard.
func (t *Table) GetHint(shard int) Hint { return t.getElement(t.getHintIndex(shard)) }

func (t *Table) getHintIndex(shard int) int {
	if shard < t.initialShardCount {
		return shard
	}
	return 2 * shard
}

func (t *Table) getElement(index int) Hint {
	if index >= len(t.hints) {
		return Hint{}
	}
	return t.hints[index]
}

// GetVersion returns a number that increases whenever a hint changes.
func (t *Table) GetVersion() uint64 { return t.version }

// updateHint stores hint if it names a leader and has a higher version, and reports whether it did.
func (t *Table) updateHint(index int, hint Hint) bool {
	if hint.Leader == raft.None || hint.Version <= t.getElement(index).Version {
		return false
	}
	t.hints = extendList(t.hints, index+1)
	t.hints[index] = hint
	t.version++
	return true
}

func extendList[T any](list []T, minLength int) []T {
	return append(list, make([]T, max(0, minLength-len(list)))...)
}
