package grant

import (
	"sync"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Commit is the highest commit index that the service has announced under one grant. Unlike Segment.Commit,
// it may be read on any goroutine of the service, also after the end of the grant.
type Commit struct {
	index atomic.Uint64
	// Rounds lets readers do without the leader's lease.
	Rounds ReaderRounds
	// The leader has not published the keys of sequenced entries. slotIndexes holds the last committed one that writes a
	// slot, by the remainder of its number, and sequencedTime bounds the log time of all.
	sequencedTime atomic.Int64
	slotIndexes   [1024]atomic.Uint64
}

// MarkSequenced precedes the StoreIndex that covers a sequenced write.
func (c *Commit) MarkSequenced(keySlot int, index raft.Index, maxTime raft.LogTime) {
	c.slotIndexes[keySlot%len(c.slotIndexes)].Store(uint64(index))
	c.sequencedTime.Store(int64(maxTime))
}

// LoadSequenced follows LoadIndex, and returns at least the arguments of MarkSequenced for keySlot.
func (c *Commit) LoadSequenced(keySlot int) (index raft.Index, maxTime raft.LogTime) {
	return raft.Index(c.slotIndexes[keySlot%len(c.slotIndexes)].Load()), raft.LogTime(c.sequencedTime.Load())
}

// LoadIndex is one atomic load.
func (c *Commit) LoadIndex() raft.Index { return raft.Index(c.index.Load()) }

// StoreIndex precedes every message that announces index.
func (c *Commit) StoreIndex(index raft.Index) { c.index.Store(uint64(index)) }

// CommitTable holds the Commit of each open grant of one process. It is safe for concurrent use.
type CommitTable struct {
	// WakeService makes the service run CollectRecords and FlushOutput. Its host sets it before the first grant.
	WakeService func()
	commits     sync.Map
}

// FindCommit returns nil unless this process serves the grant id.
func (t *CommitTable) FindCommit(id ID) *Commit {
	value, _ := t.commits.Load(id)
	commit, _ := value.(*Commit)
	return commit
}

// AddCommit is called when the service accepts the grant id.
func (t *CommitTable) AddCommit(id ID) *Commit {
	commit := new(Commit)
	t.commits.Store(id, commit)
	return commit
}

// RemoveCommit is called when the grant id has ended.
func (t *CommitTable) RemoveCommit(id ID) { t.commits.Delete(id) }
