package storage

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// A shared log is a directory with two files of one size, which only the process that created them ever writes. It fills
// them in turn; each turn is a cycle. The first batch of a cycle repeats every record that no checkpoint covers, so a
// reader needs one cycle. Batches are framed as in batch.go, with the log's ID as the segment ID, and hold sharedItems.
// The boot record and the label each hold the number of a synced batch (journal/machine-service.md).

var sharedFileNames = [...]string{"records-0", "records-1"}

// ordinalBitCount is the width of the lower part of a batch number. The upper part is the cycle, from 1.
const ordinalBitCount = 24

func getCycle(batchNumber uint64) uint64 { return batchNumber >> ordinalBitCount }

func getFirstBatch(cycle uint64) uint64 { return cycle << ordinalBitCount }

// FormatSharedLogName returns the name of the directory and of the volatile block of a shared log.
func FormatSharedLogName(logID uint64) string { return fmt.Sprintf("%s%016x", SharedLogPrefix, logID) }

// SharedLogPrefix starts every result of FormatSharedLogName.
const SharedLogPrefix = "log-"

// SharedLogReference lets a node find a shared log, and recognize a copy of it.
type SharedLogReference struct {
	ID uint64
	// Fingerprint covers the inode stamps and the sizes of the files.
	Fingerprint uint64
	// Path is, in a node, relative to the data directory, so that a volume can be mounted elsewhere.
	Path string
}

// grantReference, in the last batch of a node's own log, says that the log continues with that grant's records.
// The zero value says that the own log is complete.
type grantReference struct {
	id  grant.ID
	log SharedLogReference
	// directoryID is that of the opening, which a later decision to recover replaces.
	directoryID string
}

var grantReferenceFields = wire.TaggedFields[grantReference]{
	wire.NewUintField(1, math.MaxUint64, func(r *grantReference) *grant.ID { return &r.id }),
	wire.NewUintField(2, math.MaxUint64, func(r *grantReference) *uint64 { return &r.log.ID }),
	wire.NewUintField(3, math.MaxUint64, func(r *grantReference) *uint64 { return &r.log.Fingerprint }),
	wire.NewStringField(4, func(r *grantReference) *string { return &r.log.Path }),
	wire.NewStringField(5, func(r *grantReference) *string { return &r.directoryID }),
}

func readGrantReference(fields *wire.Reader) (reference grantReference) {
	if grantReferenceFields.ReadFields(fields, &reference); reference.id == 0 {
		fields.Fail("the trailing bytes of a batch name no grant")
	}
	return reference
}

// sharedItem is a record with the state of its grant after it.
type sharedItem struct {
	directoryID     string
	grantID         grant.ID
	checkpointBatch uint64
	lastIndex       raft.Index
	record          []byte
}

func appendSharedItem(buffer []byte, item *sharedItem) []byte {
	buffer = wire.AppendUint(wire.AppendBytes(buffer, item.directoryID), item.grantID)
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, item.checkpointBatch), item.lastIndex), item.record)
}

func readSharedItem(fields *wire.Reader) sharedItem {
	return sharedItem{string(fields.ReadBytes()), grant.ID(fields.ReadUint()), fields.ReadUint(), raft.Index(fields.ReadUint()), fields.ReadBytes()}
}

// sharedFiles are the open files of a shared log.
type sharedFiles [len(sharedFileNames)]vfs.File

func (f *sharedFiles) openFiles(open func(name string) (vfs.File, error)) error {
	for index, name := range sharedFileNames {
		file, err := open(name)
		if err != nil {
			return err
		}
		f[index] = file
	}
	return nil
}

// closeFiles loses nothing, because every write is synced.
func (f *sharedFiles) closeFiles() {
	for _, file := range f {
		if file != nil {
			_ = file.Close()
		}
	}
}

func (f *sharedFiles) getFile(cycle uint64) vfs.File { return f[cycle%uint64(len(f))] }

// sharedStamps is the evidence of stamp.go and write_time.go for both files.
type sharedStamps struct {
	fingerprint      uint64
	size, modifyTime int64
	areTimesUnequal  bool
}

func (f *sharedFiles) readStamps() (stamps sharedStamps, err error) {
	var encoded []byte
	for _, file := range f {
		attributes, err := file.Stat()
		if err != nil {
			return stamps, err
		}
		encoded = wire.AppendUint(appendInodeStamp(encoded, getInodeStamp(attributes)), attributes.Size)
		stamps.size, stamps.modifyTime = max(stamps.size, attributes.Size), max(stamps.modifyTime, attributes.ModifyTime)
		stamps.areTimesUnequal = stamps.areTimesUnequal || attributes.ChangeTime != attributes.ModifyTime
	}
	stamps.fingerprint = xxhash.Sum64(encoded)
	return stamps, nil
}
