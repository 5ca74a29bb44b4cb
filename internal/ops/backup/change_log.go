package backup

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// errFeedGap means that the records between a copy and the cut are unknown. Another attempt copies all shards again.
var errFeedGap = errors.New("the change feed does not lead from the copies to one cut")

// changeLog holds the output of a changereader.Reader, so the records of each slot are in order.
type changeLog struct {
	// file holds the records, each after its length.
	file *os.File
	size int64
	runs []recordRun
	// timestamps holds the resolved timestamp of each shard's own records.
	timestamps map[int]kv.Timestamp
}

// recordRun locates consecutive records of one shard, of which last is the last. A slots-out or slots-in is a run of its own.
type recordRun struct {
	shard       int
	last        kv.FeedID
	recordCount int
	offset      int64
	size        int
	// event is nil for other records.
	event *moveEvent
}

type moveEvent struct {
	changereader.Event
	timestamp kv.Timestamp
	logTime   raft.LogTime
}

type encodedRecord struct {
	id      kv.FeedID
	encoded []byte
}

func (l *changeLog) addBatch(batch changereader.Batch[encodedRecord]) error {
	first := 0
	for _, event := range batch.Events {
		var record kv.FeedRecord
		err := errors.Join(l.addRun(batch.Shard, batch.Records[first:event.Index], nil), record.DecodeRecord(kv.FeedID{}, batch.Records[event.Index].encoded))
		if first = event.Index + 1; err == nil {
			err = l.addRun(batch.Shard, batch.Records[event.Index:first], &moveEvent{event, record.Timestamp, record.LogTime})
		}
		if err != nil {
			return err
		}
	}
	return l.addRun(batch.Shard, batch.Records[first:], nil)
}

func (l *changeLog) addRun(shard int, records []encodedRecord, event *moveEvent) error {
	if len(records) == 0 {
		return nil
	}
	var data []byte
	for _, record := range records {
		data = wire.AppendBytes(data, record.encoded)
	}
	l.runs = append(l.runs, recordRun{shard, records[len(records)-1].id, len(records), l.size, len(data), event})
	l.size += int64(len(data))
	_, err := l.file.Write(data)
	return err
}

// slotCopy states that a snapshot of shard has slots as they were after the first recordCount records of its feed.
type slotCopy struct {
	shard       int
	slots       slot.Set
	recordCount uint64
}

// slotOwner describes the slots of a copy that one shard serves.
type slotOwner struct {
	slots slot.Set
	// timeOffset converts the shard's log time to that of the copy.
	timeOffset raft.LogTime
}

// A lineage of a changeLog has a feed for each shard. Its record numbers are the indexes of runs plus one.
type lineage = changereader.Lineage[int]

func (l *changeLog) getEvent(number uint64) *moveEvent { return l.runs[number-1].event }

// traceSlots returns the lineages of the slots of base up to cut. It fails unless the log has all their records.
func (l *changeLog) traceSlots(base slotCopy, cut kv.Timestamp) ([]lineage, error) {
	var moves changereader.MoveIndex[int]
	first := uint64(1)
	for index := range l.runs {
		switch run, number := &l.runs[index], uint64(index+1); {
		case run.shard == base.shard && run.last.Number <= base.recordCount:
			first = number + 1
		case run.event != nil:
			moves.AddEvent(run.shard, number, run.event.Event)
		}
	}
	lineages := moves.TraceSlots(base.shard, first, base.slots)
	for index := range lineages {
		if err := l.endAtCut(&lineages[index], cut); err != nil {
			return nil, err
		}
	}
	return lineages, nil
}

// endAtCut removes the spans that begin after cut.
func (l *changeLog) endAtCut(traced *lineage, cut kv.Timestamp) error {
	for index := 0; ; index++ {
		current := traced.Spans[index]
		switch {
		case current.Last == 0 && l.timestamps[current.Feed] < cut:
			return fmt.Errorf("%w: the records of the slots %v end in shard %d", errFeedGap, traced.Slots, current.Feed)
		case current.Last == 0 || l.getEvent(current.Last).timestamp > cut || defect.Cut == defect.CutIgnoresMoves:
		case index+1 == len(traced.Spans) || traced.Spans[index+1].First < current.Last:
			return fmt.Errorf("%w: the slots %v have no slots-in of move %d", errFeedGap, traced.Slots, l.getEvent(current.Last).MoveID)
		case l.getEvent(traced.Spans[index+1].First).timestamp <= cut:
			continue
		}
		traced.Spans = traced.Spans[:index+1]
		return nil
	}
}

// followSlots visits the runs that continue the slots of base, across their moves up to cut. isContiguous is true while those
// runs also continue the whole feed of its shard. It fails unless the log has every such record up to cut.
func (l *changeLog) followSlots(base slotCopy, cut kv.Timestamp, visit func(run *recordRun, owner slotOwner, isContiguous bool) error) (err error) {
	lineages, err := l.traceSlots(base, cut)
	// releaseTimes holds the converted time of each slots-out.
	owners, releaseTimes, isContiguous := map[int]slotOwner{base.shard: {slots: base.slots}}, map[uint64]raft.LogTime{}, true
	for index := 0; index < len(l.runs) && err == nil; index++ {
		run, number := &l.runs[index], uint64(index+1)
		owner := owners[run.shard]
		if run.shard == base.shard && run.last.Number <= base.recordCount {
			continue
		} else if run.event == nil {
			if len(owner.slots) > 0 {
				err = visit(run, owner, isContiguous)
			}
			continue
		}
		for _, traced := range lineages {
			for spanIndex, current := range traced.Spans {
				if current.Last == number {
					owner.slots, releaseTimes[number] = owner.slots.ComputeDifference(traced.Slots), run.event.logTime+owner.timeOffset
				} else if spanIndex > 0 && current.First == number {
					if len(owner.slots) == 0 && run.shard != base.shard {
						owner.timeOffset = roundUpTime(releaseTimes[traced.Spans[spanIndex-1].Last] - run.event.logTime)
					}
					owner.slots = owner.slots.ComputeUnion(traced.Slots)
				}
			}
		}
		owners[run.shard], isContiguous = owner, isContiguous && run.shard != base.shard
	}
	return err
}

// roundUpTime returns a multiple of a millisecond, so that expiry times remain such multiples.
func roundUpTime(logTime raft.LogTime) raft.LogTime {
	return raft.LogTime(time.Duration(logTime).Truncate(time.Millisecond) + time.Millisecond)
}

// visitRecords visits the records that bring base to cut. Their log times are those of their shards.
func (l *changeLog) visitRecords(base slotCopy, cut kv.Timestamp, visit func(record *kv.FeedRecord, owner slotOwner, isContiguous bool) error) error {
	var record kv.FeedRecord
	var data []byte
	return l.followSlots(base, cut, func(run *recordRun, owner slotOwner, isContiguous bool) error {
		data = append(data[:0], make([]byte, run.size)...)
		if _, err := l.file.ReadAt(data, run.offset); err != nil {
			return err
		}
		reader, id := wire.NewReader(data), kv.FeedID{History: run.last.History, Number: run.last.Number - uint64(run.recordCount)}
		for reader.Len() > 0 {
			id.Number++
			err := record.DecodeRecord(id, reader.ReadBytes())
			isCopied := run.shard == base.shard && id.Number <= base.recordCount
			if err == nil && !isCopied && (record.Timestamp <= cut || defect.Cut == defect.CutIncludesLaterRecords) {
				err = visit(&record, owner, isContiguous)
			}
			if err != nil {
				return fmt.Errorf("feed record %v of shard %d: %w", id, run.shard, err)
			}
		}
		return nil
	})
}

// applyRecord changes only the owner's slots in state, and adds nothing to its feed.
func (o slotOwner) applyRecord(state *kv.State, record *kv.FeedRecord) {
	// Another shard's records may have advanced the log time further. No lifetime may begin before that.
	if record.LogTime += o.timeOffset; record.LogTime < state.GetTime() {
		record.LogTime += roundUpTime(state.GetTime() - record.LogTime)
	}
	state.ApplySlotRecord(record, o.slots)
}
