package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// The change reader requires a consistent checkpoint: if a slots-in precedes its shard's cursor, so does the slots-out. FeedOldest and FeedEnd
// select a position in each shard separately, so this file finds those positions and the slot events after them, for computeFilters.

// batchReader returns the page of a shard after cursor. It waits while the shard is unavailable.
type batchReader func(ctx context.Context, shard int, cursor string) (FeedBatch, error)

func (c *Client) readFeedBatch(ctx context.Context, shard int, cursor string) (batch FeedBatch, err error) {
	err = (&feedReader{client: c, shardNumber: shard, format: "JSON"}).sendBatches(ctx, cursor, func(first FeedBatch) bool {
		batch = first
		return false
	})
	return batch, err
}

// slotStatus is what a shard reports of its slots.
type slotStatus struct {
	// hasMoved is false only if no slot has ever reached or left the shard.
	hasMoved bool
	// servedSlots is empty if they are unknown.
	servedSlots slot.Set
}

// slotReader waits while the shard is unavailable.
type slotReader func(ctx context.Context, shard int) (slotStatus, error)

func (c *Client) readSlotStatus(ctx context.Context, shard int) (slotStatus, error) {
	batch, err := c.readFeedBatch(ctx, shard, FeedEnd)
	return batch.status.slotStatus, err
}

// feedStart is the position at which a consumer begins to read one shard.
type feedStart struct {
	shard int
	// requested is the caller's cursor. Only FeedOldest and FeedEnd may skip records.
	requested, cursor string
	filter            feedFilter
	// page, unless nil, follows cursor. A busy shard trims its oldest records before they can be read again.
	page *FeedBatch
	// events holds the slot events up to scanCursor, and histories those of the records up to it.
	events     []slotEvent
	histories  []string
	scanCursor string
	hasChanged bool
	// servedSlots was read before the last scan.
	servedSlots slot.Set
}

type slotEvent struct {
	id, command string
	moveID      int64
	slots       slot.Set
}

// parseRecordCount returns the number of records up to a node's cursor.
func parseRecordCount(cursor string) uint64 {
	if cursor == FeedBeginning {
		return 0
	}
	_, text, _ := strings.Cut(cursor, "-")
	recordCount, _ := strconv.ParseUint(text, 10, 64)
	return recordCount
}

func parseHistory(cursor string) string {
	history, _, _ := strings.Cut(cursor, "-")
	return history
}

func (s *feedStart) addHistory(cursor string) {
	if history := parseHistory(cursor); cursor != FeedBeginning && !slices.Contains(s.histories, history) {
		s.histories = append(s.histories, history)
	}
}

func (s *feedStart) isFixed() bool { return s.requested != FeedOldest && s.requested != FeedEnd }

// isSkipped reports whether event was trimmed after its scan. Any other cursor precedes the scan, also if a new shard counts from 1 again.
func (s *feedStart) isSkipped(event slotEvent) bool {
	return s.requested == FeedOldest && parseRecordCount(event.id) <= parseRecordCount(s.cursor)
}

// isAheadOfScan is also true if the oldest record has a history that began after the scan, whose numbers can be lower.
func (s *feedStart) isAheadOfScan() bool {
	if s.requested != FeedOldest || s.cursor == FeedBeginning {
		return false
	}
	isHistoryNew := len(s.page.Entries) > 0 && !slices.Contains(s.histories, parseHistory(s.cursor))
	return isHistoryNew || parseRecordCount(s.cursor) > parseRecordCount(s.scanCursor)
}

// resolveCursor replaces FeedOldest or FeedEnd with the present position. It uses FeedBeginning if no record is trimmed.
func (s *feedStart) resolveCursor(ctx context.Context, read batchReader) error {
	if s.requested == FeedEnd && s.cursor == FeedEnd {
		page, err := read(ctx, s.shard, FeedEnd)
		s.cursor, s.scanCursor = page.Cursor, page.Cursor
		return err
	} else if s.requested != FeedOldest {
		return nil
	}
	if s.cursor == FeedOldest || s.cursor == FeedBeginning {
		if page, err := read(ctx, s.shard, FeedBeginning); !errors.Is(err, ErrFeedTrimmed) {
			s.cursor, s.page = FeedBeginning, &page
			return err
		}
	}
	page, err := read(ctx, s.shard, FeedOldest)
	if s.cursor, s.page = page.Cursor, &page; len(page.Entries) > 0 {
		s.cursor = fmt.Sprint(parseHistory(page.Entries[0].ID), "-", parseRecordCount(page.Entries[0].ID)-1)
	}
	return err
}

// scanEvents continues to the end of the feed, and sets hasChanged if events has changed.
func (s *feedStart) scanEvents(ctx context.Context, read batchReader) error {
	s.hasChanged = false
	for isFirstPage := true; ; isFirstPage = false {
		page, err := read(ctx, s.shard, s.scanCursor)
		if errors.Is(err, ErrFeedTrimmed) && isFirstPage && !s.isFixed() { // The scan has waited for another shard.
			s.events, s.hasChanged = nil, true
			if page, err = read(ctx, s.shard, s.requested); s.requested == FeedEnd {
				s.cursor = page.Cursor
			}
		}
		if err != nil {
			return err
		}
		if len(page.Entries) > 0 && parseRecordCount(page.Entries[0].ID) <= parseRecordCount(s.scanCursor) { // A new shard continues a retired one's stream.
			s.events, s.hasChanged = nil, true
		}
		for _, entry := range page.Entries {
			if s.addHistory(entry.ID); !isSlotEvent(entry) {
				continue
			}
			record, err := entry.DecodeRecord()
			if err != nil {
				return err
			}
			slots, err := slot.ParseSet(record.Key)
			if err != nil {
				return fmt.Errorf("decode the slots of feed record %s: %w", entry.ID, err)
			}
			s.events, s.hasChanged = append(s.events, slotEvent{entry.ID, record.Command, record.Amount, slots}), true
		}
		if s.scanCursor = page.Cursor; !page.CompleteTime.IsZero() {
			return nil
		}
	}
}

// feedStarts is indexed by shard number.
type feedStarts []*feedStart

func newFeedStart(checkpoint FeedCheckpoint, shard int) (*feedStart, error) {
	cursor, filter, err := parseFilteredCursor(cmp.Or(checkpoint[shard], FeedBeginning))
	return &feedStart{shard: shard, requested: cursor, cursor: cursor, filter: filter, scanCursor: cursor}, err
}

// resolveFeedStarts returns the positions and filters of the first shardCount shards. It waits for all of them. readSlots may be nil.
func resolveFeedStarts(ctx context.Context, read batchReader, readSlots slotReader, checkpoint FeedCheckpoint, shardCount int) (feedStarts, error) {
	starts := make(feedStarts, shardCount)
	var err error
	for shard := range starts {
		if starts[shard], err = newFeedStart(checkpoint, shard); err != nil {
			return nil, err
		}
	}
	visitStarts := func(visit func(*feedStart, context.Context, batchReader) error) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, start := range starts {
			group.Go(func() error { return visit(start, ctx, read) })
		}
		return group.Wait()
	}
	err = visitStarts((*feedStart).resolveCursor)
	if err != nil || shardCount == 1 || !slices.ContainsFunc(starts, func(s *feedStart) bool { return s.cursor != FeedBeginning }) {
		return starts, err
	}
	// The shards are read at different times. A repeated scan without a new event proves that all events existed at one time.
	for isRepeated := false; ; isRepeated = true {
		err := visitStarts(func(s *feedStart, ctx context.Context, read batchReader) error {
			if readSlots != nil && isRepeated {
				status, err := readSlots(ctx, s.shard)
				if s.servedSlots = status.servedSlots; err != nil {
					return err
				}
			}
			return s.scanEvents(ctx, read)
		})
		if err != nil {
			return nil, err
		}
		if !isRepeated || slices.ContainsFunc(starts, func(s *feedStart) bool { return s.hasChanged }) {
			continue
		}
		if err := visitStarts((*feedStart).resolveCursor); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(starts, (*feedStart).isAheadOfScan) {
			return starts, starts.computeFilters()
		}
	}
}

// feedStarter selects the start of each shard for one FollowFeed.
type feedStarter struct {
	checkpoint FeedCheckpoint
	read       batchReader
	readSlots  slotReader
	// countShards and send belong to resolveAllShards.
	countShards func(context.Context) (int, error)
	send        func(FeedBatch) bool

	// probes holds the result of probeShard, as a function that calls it once, by shard.
	probes sync.Map
	// once guards starts and err, which are the result of resolveAllShards.
	once   sync.Once
	starts feedStarts
	err    error
}

// selectStart waits for the other shards only if the checkpoint has a FeedOldest, and slots may have reached or left shard.
func (s *feedStarter) selectStart(ctx context.Context, shard int) (*feedStart, error) {
	if !slices.Contains(slices.Collect(maps.Values(s.checkpoint)), FeedOldest) {
		return newFeedStart(s.checkpoint, shard)
	}
	if start, err := s.probeShard(ctx, shard); start != nil || err != nil {
		return start, err
	}
	s.once.Do(func() { s.starts, s.err = s.resolveAllShards(ctx) })
	if s.err != nil {
		return nil, s.err
	} else if shard < len(s.starts) {
		return s.starts[shard], nil
	}
	return newFeedStart(s.checkpoint, shard)
}

// probeShard returns nil unless no slot had reached or left shard after the read of its first page. Repeated calls return the same result.
func (s *feedStarter) probeShard(ctx context.Context, shard int) (*feedStart, error) {
	probe, _ := s.probes.LoadOrStore(shard, sync.OnceValues(func() (*feedStart, error) {
		start, err := newFeedStart(s.checkpoint, shard)
		if err != nil {
			return nil, err
		}
		page, err := s.read(ctx, shard, start.cursor)
		if start.page = &page; err != nil {
			return nil, err
		}
		if status, err := s.readSlots(ctx, shard); err != nil || status.hasMoved {
			return nil, err
		}
		return start, nil
	}))
	return probe.(func() (*feedStart, error))()
}

// resolveAllShards finds the position of each FeedOldest, and sends it as an empty batch, so that the consumer's
// checkpoint is consistent before the first record of a shard whose slots have changed.
func (s *feedStarter) resolveAllShards(ctx context.Context) (feedStarts, error) {
	shardCount, err := s.countShards(ctx)
	if err != nil {
		return nil, err
	}
	shardCount = max(shardCount, s.checkpoint.CountShards())
	hasStarted := make([]bool, shardCount)
	for shard := range shardCount {
		start, err := s.probeShard(ctx, shard)
		if hasStarted[shard] = start != nil; err != nil {
			return nil, err
		}
	}
	starts, err := resolveFeedStarts(ctx, s.read, s.readSlots, s.checkpoint, shardCount)
	if err != nil {
		return nil, err
	}
	for shard, start := range starts {
		if !start.isFixed() && !hasStarted[shard] && !s.send(FeedBatch{Shard: shard, Cursor: start.filter.formatCursor(start.cursor)}) {
			return nil, context.Cause(ctx)
		}
	}
	return starts, nil
}
