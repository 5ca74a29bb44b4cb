package raft

import (
	"fmt"
	"slices"
	"sort"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// entryOverhead approximates the memory of an entry besides its data.
const entryOverhead = 64

// raftLog holds the newest entries in memory. A follower that needs older ones gets them from the stored log, or a snapshot.
type raftLog struct {
	// base is the entry before entries[0]; its Data is unused.
	base    Entry
	entries []Entry
	// offsets[i] is the total size of all entries up to index base.Index+i.
	offsets []int
	// memberships lists the membership in effect at base, then each later one. Index 0 marks
	// the configured membership, which no entry has recorded yet.
	memberships timeline[Membership]
	registries  timeline[Registry]

	// applied <= confirmed <= commit.
	commit, confirmed, applied Index
	// stable is the last durable index; it becomes writing when the write in flight completes.
	// submitted is the last index that needs no further write.
	stable, writing, submitted Index

	// storedCommit is the commit index in the last Write. No entry after lastChangeIndex holds commands or members.
	storedCommit, lastChangeIndex Index

	truncated       []Entry
	pendingSnapshot *SnapshotMetadata
	discardsLog     bool
}

func newLog(snapshot SnapshotMetadata, configured Membership) raftLog {
	membership := snapshot.Membership
	if snapshot.Index == 0 {
		membership = configured
	}
	return raftLog{
		base:        Entry{Index: snapshot.Index, Term: snapshot.Term, Time: snapshot.Time},
		offsets:     []int{0},
		memberships: timeline[Membership]{{snapshot.Index, snapshot.Term, membership}},
		registries:  timeline[Registry]{{snapshot.Index, snapshot.Term, snapshot.Registry}},
		commit:      snapshot.Index,
		confirmed:   snapshot.Index,
		applied:     snapshot.Index,
		submitted:   snapshot.Index,
	}
}

func (l *raftLog) getLastIndex() Index { return l.base.Index + Index(len(l.entries)) }

// getEntry returns the entry at index, which must be between the base and the last index.
func (l *raftLog) getEntry(index Index) *Entry {
	if index == l.base.Index {
		return &l.base
	}
	return &l.entries[index-l.base.Index-1]
}

func (l *raftLog) getPosition(index Index) Position {
	return Position{Index: index, Term: l.getEntry(index).Term}
}

func (l *raftLog) getLastPosition() Position { return l.getPosition(l.getLastIndex()) }

// containsPosition reports whether the log includes position. Compacted entries are committed, so they
// match those of every leader that this node can follow.
func (l *raftLog) containsPosition(position Position) bool {
	return position.Index < l.base.Index || position.Index <= l.getLastIndex() && l.getEntry(position.Index).Term == position.Term
}

// findLastPossibleMatch returns the highest index at which this log can match a log that
// contains position. It is below the base if no entry in memory can.
func (l *raftLog) findLastPossibleMatch(position Position) Index {
	index := min(position.Index, l.getLastIndex())
	for index >= l.base.Index && index > 0 && l.getEntry(index).Term > position.Term {
		index--
	}
	return index
}

// measureSize returns the size of the entries in memory after index from, up to index to.
func (l *raftLog) measureSize(from, to Index) int {
	return l.offsets[max(to, l.base.Index)-l.base.Index] - l.offsets[max(from, l.base.Index)-l.base.Index]
}

// getEntriesAfter returns the entries after index: at least one, and more up to sizeLimit.
func (l *raftLog) getEntriesAfter(index Index, sizeLimit int) []Entry {
	entries := l.entries[index-l.base.Index:]
	count := sort.Search(len(entries), func(i int) bool { return l.measureSize(index, entries[i].Index) > sizeLimit })
	return entries[:max(count, 1)]
}

func (l *raftLog) appendEntries(entries ...Entry) {
	for _, entry := range entries {
		if expected := l.getLastIndex() + 1; entry.Index != expected {
			panic(fmt.Sprintf("appended entry has index %d, expected %d", entry.Index, expected))
		}
		if previous := l.getEntry(entry.Index - 1); entry.Term < previous.Term {
			panic(fmt.Sprintf("appended entry %d has term %d, after term %d", entry.Index, entry.Term, previous.Term))
		}
		entry.EnsureChecksum()
		l.entries = append(l.entries, entry)
		l.offsets = append(l.offsets, l.offsets[len(l.offsets)-1]+entryOverhead+len(entry.Data))
		if entry.Type != EntryEmpty {
			l.lastChangeIndex = entry.Index
		}
		if entry.Type == EntryMembership {
			l.memberships = l.memberships.appendDecoded(&entry, DecodeMembership)
		} else if entry.hasRegistry() {
			l.registries = l.registries.appendDecoded(&entry, decodeRegistry)
		}
	}
}

// mergeEntries adds a leader's entries, which follow an entry that the log contains, and drops the
// entries that conflict with them. It reports whether any entry was dropped.
func (l *raftLog) mergeEntries(entries []Entry) (isTruncated bool) {
	for len(entries) > 0 && l.containsPosition(Position{entries[0].Index, entries[0].Term}) {
		entries = entries[1:]
	}
	if isTruncated = len(entries) > 0 && entries[0].Index <= l.getLastIndex(); isTruncated {
		l.truncateAfter(entries[0].Index - 1)
	}
	l.appendEntries(entries...)
	return isTruncated
}

func (l *raftLog) truncateAfter(index Index) {
	if index < l.commit {
		panic(fmt.Sprintf("truncation after index %d would drop entries up to commit index %d", index, l.commit))
	}
	l.recordTruncation(index)
	count := index - l.base.Index
	l.entries, l.offsets = slices.Clip(l.entries[:count]), l.offsets[:count+1]
	l.memberships, l.registries = l.memberships.truncateAfter(index), l.registries.truncateAfter(index)
	l.stable, l.writing, l.submitted = min(l.stable, index), min(l.writing, index), min(l.submitted, index)
}

// dropEntriesUpTo drops the entries up to index from memory.
func (l *raftLog) dropEntriesUpTo(index Index) {
	count := index - l.base.Index
	l.base = *l.getEntry(index)
	l.base.Data = nil
	clear(l.entries[:count])
	l.entries, l.offsets = l.entries[count:], l.offsets[count:]
	l.memberships, l.registries = l.memberships.dropBefore(index), l.registries.dropBefore(index)
}

func (l *raftLog) advanceCommit(index Index) {
	if index > l.getLastIndex() {
		panic(fmt.Sprintf("commit index %d exceeds last index %d", index, l.getLastIndex()))
	}
	l.commit = max(l.commit, index)
	l.advanceConfirmed(l.getUnconfirmedLimit())
}

func (l *raftLog) getMembership() Membership { return l.memberships.getNewest().value }

func (l *raftLog) getMembershipIndex() Index { return l.memberships.getNewest().index }

func (l *raftLog) getRegistry() Registry { return l.registries.getNewest().value }

// getDurableIndex returns the last index that may count toward a commit.
func (l *raftLog) getDurableIndex() Index {
	if defect.ReplyBeforeSync {
		return l.getLastIndex()
	}
	return l.stable
}

func (l *raftLog) markAllStable() {
	last := l.getLastIndex()
	l.stable, l.writing, l.submitted = last, last, last
}

func (l *raftLog) hasUnsubmitted() bool {
	return l.submitted < l.getLastIndex() || l.pendingSnapshot != nil
}

func (l *raftLog) takeWrite(commitAck Index) Write {
	write := Write{Commit: l.confirmed, Snapshot: l.pendingSnapshot, DiscardsLog: l.discardsLog, Entries: l.entries[l.submitted-l.base.Index:]}
	if defect.RestartAppliesCommit {
		write.Commit = l.commit
	}
	write.CommitAck, write.Truncated = commitAck, l.truncated
	l.pendingSnapshot, l.discardsLog, l.truncated, l.storedCommit = nil, false, nil, max(write.Commit, commitAck)
	l.submitted, l.writing = l.getLastIndex(), l.getLastIndex()
	return write
}
