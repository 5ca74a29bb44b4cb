package storage

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// sharedBootRecord is the bootRecord of a shared log: the number of the last synced batch, and then
// CommitSlotCount pairs of a grant's ID and the commit index that the service has acknowledged for it.
type sharedBootRecord []byte

// CommitSlotCount bounds the nodes that use one shared log.
const CommitSlotCount = (vfs.BlockSize/grant.WordSize - 1) / 2

func mapSharedBootRecord(directory vfs.Directory, logID uint64) (sharedBootRecord, error) {
	return directory.MapVolatileBlock(FormatSharedLogName(logID))
}

func (r sharedBootRecord) getBatchWord() *grant.Word { return grant.GetWord(r, 0) }

func (r sharedBootRecord) getCommitSlot(slot int) (id, commit *grant.Word) {
	return grant.GetWord(r, (2*slot+1)*grant.WordSize), grant.GetWord(r, (2*slot+2)*grant.WordSize)
}

// toPosition drops the lowest bit of id, which is always set.
func toPosition(id grant.ID) uint64 { return uint64(id) >> 1 }

// RecordCommit is Store.RecordCommit for the grant id, which replaces any other in slot.
func (l *SharedLog) RecordCommit(slot int, id grant.ID, commit raft.Index) {
	idWord, commitWord := l.bootRecord.getCommitSlot(slot)
	if previous := idWord.GetPosition(); previous != toPosition(id) {
		commitWord.Publish(commitWord.GetPosition(), 0)
		idWord.Publish(previous, toPosition(id))
	}
	commitWord.RaisePosition(uint64(commit))
}

// findCommit returns the last argument of RecordCommit for id in this boot, or 0.
func (r sharedBootRecord) findCommit(id grant.ID) raft.Index {
	for slot := 0; slot < CommitSlotCount && r != nil; slot++ {
		// The second comparison excludes the commit of a grant that has replaced id meanwhile.
		if idWord, commitWord := r.getCommitSlot(slot); idWord.GetPosition() == toPosition(id) {
			if commit := commitWord.GetPosition(); idWord.GetPosition() == toPosition(id) {
				return raft.Index(commit)
			}
		}
	}
	return 0
}
