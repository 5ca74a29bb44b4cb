package archive

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// chainReader follows one base through the segments. It alone decides which times that base can restore.
type chainReader struct {
	baseID
	base *header
	// cursor follows the last record of the base and of the accepted sections.
	cursor kv.FeedID
	// The base restores the times from its own to completeTime.
	completeTime Time
	// hasEnded is true once no further segment can continue the chain. err is set if damage is the cause.
	hasEnded bool
	err      error
}

func newChainReader(id baseID, base *header) *chainReader {
	return &chainReader{baseID: id, base: base, cursor: base.cursor}
}

// acceptSegment takes each segment in order. It returns the section that continues the chain, or nil. The
// first one may begin with records that the base includes.
func (c *chainReader) acceptSegment(s segment) *section {
	if c.hasEnded || s.lastNumber < c.firstSegment {
		return nil
	}
	if c.err = s.err; c.err == nil {
		c.err = s.checkSource(c.base.Source)
	}
	if c.hasEnded = c.err != nil; c.hasEnded {
		return nil
	}
	index, found := slices.BinarySearchFunc(s.sections, c.shard, func(other section, shard int) int { return other.shard - shard })
	if !found || s.sections[index].chainID != c.chainID {
		// The first segment may have been in transit when the chain began.
		c.hasEnded = s.number > c.firstSegment
		return nil
	}
	next := &s.sections[index]
	if countRecords(next.end) < countRecords(c.cursor) {
		return nil
	}
	if countRecords(next.start) > countRecords(c.cursor) || c.cursor != kv.FeedBeginning && next.end.History != c.cursor.History {
		c.hasEnded, c.err = true, fmt.Errorf("the records %v to %v in %s do not continue %v", next.start, next.end, s.name, c.cursor)
		return nil
	}
	c.cursor, c.completeTime = next.end, max(c.completeTime, next.completeTime)
	return next
}
