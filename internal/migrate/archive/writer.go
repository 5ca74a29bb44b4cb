package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// maxPendingSize is the size of the buffered records from which no more are accepted.
	maxPendingSize = 64 << 20
	// maxClockStep is how far the writer's clock may go back without new bases. A restore would stop at the segments from before the step.
	maxClockStep = time.Second
)

var (
	errNewHistory  = errors.New("the feed has begun a new history")
	errNewEpoch    = errors.New("the shard was restored, recovered or created again")
	errNewShard    = errors.New("a new shard has the number of a retired one")
	errBufferFull  = errors.New("the buffer of the next segment is full")
	errOtherWriter = errors.New("another process writes to this archive")
	// errEpochAfterAbsence means no gap, because the last read found the shard retired or starting, and so without slots.
	errEpochAfterAbsence = fmt.Errorf("the shard was absent: %w", errNewEpoch)
	// errOtherIncarnation ends the archiver, because a client follows a full restore.
	errOtherIncarnation = errors.New("restart the command with a new location")
)

// writer turns batches of the feed into segments, and shard files into bases. It has no clock and no connection to the cluster.
type writer struct {
	*Archive
	source Source
	// baseHeaders maps a baseID to its *header, and confirmedBases has those that confirmBase has accepted.
	baseHeaders, confirmedBases sync.Map

	mutex sync.Mutex
	// pending holds the next section of each shard that has a chain.
	pending     map[int]*section
	pendingSize int
	// lastSegment is the number of the last durable segment, and storedTimes holds the last restorable time of each shard.
	lastSegment uint64
	storedTimes map[int]Time
	// lastLostSegment is the highest number that the store is known to have lost.
	lastLostSegment uint64
	// lastGapSegment is the last in which a base may have ended a gap. Slots that left its shard in that gap need a base of their target.
	lastGapSegment uint64
	// segmentTime is that of the last segment, and clockStepSegment the last before which the clock went back.
	segmentTime      Time
	clockStepSegment uint64
	// feedCount is that of the last FEEDS, or 0. A shard that release 0.4.0 has retired has no feed.
	feedCount int
	// lastBases has a firstSegment of 0 for a shard that needed none. baseCounts holds the number of records in each.
	lastBases  map[int]baseID
	baseCounts map[int]uint64
	// plannedSegments holds the firstSegment of each base in progress.
	plannedSegments map[int]uint64
	// plannedEnds and baseEnds hold the end of the chain when the base in progress and the last one were planned.
	plannedEnds, baseEnds map[int]kv.FeedID
	// isFirstRun is true until the archive has a base.
	isFirstRun bool
	// startCursors holds where the next chain of a shard begins, unless that is the end of its feed.
	startCursors map[int]string
}

// openWriter continues the chains of the last segment.
func (a *Archive) openWriter(ctx context.Context, source Source) (*writer, error) {
	w := &writer{
		Archive: a, source: source, pending: map[int]*section{}, storedTimes: map[int]Time{}, lastBases: map[int]baseID{},
		baseCounts: map[int]uint64{}, plannedSegments: map[int]uint64{}, startCursors: map[int]string{},
		plannedEnds: map[int]kv.FeedID{}, baseEnds: map[int]kv.FeedID{},
	}
	bases, err := a.listBases(ctx)
	if err != nil {
		return nil, err
	}
	var lastName string
	w.isFirstRun = len(bases) == 0
	for shard, ids := range bases {
		id := ids[len(ids)-1]
		w.lastBases[shard], w.lastSegment, lastName = id, max(w.lastSegment, id.firstSegment-1), id.formatName()
	}
	numbers, err := a.listSegments(ctx, w.lastSegment)
	if len(numbers) > 0 {
		w.lastSegment = numbers[len(numbers)-1]
		lastName = formatSegmentName(w.lastSegment)
	} else {
		w.lastLostSegment = w.lastSegment
	}
	if err != nil || lastName == "" {
		return w, err
	}
	last, err := a.readObject(ctx, lastName, a.verifyPayload)
	switch _, isOpenError := errors.AsType[openError](err); {
	case isOpenError:
		return nil, fmt.Errorf("cannot continue the archive: %w", err)
	case err != nil:
		return nil, fmt.Errorf("cannot continue the archive: %w; if that object is damaged, delete it", err)
	case last.Source != source:
		return nil, fmt.Errorf("the archive is of %v, but this is %v: use a new location", last.Source, source)
	case last.isEncrypted != (len(a.Recipients) > 0):
		return nil, fmt.Errorf("encryption cannot be turned on or off in an existing archive (encrypted: %t): check --recipients-file, or use a new location", last.isEncrypted)
	}
	w.segmentTime, w.lastGapSegment = last.time, w.lastSegment+1
	for _, stored := range last.sections {
		w.pending[stored.shard] = stored.newSuccessor()
		if id, hasBase := w.lastBases[stored.shard]; hasBase {
			if h, err := w.getBaseHeader(ctx, id); err == nil && h.describesMoves {
				w.baseCounts[stored.shard] = h.cursor.CountRecords()
			} else {
				delete(w.lastBases, stored.shard) // A new base is due.
			}
		}
	}
	w.updateStoredTimes(last.sections)
	return w, nil
}

func (s *section) newSuccessor() *section {
	return &section{
		shard: s.shard, chainID: s.chainID, start: s.end, end: s.end, completeTime: s.completeTime,
		absentTime: s.absentTime, arrivalNumber: s.arrivalNumber, epochKey: s.epochKey, timestamp: s.timestamp,
	}
}

// addShard precedes the first getCursor of shard.
func (w *writer) addShard(shard int) {
	completeTime := w.getCompleteTime()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, hasTime := w.storedTimes[shard]; !hasTime {
		w.storedTimes[shard] = 0
	}
	if w.pending[shard] != nil || w.isFirstRun {
		return
	}
	// Its first record may be a slots-in. A base proves nothing, because the writer may have been killed before the chain's first segment.
	w.startCursors[shard] = client.FeedOldest
	if _, hasBase := w.lastBases[shard]; !hasBase {
		w.storedTimes[shard] = completeTime
	}
}

// getCursor returns the position from which the feed of shard must be read.
func (w *writer) getCursor(shard int) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if pending := w.pending[shard]; pending != nil {
		return pending.end.String()
	}
	return cmp.Or(w.startCursors[shard], client.FeedEnd)
}

// endChain reports whether it has ended the chain of shard, which it does only once a segment has taken all its records.
// cause is the error of the last read or of addBatch.
func (w *writer) endChain(shard int, cause error) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch pending := w.pending[shard]; {
	case pending != nil && len(pending.records) > 0:
		return false
	case errors.Is(cause, errNewShard):
		w.startCursors[shard] = client.FeedOldest
	case errors.Is(cause, errNewEpoch): // The next record may be the first of a new shard.
		w.startCursors[shard] = pending.end.String()
	default:
		delete(w.startCursors, shard)
	}
	delete(w.pending, shard)
	return true
}

// addBatch buffers the batch that follows getCursor, or nothing if it fails.
func (w *writer) addBatch(batch client.FeedBatch) error {
	if actual := batch.Raw.Incarnation; actual != "" && w.source.Origin != 0 && actual != w.source.Origin.String() {
		return fmt.Errorf("a restore has begun incarnation %s, but the archive is of %v: %w", actual, w.source, errOtherIncarnation)
	}
	end, err := kv.ParseFeedID(batch.Cursor)
	if err != nil {
		return err
	}
	start := kv.FeedID{History: end.History, Number: end.Number - uint64(len(batch.Entries))}
	found, err := findSlotEvents(batch.Entries, start.Number+1)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pending := w.pending[batch.Shard]
	switch {
	case w.pendingSize >= maxPendingSize:
		return errBufferFull
	case len(batch.Entries) > 0 && batch.Entries[0].ID != (kv.FeedID{History: end.History, Number: start.Number + 1}).String():
		return errNewHistory
	case pending == nil:
		pending = &section{shard: batch.Shard, chainID: rand.Uint64(), start: start}
		w.pending[batch.Shard] = pending
	case end.History != pending.end.History && (pending.end != kv.FeedBeginning || !beginsOnEmptyShard(batch)):
		if start.Number == 0 && beginsOnEmptyShard(batch) {
			return errNewShard
		}
		return errNewHistory
	case pending.epochKey != 0 && batch.Raw.EpochKey != 0 && pending.epochKey != batch.Raw.EpochKey:
		if pending.absentTime > pending.completeTime {
			return errEpochAfterAbsence
		}
		return errNewEpoch
	}
	pending.epochKey = cmp.Or(batch.Raw.EpochKey, pending.epochKey)
	pending.events, pending.arrivalNumber = append(pending.events, found.events...), max(pending.arrivalNumber, found.arrivalNumber)
	for _, entry := range batch.Entries {
		pending.records = wire.AppendBytes(pending.records, entry.Data)
	}
	w.pendingSize += len(pending.records) - pending.size
	switch pending.end, pending.size = end, len(pending.records); {
	case batch.CompleteTime.IsZero():
	case batch.Raw.IsAbsent:
		pending.absentTime = Time(batch.CompleteTime.UnixMilli())
	default:
		pending.updateCompleteTime(Time(batch.CompleteTime.UnixMilli()), kv.Timestamp(batch.Raw.Timestamp))
		if batch.Raw.EpochKey != 0 { // The log time of a shard without writes is 0, which would stand for a read of release 0.4.0.
			pending.logTime, pending.replyTime = raft.LogTime(max(batch.Raw.LogTime, 1)), Time(batch.Raw.ReplyTime.UnixMilli())
		}
	}
	return nil
}

// findSlotEvents returns a section that has only events and an arrivalNumber.
func findSlotEvents(entries []client.FeedEntry, firstNumber uint64) (found section, err error) {
	var record kv.FeedRecord
	for index := 0; index < len(entries) && err == nil; index++ {
		if err = record.DecodeRecord(kv.FeedID{Number: firstNumber + uint64(index)}, entries[index].Data); err == nil {
			err = found.addEvent(&record)
		}
	}
	return found, err
}

// addEvent ignores a record that changes no slots.
func (s *section) addEvent(record *kv.FeedRecord) error {
	event, isEvent, err := record.DecodeEvent()
	if isEvent && event.Kind != changereader.SlotsOut {
		s.arrivalNumber = record.ID.Number
	}
	if isEvent && event.Kind != changereader.SlotsReset {
		s.events = append(s.events, slotEvent{record.ID.Number, record.Changes[0].Op, kv.MoveID(event.MoveID), event.Slots})
	}
	return err
}

// beginsOnEmptyShard takes the first batch of a feed.
func beginsOnEmptyShard(batch client.FeedBatch) bool {
	var record kv.FeedRecord
	return len(batch.Entries) > 0 && record.DecodeRecord(kv.FeedID{}, batch.Entries[0].Data) == nil && record.Changes[0].Op != kv.OpFeedStart
}

// encodedSegment is retried unchanged until it is stored.
type encodedSegment struct {
	header
	data bytes.Buffer
}

// takeSegment empties the buffer. The result must be stored before the next call.
func (w *writer) takeSegment(getTime func() Time) (*encodedSegment, error) {
	var parts []io.Reader
	w.mutex.Lock()
	s := &encodedSegment{header: header{Source: w.source, name: formatSegmentName(w.lastSegment + 1), time: getTime(), describesMoves: true}}
	if s.time < w.segmentTime.addDuration(-maxClockStep) {
		w.clockStepSegment = w.lastSegment + 1
	}
	w.segmentTime = s.time
	for _, shard := range slices.Sorted(maps.Keys(w.pending)) {
		pending := w.pending[shard]
		s.sections, parts = append(s.sections, *pending), append(parts, bytes.NewReader(pending.records))
		w.pending[shard] = pending.newSuccessor()
	}
	w.pendingSize = 0
	w.mutex.Unlock()
	return s, writeObject(&s.data, s.header, io.MultiReader(parts...), w.Recipients)
}

// storeSegment can be repeated after an error other than errOtherWriter.
func (w *writer) storeSegment(ctx context.Context, s *encodedSegment) error {
	if err := w.checkLastSegment(ctx); err != nil {
		return err
	}
	err := w.Store.CreateObject(ctx, s.name, bytes.NewReader(s.data.Bytes()), int64(s.data.Len()))
	if errors.Is(err, fs.ErrExist) {
		err = w.compareSegment(ctx, s)
	}
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastSegment++
	w.updateStoredTimes(s.sections)
	return nil
}

func (w *writer) updateStoredTimes(sections []section) {
	for _, stored := range sections {
		completeTime := max(stored.completeTime, stored.absentTime)
		base := w.lastBases[stored.shard]
		mayLackSlots := base.firstSegment <= w.lastGapSegment && w.baseCounts[stored.shard] < stored.arrivalNumber && stored.end != w.baseEnds[stored.shard]
		if base.chainID == stored.chainID && base.time <= completeTime && !w.isOutdated(base) && !mayLackSlots {
			w.storedTimes[stored.shard] = completeTime
		}
	}
}

// compareSegment succeeds if an earlier attempt, whose reply was lost, has stored s.
func (w *writer) compareSegment(ctx context.Context, s *encodedSegment) error {
	input, err := w.Store.OpenObject(ctx, s.name)
	if err != nil {
		return err
	}
	defer input.Close()
	stored, err := io.ReadAll(io.LimitReader(input, int64(s.data.Len())+1))
	if err == nil && !bytes.Equal(stored, s.data.Bytes()) {
		return fmt.Errorf("%w: it has stored %s", errOtherWriter, s.name)
	}
	return err
}

// getCompleteTime returns the time up to which every shard can be restored, or 0 if that is unknown.
func (w *writer) getCompleteTime() Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	completeTime := Latest
	for shard, storedTime := range w.storedTimes {
		if w.feedCount == 0 || shard < w.feedCount {
			completeTime = min(completeTime, storedTime)
		}
	}
	if completeTime == Latest {
		return 0
	}
	return completeTime
}

func (w *writer) setFeedCount(feedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.feedCount = feedCount
}
