package archive

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// interruptions holds the periods of a chain in which a restore or recover may have dropped writes that the writer had not read.
// An archiver or a node of release 0.4.0 states no epoch, so its chain continues across those until the first record of the new history.
type interruptions struct {
	// periods is in order. Each lies between two complete reads, except that the first may begin at time 1, before the first known read.
	periods []Interval
	// No record can clear the first permanentCount periods, because the feed was empty and so had no history to compare.
	permanentCount int
	// hasEpoch describes the last complete read, and hasFirstEpoch the first.
	hasEpoch, hasFirstEpoch bool
}

// addSection takes each section of the chain in order, with the completeTime of those before it.
func (i *interruptions) addSection(next *section, previousTime Time) {
	// These records were written after the previous complete read, and in the history of the earlier ones.
	if next.start != next.end {
		i.periods = i.periods[:i.permanentCount:i.permanentCount]
	}
	if next.completeTime <= previousTime {
		return
	}
	hasEpoch := next.epochKey != 0 && next.logTime != 0 // A section inherits epochKey, but not logTime.
	if previousTime == 0 {
		i.hasFirstEpoch = next.epochKey != 0
	}
	if hasEpoch && next.hasKeyOfInit {
		i.periods, i.permanentCount = nil, 0
	} else if next.completeTime-previousTime > maxReadInterval && (!hasEpoch || !i.hasEpoch) {
		if i.periods = append(i.periods, Interval{previousTime + 1, next.completeTime - 1}); next.start == kv.FeedBeginning {
			i.permanentCount = len(i.periods)
		}
	}
	i.hasEpoch = hasEpoch
}

// listUnproven returns the periods for slots whose state is known at startTime. isBaseCurrent is false if release 0.4.0 has stored their base.
func (i *interruptions) listUnproven(startTime Time, isBaseCurrent bool) (unproven []Interval) {
	for _, period := range i.periods {
		if period.First == 1 && i.hasFirstEpoch && isBaseCurrent {
			continue
		}
		if period.First = max(period.First, startTime+1); period.Last-period.First+2 > maxReadInterval {
			unproven = append(unproven, period)
		}
	}
	return unproven
}

func (l *lineage) checkInterruptions(interval Interval) error {
	for _, period := range l.unproven {
		if period.First <= interval.Last && period.Last >= interval.First {
			return fmt.Errorf("the archived feed of shard %d may have a gap from %v to %v: it was not read then, release 0.4.0 records no restore or recover, and no later record excludes one",
				l.spans[len(l.spans)-1].shard, period.First, period.Last)
		}
	}
	return nil
}
