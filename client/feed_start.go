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

	"golang.org/x/sync/errgroup"
)

// feedOrder requires a consistent checkpoint: if a slots-in precedes its shard's cursor, so does the slots-out. FeedOldest and FeedEnd
// select a position in each shard separately, so this file advances the source of each such move past its slots-out.

// batchReader returns the page of a shard after cursor. It waits while the shard is unavailable.
type batchReader func(ctx context.Context, shard int, cursor string) (FeedBatch, error)

func (c *Client) readFeedBatch(ctx context.Context, shard int, cursor string) (batch FeedBatch, err error) {
	err = (&feedReader{client: c, shardNumber: shard, format: "JSON"}).sendBatches(ctx, cursor, func(first FeedBatch) bool {
		batch = first
		return false
	})
	return batch, err
}

// feedStart is the position at which a consumer begins to read one shard.
type feedStart struct {
	shard int
	// requested is the caller's cursor. Only FeedOldest and FeedEnd may advance.
	requested, cursor string
	// page, unless nil, follows cursor. A busy shard trims its oldest records before they can be read again.
	page *FeedBatch
	// events holds the slot events up to scanCursor.
	events     []slotEvent
	scanCursor string
	hasChanged bool
}

type slotEvent struct {
	id, command string
	moveID      int64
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

func (s *feedStart) isFixed() bool { return s.requested != FeedOldest && s.requested != FeedEnd }

func (s *feedStart) isSkipped(event slotEvent) bool {
	return parseRecordCount(event.id) <= parseRecordCount(s.cursor)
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
		history, _, _ := strings.Cut(page.Entries[0].ID, "-")
		s.cursor = fmt.Sprint(history, "-", parseRecordCount(page.Entries[0].ID)-1)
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
		for _, entry := range page.Entries {
			if !isSlotEvent(entry) {
				continue
			}
			record, err := entry.DecodeRecord()
			if err != nil {
				return err
			}
			s.events, s.hasChanged = append(s.events, slotEvent{entry.ID, record.Command, record.Amount}), true
		}
		if s.scanCursor = page.Cursor; !page.CompleteTime.IsZero() {
			return nil
		}
	}
}

// feedStarts is indexed by shard number.
type feedStarts []*feedStart

// resolveFeedStarts returns consistent positions for the first shardCount shards. It waits for all of them.
func resolveFeedStarts(ctx context.Context, read batchReader, checkpoint FeedCheckpoint, shardCount int) (starts feedStarts, err error) {
	for shard := range shardCount {
		cursor := cmp.Or(checkpoint[shard], FeedBeginning)
		starts = append(starts, &feedStart{shard: shard, requested: cursor, cursor: cursor, scanCursor: cursor})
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
		if err := visitStarts((*feedStart).scanEvents); err != nil {
			return nil, err
		}
		if !isRepeated || slices.ContainsFunc(starts, func(s *feedStart) bool { return s.hasChanged }) {
			continue
		}
		if err := visitStarts((*feedStart).resolveCursor); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(starts, func(s *feedStart) bool { return parseRecordCount(s.cursor) > parseRecordCount(s.scanCursor) }) {
			return starts, starts.advanceSources()
		}
	}
}

// advanceSources repeats until no cursor changes, because an advance can skip a further slots-in.
func (starts feedStarts) advanceSources() error {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, source := range starts {
			advanceCursor := func(cursor string) {
				if parseRecordCount(cursor) > parseRecordCount(source.cursor) {
					source.cursor, source.page, hasAdvanced = cursor, nil, true
				}
			}
			for _, event := range source.events {
				if event.command != "slots-out" || source.isSkipped(event) || !starts.maySkipArrival(source, event.moveID) {
					continue
				}
				if source.isFixed() {
					return fmt.Errorf("%w: the cursor %s of shard %d precedes the slots-out %s, and the cursor %q of another shard may follow its slots-in: "+
						"use %[5]q for both", ErrFeedTrimmed, source.cursor, source.shard, event.id, FeedOldest)
				}
				advanceCursor(event.id)
			}
			// A slots-reset names no source, so it follows the earlier records of every other shard.
			if resetID := starts.findSkippedReset(source); resetID > 0 && !source.isFixed() {
				if index := slices.IndexFunc(source.events, func(event slotEvent) bool { return event.moveID >= resetID }); index >= 0 {
					advanceCursor(source.events[index].id)
				} else {
					advanceCursor(source.scanCursor)
				}
			}
		}
	}
	return nil
}

// maySkipArrival reports whether the slots-in of moveID can precede the cursor of its shard. It can also be absent, during the move or after a restore.
func (starts feedStarts) maySkipArrival(source *feedStart, moveID int64) (maySkip bool) {
	for _, target := range starts {
		if slices.ContainsFunc(target.events, func(e slotEvent) bool { return e.command == "slots-in" && e.moveID == moveID && !target.isSkipped(e) }) {
			return false
		}
		if target == source || target.cursor == FeedBeginning || source.isFixed() && target.isFixed() {
			continue
		}
		// The IDs in a shard's feed increase.
		maySkip = maySkip || !slices.ContainsFunc(target.events, func(e slotEvent) bool { return e.moveID < moveID && !target.isSkipped(e) })
	}
	return maySkip
}

// findSkippedReset returns the highest ID of a scanned slots-reset before the cursor of a shard other than source, or 0.
func (starts feedStarts) findSkippedReset(source *feedStart) (resetID int64) {
	for _, target := range starts {
		for _, event := range target.events {
			if target != source && event.command == "slots-reset" && target.isSkipped(event) {
				resetID = max(resetID, event.moveID)
			}
		}
	}
	return resetID
}

// resolveOldestCursors finds the position of each FeedOldest in checkpoint, and sends it as an empty batch, so that the consumer's
// checkpoint is consistent before the first record. It returns nil if checkpoint has no FeedOldest.
func (c *Client) resolveOldestCursors(ctx context.Context, checkpoint FeedCheckpoint, send func(FeedBatch) bool) (feedStarts, error) {
	if !slices.Contains(slices.Collect(maps.Values(checkpoint)), FeedOldest) {
		return nil, nil
	}
	feeds, err := c.listFeeds(ctx)
	if err != nil {
		return nil, err
	}
	starts, err := resolveFeedStarts(ctx, c.readFeedBatch, checkpoint, max(feeds.countShards(), checkpoint.CountShards()))
	if err != nil {
		return nil, err
	}
	for _, start := range starts {
		if !start.isFixed() && !send(FeedBatch{Shard: start.shard, Cursor: start.cursor}) {
			return nil, context.Cause(ctx)
		}
	}
	return starts, nil
}
