package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"os"
	"runtime"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Backup is a directory that has passed OpenBackup.
type Backup struct {
	Directory string
	Manifest  *Manifest
	// NeedsReassignment is set by RestoreShards if the restored shards serve nothing until their slots are reassigned.
	NeedsReassignment bool
	// Claims state which shard has served each slot of the backup, and under which version. They omit the files without a slot table.
	Claims []slot.Claim
	// Sources state where the copy of each slot ends in the feed of the shard that served it.
	Sources []SlotSource
	// OutdatedSlots is set by RestoreShards. Other shards serve these slots from logs that precede the backup's copy.
	OutdatedSlots slot.Set
	slotMap       *slot.Map
	// sections replaces Directory in a result of AssembleBackup.
	sections []fileSection
	// scratchDirectory is the argument of NewState.
	scratchDirectory string
}

// OpenBackup verifies every byte of the backup in directory, and decodes every record.
func OpenBackup(ctx context.Context, directory string) (*Backup, error) {
	manifest, err := loadManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &Backup{Directory: directory, Manifest: manifest}
	if b.slotMap, err = manifest.buildSlotMap(); err != nil {
		return nil, err
	}
	if err := runForShards(ctx, slot.ListShards(len(manifest.Shards)), runtime.GOMAXPROCS(0), b.verifyShard); err != nil {
		return nil, err
	}
	for shard := range manifest.Shards {
		if slots := b.slotMap.GetSlots(shard); len(slots) > 0 {
			table, feedEnd, err := readSlotTable(getShardPath(directory, shard))
			if err != nil {
				return nil, err
			}
			if b.Sources = append(b.Sources, SlotSource{Shard: shard, Slots: slots, FeedEnd: feedEnd}); manifest.statesSlots() {
				b.Claims = append(b.Claims, ListClaims(table, shard, slots)...)
			}
		}
	}
	return b, nil
}

// readSlotTable returns a zero table if the shard file at path has none.
func readSlotTable(path string) (table kv.SlotStatus, feedEnd kv.FeedID, err error) {
	file, err := os.Open(path)
	if err != nil {
		return table, feedEnd, err
	}
	defer file.Close()
	reader, err := shardfile.NewReader(file)
	if err != nil {
		return table, feedEnd, err
	}
	chunk, err := reader.ReadChunk()
	if err == nil {
		table, err = kv.FindSnapshotSlots(chunk)
	}
	if err == nil {
		feedEnd, _, err = kv.FindSnapshotCursor(chunk)
	}
	return table, feedEnd, err
}

// ListClaims returns the elements of Backup.Claims for slots, which shard serves with table.
func ListClaims(table kv.SlotStatus, shard int, slots slot.Set) (claims []slot.Claim) {
	for _, run := range table.Runs {
		if common := slots.ComputeIntersection(slot.Set{run.Range}); len(common) > 0 {
			claims = append(claims, slot.Claim{Shard: shard, Version: uint64(run.Version), Slots: common})
		}
	}
	return claims
}

func (b *Backup) verifyShard(ctx context.Context, shard int) error {
	path, expected, slots := getShardPath(b.Directory, shard), b.Manifest.Shards[shard], b.slotMap.GetSlots(shard)
	if !expected.hasFile() && len(slots) == 0 {
		return nil
	}
	actual, err := summarizeFile(ctx, path, &recordChecker{slots: slots, skipsOtherSlots: b.Manifest.statesSlots()})
	if actual.Slots = expected.Slots; err == nil && actual != expected {
		return fmt.Errorf("%s holds %+v, but %s lists %+v", path, actual, manifestName, expected)
	}
	return err
}

func summarizeFile(ctx context.Context, path string, checker *recordChecker) (summary ShardSummary, err error) {
	file, err := os.Open(path)
	if err != nil {
		return summary, err
	}
	defer file.Close()
	if summary, err = checker.summarizeShard(ctx, file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return summary, err
}

// digestWriter hashes and counts bytes.
type digestWriter struct {
	hash hash.Hash
	size int64
}

func (w *digestWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.hash.Write(data)
}

// summarizeShard reads a whole shard file, whose records must belong to slots.
func summarizeShard(ctx context.Context, input io.Reader, slots slot.Set) (ShardSummary, error) {
	return (&recordChecker{slots: slots}).summarizeShard(ctx, input)
}

func (c *recordChecker) summarizeShard(ctx context.Context, input io.Reader) (ShardSummary, error) {
	digest := &digestWriter{hash: sha256.New()}
	reader, err := shardfile.NewReader(io.TeeReader(input, digest))
	if err != nil {
		return ShardSummary{}, err
	}
	c.summary = ShardSummary{Index: reader.Header.Index, LogTime: reader.Header.LogTime}
	err = reader.VisitChunks(func(chunk []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if c.usesSlotTable && c.lastKind == 0 {
			if err := c.readFirstChunk(chunk); err != nil {
				return err
			}
		}
		return kv.DecodeSnapshotChunk(chunk, c.checkRecord)
	})
	if err == nil && c.lastKind != kv.RecordTrailer {
		err = fmt.Errorf("%w: the snapshot has no trailer", shardfile.ErrInvalid)
	}
	c.summary.Size, c.summary.SHA256 = digest.size, hex.EncodeToString(digest.hash.Sum(nil))
	return c.summary, err
}

// recordChecker counts the records of a snapshot, and verifies their order and slots.
type recordChecker struct {
	slots slot.Set
	// skipsOtherSlots accepts the records of other slots, without counting them.
	skipsOtherSlots bool
	// usesSlotTable lets a snapshot whose slot table is not initial set table, slots and skipsOtherSlots.
	usesSlotTable bool
	table         kv.SlotStatus
	// feedEnd is set with usesSlotTable, and timestamp always.
	feedEnd   kv.FeedID
	timestamp kv.Timestamp
	lastKind  kv.RecordKind
	summary   ShardSummary
}

func (c *recordChecker) readFirstChunk(chunk []byte) error {
	table, err := kv.FindSnapshotSlots(chunk)
	if !table.IsInitial() {
		c.table, c.slots, c.skipsOtherSlots = table, table.ListSlots(kv.SlotServed), true
		for index, run := range table.Runs { // mover.SelectBackupSlots takes version 0 for no copy.
			table.Runs[index].Version = max(run.Version, configuration.AdoptionID)
		}
	}
	if err == nil {
		c.feedEnd, _, err = kv.FindSnapshotCursor(chunk)
	}
	return err
}

func (c *recordChecker) checkRecord(record kv.Record) error {
	if (record.Kind == kv.RecordHeader) != (c.lastKind == 0) || record.Kind.GetRank() < c.lastKind.GetRank() || c.lastKind == kv.RecordTrailer {
		return fmt.Errorf("%w: a record of kind %d follows kind %d", shardfile.ErrInvalid, record.Kind, c.lastKind)
	}
	switch c.lastKind = record.Kind; record.Kind {
	case kv.RecordHeader:
		if c.timestamp = record.Timestamp; record.Time != c.summary.LogTime {
			return fmt.Errorf("%w: the snapshot has log time %d, but the header has %d", shardfile.ErrInvalid, record.Time, c.summary.LogTime)
		}
		return nil
	case kv.RecordTrailer:
		return nil
	}
	switch actual := record.GetSlot(); {
	case c.slots.Contains(actual) && record.Kind == kv.RecordKey:
		c.summary.KeyCount++
	case c.slots.Contains(actual):
		c.summary.RequestIDCount += int64(record.CountRequestIDs())
	case !c.skipsOtherSlots:
		return fmt.Errorf("%w: slot %d is outside the shard's slots %v", shardfile.ErrInvalid, actual, c.slots)
	}
	return nil
}
