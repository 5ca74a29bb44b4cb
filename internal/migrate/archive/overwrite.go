package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// probeName is that of an object that exists only during probeOverwriting.
const probeName = "partial/conditional-write"

// overwriteAudit finds the gaps that two writers leave on a service that ignores If-None-Match. It judges the stored
// segments as a restore does, so it also finds those from before the start of the process. It is not safe for concurrent use.
type overwriteAudit struct {
	*writer
	isProbed, allowsOverwriting bool
	index                       *chainIndex
	// revisions holds those of the segments in index, as they were listed before their read.
	revisions map[uint64]string
}

// findGaps makes the bases due if one of them cannot be replayed up to the last segment. It returns an error for each new gap.
func (a *overwriteAudit) findGaps(ctx context.Context) error {
	lister, canList := a.Store.(objectstore.RevisionLister)
	if !canList {
		return nil
	}
	if err := a.probeOverwriting(ctx); err != nil || !a.allowsOverwriting {
		return err
	}
	ids, first, last := a.listCurrentBases()
	if first > last {
		return nil
	}
	if err := a.updateIndex(ctx, lister, first, last); err != nil {
		return err
	}
	for _, id := range ids {
		h, err := a.getBaseHeader(ctx, id)
		if err != nil {
			return err
		}
		// A lineage with further spans has ended in another shard, whose own base decides.
		hasEnded := func(l lineage) bool { return l.hasEnded && len(l.spans) <= 1 && len(l.slots) > 0 }
		if slices.ContainsFunc(a.index.followBase(&base{id, h}, h.slots), hasEnded) {
			a.recordLostSegment(last)
			return fmt.Errorf("another process has overwritten a segment after %s, so the archive has a gap until the next base backups", id.formatName())
		}
	}
	return nil
}

// probeOverwriting sets allowsOverwriting, unless an earlier call has succeeded.
func (a *overwriteAudit) probeOverwriting(ctx context.Context) error {
	if a.isProbed {
		return nil
	}
	var err error
	for range 2 {
		if err = a.Store.CreateObject(ctx, probeName, strings.NewReader("\n"), 1); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	a.isProbed, a.allowsOverwriting = true, err == nil
	_ = a.Store.DeleteObject(ctx, probeName) // Every reader ignores it.
	return nil
}

// listCurrentBases returns the bases whose chains the writer still continues, and the segments that they need.
func (w *writer) listCurrentBases() (ids []baseID, first, last uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	first = w.lastSegment + 1
	for shard, id := range w.lastBases {
		if pending := w.pending[shard]; pending != nil && pending.chainID == id.chainID && id.firstSegment > 0 && !w.isOutdated(id) {
			ids, first = append(ids, id), min(first, id.firstSegment)
		}
	}
	return ids, first, w.lastSegment
}

// updateIndex reads the headers of the new segments up to last, or of all from first on if one has changed.
func (a *overwriteAudit) updateIndex(ctx context.Context, lister objectstore.RevisionLister, first, last uint64) error {
	listed, err := lister.ListRevisions(ctx, segmentDirectory, formatSegmentName(first-1))
	if err != nil {
		return err
	}
	maps.DeleteFunc(a.revisions, func(number uint64, _ string) bool { return number < first })
	_, isReusable := a.revisions[first]
	for number, revision := range a.revisions {
		isReusable = isReusable && revision == listed[formatSegmentName(number)]
	}
	if !isReusable {
		a.index, a.revisions = newChainIndex(a.source), map[uint64]string{}
	}
	first = max(first, a.index.lastSegment+1)
	var numbers []uint64
	for number := first; number <= last; number++ {
		numbers = append(numbers, number)
	}
	for s := range a.readSegments(ctx, first, numbers, nil) {
		if s.err != nil {
			return s.err
		}
		a.index.addSegment(s, nil)
		a.revisions[s.number] = listed[s.name]
	}
	return nil
}
