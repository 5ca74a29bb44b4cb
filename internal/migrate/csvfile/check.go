package csvfile

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

// maxHashCount bounds the memory of the search for duplicate keys, to 1 GiB. A larger file takes several passes.
const maxHashCount = 128 << 20

// minRowSize is the size of a key, a delimiter and a line break.
const minRowSize = 3

// progressRecordCount spreads the cost of a progress report, which reads the clock.
const progressRecordCount = 1024

// CheckRecords implements migrate.Source.
func (f *File) CheckRecords(ctx context.Context, addProgress func(int)) (migrate.Inventory, error) {
	return f.checkRecords(ctx, addProgress, maxHashCount)
}

func (f *File) checkRecords(ctx context.Context, addProgress func(int), hashCount int64) (inventory migrate.Inventory, err error) {
	var keys keyStatistics
	window := hashWindow{seed: maphash.MakeSeed(), last: math.MaxUint64, hashes: make([]uint64, 0, min(hashCount, f.info.Size()/minRowSize+4))}
	err = f.forEachRecord(ctx, 0, &keys, func(record migrate.Record) error {
		if inventory.RecordCount++; inventory.RecordCount%progressRecordCount == 0 {
			addProgress(progressRecordCount)
		}
		return window.addRecord(record)
	})
	if addProgress(int(inventory.RecordCount % progressRecordCount)); err != nil {
		return inventory, err
	}
	if err := keys.checkNumbers(); err != nil {
		return inventory, fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	if inventory.RecordCount == 0 && f.layout.indexes[columnChecksum] == noColumn {
		return inventory, fmt.Errorf("%s has no row after its header", f.file.Name())
	}
	if err := f.checkDuplicates(ctx, &window); err != nil {
		return inventory, err
	}
	digest := sha256.New()
	_, err = io.Copy(digest, f.newByteReader())
	inventory.Identity, inventory.LegacyIdentities = f.options.formatIdentity(digest.Sum(nil), ""), f.options.listLegacyIdentities(digest.Sum(nil))
	return inventory, err
}

// formatIdentity returns the text of release 0.4.0 if suffix is empty. It must not change, because it names the state file.
func (o Options) formatIdentity(digest []byte, suffix string) string {
	return fmt.Sprintf("%x csvfile.Options{Encoding:%q, Delimiter:%q, KeyColumn:%q, ValueColumn:%q, LimitColumn:%q, ReleasesHolds:%t, KeyPrefix:%q, KeySuffix:%q, "+
		"DecimalMark:%q, DecimalCount:%d, HasVerbatimKeys:%t, HasVerbatimValues:%t%s}", digest, o.Encoding, o.Delimiter, o.KeyColumn, o.ValueColumn, o.LimitColumn,
		o.ReleasesHolds, o.KeyPrefix, o.KeySuffix, o.DecimalMark, o.DecimalCount, o.HasVerbatimKeys, o.HasVerbatimValues, suffix)
}

// listLegacyIdentities also omits the options that a file can need only since release 0.4.0. Development builds of 0.5.0 added a suffix.
func (o Options) listLegacyIdentities(digest []byte) (identities []string) {
	for _, delimiter := range []string{o.Delimiter, ""} {
		for _, hasVerbatimKeys := range []bool{o.HasVerbatimKeys, false} {
			legacy := o
			legacy.Delimiter, legacy.HasVerbatimKeys = delimiter, hasVerbatimKeys
			for _, suffix := range []string{"", ", HasMultilineFields:false", ", HasMultilineFields:true"} {
				identities = append(identities, legacy.formatIdentity(digest, suffix))
			}
		}
	}
	return identities
}

// hashWindow collects the hashes of the keys from first to last. When hashes is full, it lowers last.
type hashWindow struct {
	seed        maphash.Seed
	first, last uint64
	hashes      []uint64
}

func (w *hashWindow) addRecord(record migrate.Record) error {
	if hash := maphash.String(w.seed, record.Key); w.first <= hash && hash <= w.last {
		if w.hashes = append(w.hashes, hash); len(w.hashes) == cap(w.hashes) {
			slices.Sort(w.hashes)
			// The element after the new last one stays, in case that it is equal.
			middle := len(w.hashes) / 2
			w.last, w.hashes = w.hashes[middle-1], w.hashes[:middle+1]
		}
	}
	return nil
}

// checkDuplicates continues after the first pass has filled window.
func (f *File) checkDuplicates(ctx context.Context, window *hashWindow) error {
	for {
		slices.Sort(window.hashes)
		for index, hash := range window.hashes {
			if index > 0 && hash == window.hashes[index-1] {
				if err := f.compareKeys(ctx, window.seed, hash); err != nil {
					return err
				}
			}
		}
		if window.last == math.MaxUint64 {
			return nil
		}
		window.first, window.last, window.hashes = window.last+1, math.MaxUint64, window.hashes[:0]
		if err := f.forEachRecord(ctx, 0, nil, window.addRecord); err != nil {
			return err
		}
	}
}

// compareKeys returns an error if two of the keys that have hash are equal.
func (f *File) compareKeys(ctx context.Context, seed maphash.Seed, hash uint64) error {
	lines := map[string]int{}
	return f.forEachRecord(ctx, 0, nil, func(record migrate.Record) error {
		if line, found := lines[record.Key]; found {
			return fmt.Errorf("the key is also on line %d", line)
		}
		if maphash.String(seed, record.Key) == hash {
			lines[record.Key] = record.Line
		}
		return nil
	})
}
