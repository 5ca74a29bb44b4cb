package export

import (
	"encoding/csv"
	"errors"
	"hash/maphash"
	"io"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// rowWriter turns the records of one snapshot into rows.
type rowWriter struct {
	keyRows, holdRows *csv.Writer
	part              *Summary
	// getSnapshotTime must not return a time before the snapshot, so that no key expires early.
	getSnapshotTime func() time.Time
	// logStartTime is the wall time of log time 0.
	logStartTime time.Time
	// generations holds the balances with open holds, by the hash of their keys. Keys precede holds in a snapshot.
	generations map[uint64]kv.Generation
	seed        maphash.Seed
}

func newRowWriter(keyOutput, holdOutput io.Writer, part *Summary) *rowWriter {
	return &rowWriter{
		keyRows: csv.NewWriter(keyOutput), holdRows: csv.NewWriter(holdOutput), part: part,
		generations: map[uint64]kv.Generation{}, seed: maphash.MakeSeed(),
	}
}

func (w *rowWriter) writeRecord(stored kv.Record) error {
	switch stored.Kind {
	case kv.RecordHeader:
		w.logStartTime = w.getSnapshotTime().Add(-time.Duration(stored.Time))
	case kv.RecordKey:
		return w.writeKey(&stored)
	case kv.RecordHolds:
		return w.writeHolds(&stored)
	}
	return nil
}

func (w *rowWriter) convertTime(logTime raft.LogTime) time.Time {
	if logTime == 0 {
		return time.Time{}
	}
	return w.logStartTime.Add(time.Duration(logTime))
}

func (w *rowWriter) writeKey(stored *kv.Record) error {
	w.part.KeyCount++
	record := migrate.Record{Key: string(stored.Key), Value: string(stored.Value), ExpiryTime: w.convertTime(stored.Time)}
	record.IsHash = stored.GetType() == kv.TypeHash
	balance, isInteger := stored.GetBalance()
	if !isInteger {
		return w.keyRows.Write(csvfile.FormatRow(record, nil))
	}
	if balance.HoldCount > 0 {
		w.generations[maphash.Bytes(w.seed, stored.Key)] = balance.Generation
	}
	return w.keyRows.Write(csvfile.FormatRow(record, &balance))
}

func (w *rowWriter) writeHolds(stored *kv.Record) error {
	holds, err := stored.ListHolds()
	for _, hold := range holds {
		w.part.HoldCount++
		for _, share := range hold.Shares {
			if w.generations[maphash.Bytes(w.seed, share.Key)] != share.Generation {
				share.Held = 0
			}
			err = errors.Join(err, w.holdRows.Write(csvfile.FormatHoldRow(&hold, &share, w.convertTime(hold.Deadline))))
		}
	}
	return err
}

func (w *rowWriter) flushRows() error {
	w.keyRows.Flush()
	w.holdRows.Flush()
	return errors.Join(w.keyRows.Error(), w.holdRows.Error())
}
