// Package hints spreads the leader of each shard to every node, so that any node can serve the whole
// slot map. A hint only routes clients: a wrong one costs a redirect and never affects safety.
// The package does no I/O, and is used on one goroutine.
package hints

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// Hint says that Leader won Term. The zero value means that no leader is known.
type Hint struct {
	Leader raft.NodeID
	Term   raft.Term
	// Data is empty in a leader hint. PublishHint spreads it with any Term that orders its versions.
	Data string
}

// Table holds the hint with the highest term for each shard.
type Table struct {
	hints   []Hint
	version uint64
}

// GetHint returns the hint for shard.
func (t *Table) GetHint(shard int) Hint { return t.hints[shard] }

// GetVersion returns a number that increases whenever a hint changes.
func (t *Table) GetVersion() uint64 { return t.version }

// updateHint stores hint if it names a leader of a higher term, and reports whether it did.
func (t *Table) updateHint(shard int, hint Hint) bool {
	if hint.Leader == raft.None || hint.Term <= t.hints[shard].Term {
		return false
	}
	t.hints[shard] = hint
	t.version++
	return true
}
