package archive

import (
	"context"
	"os"
	"slices"
	"sort"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// spool keeps the records of a chain in an unlinked file. It bounds the memory to that of the shards being replayed.
type spool struct {
	file     *os.File
	sections []spooledSection
	size     int64
}

type spooledSection struct {
	start, end kv.FeedID
	// The writer had none of the records at absenceTime, and all of them at receiveTime.
	absenceTime, receiveTime Time
	offset                   int64
	size                     int
}

func (s *spool) addSection(part *section, absenceTime, receiveTime Time) error {
	s.sections = append(s.sections, spooledSection{part.start, part.end, absenceTime, receiveTime, s.size, len(part.records)})
	s.size += int64(len(part.records))
	_, err := s.file.Write(part.records)
	return err
}

// visitRecords visits the numbers from first to last, or to the end if that is 0. s may be nil.
func (s *spool) visitRecords(ctx context.Context, first, last uint64, visit func(*kv.FeedRecord, *spooledSection) error) error {
	if s == nil {
		return nil
	}
	var buffer []byte
	for _, spooled := range s.sections[sort.Search(len(s.sections), func(index int) bool { return s.sections[index].end.Number >= first }):] {
		if last != 0 && spooled.start.CountRecords() >= last || ctx.Err() != nil {
			break
		}
		buffer = slices.Grow(buffer[:0], spooled.size)[:spooled.size]
		if _, err := s.file.ReadAt(buffer, spooled.offset); err != nil {
			return err
		}
		err := (&section{start: spooled.start, end: spooled.end, records: buffer}).visitRecords(func(record *kv.FeedRecord) error {
			if record.ID.Number < first || last != 0 && record.ID.Number > last {
				return nil
			}
			return visit(record, &spooled)
		})
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
