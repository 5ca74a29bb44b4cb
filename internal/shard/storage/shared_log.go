package storage

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// DefaultSharedFileSize lasts for about two seconds at peak. A restarted node reads up to twice as much.
const DefaultSharedFileSize = 16 << 20

// SharedLogOptions configures CreateSharedLog.
type SharedLogOptions struct {
	FS vfs.FS
	// ParentDirectory receives the directory of the log.
	ParentDirectory string
	// ID must be random.
	ID uint64
	// FileSize is a multiple of vfs.BlockSize, and at least four blocks.
	FileSize int64
}

// SharedLog makes the records of a machine's nodes durable with one sync. Only RenewLabel and VerifyFiles may run
// beside other calls.
type SharedLog struct {
	options    SharedLogOptions
	reference  SharedLogReference
	directory  vfs.Directory
	files      sharedFiles
	bootRecord sharedBootRecord

	// grants holds the newest grant of each data directory. retainedSize bounds the payload that repeats them.
	grants       map[string]*retainedGrant
	retainedSize int64

	syncedBatch     uint64
	offset          int64
	payload, blocks []byte

	// labelMutex keeps the times of the label in order.
	labelMutex    sync.Mutex
	announcedTime atomic.Int64
	// isWriting is true from BeginBatch until announcedTime explains the timestamp of that write.
	isWriting atomic.Bool
}

// retainedGrant holds encoded items: those whose records no checkpoint covers, and always the newest.
type retainedGrant struct {
	id           grant.ID
	openingBatch uint64
	items        []retainedItem
	// encoded holds the items back to back.
	encoded []byte
}

// retainedItem has a checksum, because a bit that flips before the next cycle could hide the item from its node.
type retainedItem struct {
	lastIndex raft.Index
	size      int
	checksum  wire.Checksum
}

// CreateSharedLog durably creates an empty log. It blocks.
func CreateSharedLog(options SharedLogOptions) (_ *SharedLog, err error) {
	l := &SharedLog{options: options, grants: map[string]*retainedGrant{}, offset: options.FileSize}
	l.reference = SharedLogReference{ID: options.ID, Path: path.Join(options.ParentDirectory, FormatSharedLogName(options.ID))}
	if l.directory, err = options.FS.LockDirectory(l.reference.Path); err != nil {
		return nil, err
	}
	if err := l.createFiles(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *SharedLog) createFiles() (err error) {
	if l.bootRecord, err = mapSharedBootRecord(l.directory, l.reference.ID); err != nil {
		return err
	}
	if err := l.files.openFiles(l.directory.Create); err != nil {
		return err
	}
	for _, file := range l.files {
		for offset := int64(0); offset < l.options.FileSize; offset += transferSize {
			if err := file.WriteAt(zeroBlocks[:min(transferSize, l.options.FileSize-offset)], offset); err != nil {
				return err
			}
		}
	}
	stamps, err := l.files.readStamps()
	if err := errors.Join(err, l.directory.Sync(l.files[:]...)); err != nil {
		return err
	}
	l.reference.Fingerprint = stamps.fingerprint
	return l.WriteBatch()
}

// GetReference returns what a node needs for Store.AttachService.
func (l *SharedLog) GetReference() SharedLogReference { return l.reference }

// AddRecord copies record, which ends at lastIndex, into the next batch. It refuses a grant that a later one of its
// directory has superseded, and a record that the next cycle would have no space to repeat.
func (l *SharedLog) AddRecord(terms *grant.Terms, checkpoint grant.Checkpoint, lastIndex raft.Index, record []byte) error {
	retained := l.grants[terms.DirectoryID]
	if retained == nil {
		retained = &retainedGrant{}
		l.grants[terms.DirectoryID] = retained
	}
	if retained.id != terms.ID && retained.openingBatch >= terms.OpeningBatch {
		return fmt.Errorf("the grant of batch %d is superseded by that of batch %d", terms.OpeningBatch, retained.openingBatch)
	}
	item := sharedItem{terms.DirectoryID, terms.ID, max(terms.OpeningBatch, checkpoint.Batch), lastIndex, record}
	payload := appendSharedItem(l.payload, &item)
	encoded := payload[len(l.payload):]
	// The new item names the checkpoint that replaces the obsolete ones, and so exposes a directory that lacks it.
	obsoleteCount, obsoleteSize := 0, 0
	for _, earlier := range retained.items {
		if retained.id == terms.ID && earlier.lastIndex > checkpoint.Index && !defect.SharedRecordsDropped {
			break
		}
		obsoleteCount, obsoleteSize = obsoleteCount+1, obsoleteSize+earlier.size
	}
	size := l.retainedSize + int64(len(encoded)-obsoleteSize)
	if limit := l.options.FileSize / 2; size > limit {
		return fmt.Errorf("the records without a checkpoint would have %d bytes, above the limit of %d", size, limit)
	}
	retained.id, retained.openingBatch, l.retainedSize, l.payload = terms.ID, terms.OpeningBatch, size, payload
	retained.items = append(slices.Delete(retained.items, 0, obsoleteCount), retainedItem{lastIndex, len(encoded), wire.ComputeChecksum(0, encoded)})
	retained.encoded = append(slices.Delete(retained.encoded, 0, obsoleteSize), encoded...)
	return nil
}

// GetAddedSize returns the size of the records that wait for BeginBatch.
func (l *SharedLog) GetAddedSize() int { return len(l.payload) }

// SharedWrite holds the arguments of the Executor.WriteDurably of one batch.
type SharedWrite struct {
	File   vfs.File
	Data   []byte
	Offset int64
	number uint64
}

// WriteBatch makes the added records durable. It blocks. After an error of any step, the log must only be closed.
func (l *SharedLog) WriteBatch() error {
	write, err := l.BeginBatch()
	if err == nil {
		err = write.File.WriteDurably(write.Data, write.Offset)
	}
	return l.FinishBatch(write, err)
}

// BeginBatch is the part of WriteBatch before the write. Later records belong to the next batch, which must follow FinishBatch.
func (l *SharedLog) BeginBatch() (SharedWrite, error) {
	number := l.syncedBatch + 1
	if l.offset+getFramedSize(len(l.payload)) > l.options.FileSize {
		number, l.offset = getFirstBatch(getCycle(l.syncedBatch)+1), firstBatchOffset
		if err := l.repeatRetainedItems(); err != nil {
			return SharedWrite{}, err
		}
	}
	size := getFramedSize(len(l.payload))
	if int64(len(l.blocks)) < size {
		l.blocks = vfs.AllocateBlocks(int(size + size/4))
	}
	blocks := l.blocks[:size]
	framePayload(blocks, l.payload, l.reference.ID, number, l.offset)
	l.announceWrite()
	setWriteTime(blocks, len(l.payload), l.offset, l.directory.GetTime())
	l.payload = l.payload[:0]
	l.isWriting.Store(true)
	return SharedWrite{l.files.getFile(getCycle(number)), blocks, l.offset, number}, nil
}

// FinishBatch is the part of WriteBatch after the write, whose result is writeErr.
func (l *SharedLog) FinishBatch(write SharedWrite, writeErr error) error {
	if writeErr != nil {
		return writeErr
	}
	file, number, size := write.File, write.number, int64(len(write.Data))
	if linkCount, err := file.CountLinks(); err != nil || linkCount == 0 {
		return errors.Join(err, describeLostFile(l.reference.Path))
	}
	if !l.bootRecord.getBatchWord().Publish(l.syncedBatch, number) {
		return fmt.Errorf("the boot record of %s no longer holds batch %#x", l.reference.Path, l.syncedBatch)
	}
	l.syncedBatch, l.offset = number, l.offset+size
	// A pause may have made the write later than both recorded times.
	l.announceWrite()
	l.isWriting.Store(false)
	return nil
}

// repeatRetainedItems replaces the payload, whose items are retained too.
func (l *SharedLog) repeatRetainedItems() error {
	l.payload = l.payload[:0]
	for _, directoryID := range slices.Sorted(maps.Keys(l.grants)) {
		retained := l.grants[directoryID]
		l.payload = append(l.payload, retained.encoded...)
		encoded := l.payload[len(l.payload)-len(retained.encoded):]
		for _, item := range retained.items {
			if wire.ComputeChecksum(0, encoded[:item.size]) != item.checksum {
				return fmt.Errorf("the record that ends at index %d of directory %x was damaged in memory", item.lastIndex, directoryID)
			}
			encoded = encoded[item.size:]
		}
	}
	return nil
}

// announceWrite keeps the label recent enough to explain the timestamp of an interrupted write.
func (l *SharedLog) announceWrite() {
	if l.GetLabelLifetime() < 0 {
		l.RenewLabel()
	}
}

// SharedLabelLifetime is the result of GetLabelLifetime directly after RenewLabel.
const SharedLabelLifetime = time.Duration(writeTimeTolerance / 2)

// GetLabelLifetime returns the time after which BeginBatch and FinishBatch call RenewLabel.
func (l *SharedLog) GetLabelLifetime() time.Duration {
	return SharedLabelLifetime - time.Duration(l.directory.GetTime()-l.announcedTime.Load())
}

// RenewLabel records the present and the last synced batch. It blocks.
func (l *SharedLog) RenewLabel() {
	l.labelMutex.Lock()
	defer l.labelMutex.Unlock()
	now := l.directory.GetTime()
	// Every node on a file system without labels warns of that.
	_ = l.directory.SetLabel(wire.AppendUint(wire.AppendUint(nil, l.bootRecord.getBatchWord().GetPosition()), now))
	l.announcedTime.Store(now)
}

// VerifyFiles returns an error if a restarted node could take the log for lost or copied, as after mv or chmod -R. It blocks.
func (l *SharedLog) VerifyFiles() error {
	reader := sharedReader{reference: l.reference}
	defer reader.closeLog()
	if err := reader.openLog(l.options.FS, l.reference.Path); err != nil {
		return err
	}
	isLate := !l.isWriting.Load() && reader.stamps.modifyTime > l.announcedTime.Load()+writeTimeTolerance
	if stamps := reader.stamps; stamps.fingerprint != l.reference.Fingerprint || stamps.areTimesUnequal || isLate {
		return describeLostFile(l.reference.Path)
	}
	return nil
}

// Close writes nothing.
func (l *SharedLog) Close() error {
	l.files.closeFiles()
	return l.directory.Close()
}
