package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// listOrderedSpans covers the chains of all parts once.
func (s *Selection) listOrderedSpans() []span {
	firstNumbers := map[*chain]uint64{}
	for _, part := range s.parts {
		for _, current := range part.spans {
			firstNumbers[current.chain] = min(current.first, cmp.Or(firstNumbers[current.chain], current.first))
		}
	}
	var spans []changereader.Span[*chain]
	for _, c := range slices.SortedFunc(maps.Keys(firstNumbers), func(a, b *chain) int { return cmp.Or(a.shard-b.shard, cmp.Compare(a.firstSegment, b.firstSegment)) }) {
		spans = append(spans, changereader.Span[*chain]{Feed: c, First: firstNumbers[c]})
	}
	return convertSpans(s.index.moves.OrderSpans(spans))
}

// VisitChanges visits the records that the state at the end of the interval includes, and that at startTime does not, in the order of each shard and each key.
func (s *Selection) VisitChanges(ctx context.Context, startTime Time, visit func(shard int, record *kv.FeedRecord) error) error {
	for _, part := range s.parts {
		// A restore of Latest would continue from a later base, so these changes would not lead up to it.
		if s.target == Latest && (part.hasEnded || part.spans[len(part.spans)-1].last != 0) {
			return fmt.Errorf("the archived feed of the slots %v has a gap or an unfinished move after %v: pass that time as --to", part.slots, part.completeTime)
		}
	}
	type boundaries struct{ start, end timeBoundary }
	byChain := map[*chain]*boundaries{}
	for _, current := range s.listOrderedSpans() {
		b := cmp.Or(byChain[current.chain], &boundaries{timeBoundary{time: startTime}, timeBoundary{time: s.target}})
		byChain[current.chain] = b
		err := s.spools[current.chain].visitRecords(ctx, current.first, current.last, func(record *kv.FeedRecord, spooled *spooledSection) error {
			isEarlier, startErr := b.start.isInPrefix(record, spooled)
			isIncluded, endErr := b.end.isInPrefix(record, spooled)
			if err := cmp.Or(startErr, endErr); err != nil || isEarlier || !isIncluded {
				return err
			}
			return visit(current.shard, record)
		})
		if err != nil {
			return fmt.Errorf("shard %d: %w", current.shard, err)
		}
	}
	return nil
}
