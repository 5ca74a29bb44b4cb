package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// chain is what consecutive, intact segments hold of one chain of the writer.
type chain struct {
	shard                     int
	id                        uint64
	start, end                kv.FeedID
	firstSegment, lastSegment uint64
	completeTime              Time
	interruptions             interruptions
	// absenceTimes is indexed by the number of a slots-out. Every write that was acknowledged before the time precedes that record.
	absenceTimes map[uint64]Time
	// hasEnded is true once no further segment can continue it. err is set if damage is the cause.
	hasEnded bool
	err      error
}

// span is the part of a chain in which its shard serves some slots.
type span struct {
	*chain
	// first is the number of the slots-in, or of the record after the base. last is that of the slots-out, or 0.
	first, last uint64
	// enteringID is that of the slots-in, or 0.
	enteringID kv.MoveID
}

func convertSpans(traced []changereader.Span[*chain]) (spans []span) {
	for _, current := range traced {
		spans = append(spans, span{current.Feed, current.First, current.Last, kv.MoveID(current.EnteringID)})
	}
	return spans
}

// lineage is the history of slots that share a base and all later moves.
type lineage struct {
	base  *base
	slots slot.Set
	spans []span
	// claims is set by the replay to the part's elements of backup.Backup.Claims.
	claims []slot.Claim
	// source is set by the replay to the part's element of backup.Backup.Sources.
	source backup.SlotSource
	// The slots can be restored from the time of the base to completeTime.
	completeTime Time
	// unproven holds the exceptions, in order.
	unproven []Interval
	hasEnded bool
	err      error
}

// chainIndex follows bases through the headers of the segments. It alone decides which times can be restored.
type chainIndex struct {
	source Source
	// chains holds those of each shard in order.
	chains      map[int][]*chain
	moves       changereader.MoveIndex[*chain]
	unusable    []segment
	lastSegment uint64
}

func newChainIndex(source Source) *chainIndex {
	return &chainIndex{source: source, chains: map[int][]*chain{}}
}

// addSegment takes each segment in order. Unless visit is nil, it gets each section before that is added to its chain.
func (x *chainIndex) addSegment(s segment, visit func(*chain, *section)) {
	if x.lastSegment = s.lastNumber; s.err == nil {
		s.err = s.checkSource(x.source)
	}
	if s.err != nil {
		x.unusable, s.header = append(x.unusable, s), &header{}
	}
	for index := range s.sections {
		next := &s.sections[index]
		c := x.findChain(s, next)
		if visit != nil {
			visit(c, next)
		}
		for _, event := range next.events {
			kind := changereader.SlotsIn
			if event.op == kv.OpSlotsOut {
				kind, c.absenceTimes[event.number] = changereader.SlotsOut, c.completeTime
			}
			x.moves.AddEvent(c, event.number, changereader.Event{Kind: kind, MoveID: uint64(event.moveID), Slots: event.slots})
		}
		c.interruptions.addSection(next, c.completeTime)
		c.end, c.lastSegment, c.completeTime = next.end, s.number, cmp.Or(next.completeTime, c.completeTime)
	}
	for _, chains := range x.chains {
		if c := chains[len(chains)-1]; !c.hasEnded && c.lastSegment < s.number {
			c.hasEnded, c.err = true, s.err
		}
	}
}

// findChain returns the chain that next continues or begins.
func (x *chainIndex) findChain(s segment, next *section) *chain {
	if chains := x.chains[next.shard]; len(chains) > 0 {
		c := chains[len(chains)-1]
		if !c.hasEnded && c.id == next.chainID {
			if next.start == c.end {
				return c
			}
			c.err = fmt.Errorf("the records %v to %v in %s do not continue %v", next.start, next.end, s.name, c.end)
		}
		c.hasEnded = true
	}
	c := &chain{shard: next.shard, id: next.chainID, start: next.start, firstSegment: s.number, absenceTimes: map[uint64]Time{}}
	x.chains[next.shard] = append(x.chains[next.shard], c)
	return c
}

// followBase divides slots, which b serves, by their later moves.
func (x *chainIndex) followBase(b *base, slots slot.Set) []lineage {
	// The first segment may have been in transit when the chain began.
	l, firstNeeded := lineage{base: b, slots: slots, hasEnded: x.lastSegment > b.firstSegment}, b.firstSegment+1
	index := slices.IndexFunc(x.chains[b.shard], func(c *chain) bool { return c.id == b.chainID && c.lastSegment >= b.firstSegment })
	if index >= 0 {
		firstNeeded = max(b.firstSegment, x.chains[b.shard][index].firstSegment)
	}
	for _, s := range x.unusable {
		if s.lastNumber >= b.firstSegment && s.number <= firstNeeded {
			l.hasEnded, l.err = true, s.err
			return []lineage{l}
		}
	}
	if index < 0 {
		return []lineage{l}
	}
	switch c, cursor := x.chains[b.shard][index], b.header.cursor; {
	// The shard may have begun another history during the copy, which ends the chain.
	case c.end.CountRecords() < cursor.CountRecords() || cursor != kv.FeedBeginning && c.end.History != cursor.History:
		l.hasEnded, l.err = c.hasEnded, c.err
	case c.start.CountRecords() > cursor.CountRecords():
		l.hasEnded = true
	default:
		return x.followMoves(l, c, cursor.CountRecords()+1)
	}
	return []lineage{l}
}

// followMoves extends root from the record first of c.
func (x *chainIndex) followMoves(root lineage, c *chain, first uint64) (lineages []lineage) {
	for _, traced := range x.moves.TraceSlots(c, first, root.slots) {
		l := root
		l.slots, l.spans = traced.Slots, convertSpans(traced.Spans)
		for _, current := range l.spans {
			l.completeTime = max(l.completeTime, current.absenceTimes[current.last])
		}
		last := l.spans[len(l.spans)-1]
		if l.hasEnded, l.err = last.err != nil, last.err; last.last == 0 {
			l.unproven = last.interruptions.listUnproven(max(l.base.time, l.completeTime), l.base.header.describesMoves)
			l.completeTime, l.hasEnded = max(l.completeTime, last.completeTime), last.hasEnded
		}
		lineages = append(lineages, l)
	}
	return lineages
}
