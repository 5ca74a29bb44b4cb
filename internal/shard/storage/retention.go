package storage

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A segment that the snapshot has made obsolete is retained for followers that have missed its entries. A load does
// not read it, and its loss or damage costs only the transfer of a snapshot (journal/catch-up.md).

const (
	// The stored log reaches back as many bytes as the snapshot has, because a follower that has missed more is served
	// faster by the snapshot, even if each batch has only one command in its block.
	//
	// For a follower that is catching up, it reaches back pinnedSizeFactor times the snapshot, plus minPinnedSize. While
	// the link is faster than the writes, the log grows by less than the snapshot during its transfer, so one suffices.
	pinnedSizeFactor = 2
	minPinnedSize    = 32 << 20
)

// entryExtent locates the entries of a segment.
type entryExtent struct {
	// minIndex is the lowest entry index written to the segment since the log was last discarded, or 0 if there is none.
	minIndex raft.Index
	// endOffset follows the last synced batch.
	endOffset int64
}

// addBatch accounts for a batch that ends at endOffset. firstIndex is that of its first entry, or 0.
func (e *entryExtent) addBatch(firstIndex raft.Index, endOffset int64) {
	if e.endOffset = endOffset; firstIndex != 0 && (e.minIndex == 0 || firstIndex < e.minIndex) {
		e.minIndex = firstIndex
	}
}

// retainedSegment is a segment with entries. One that the manifest names may have been deleted or recycled since.
type retainedSegment struct {
	segmentRecord
	entryExtent
}

var retainedSegmentFields = wire.TaggedFields[retainedSegment]{
	wire.NewUintField(1, math.MaxInt64, func(s *retainedSegment) *uint64 { return &s.sequence }),
	wire.NewUintField(2, math.MaxUint64, func(s *retainedSegment) *uint64 { return &s.id }),
	wire.NewUintField(3, math.MaxInt64, func(s *retainedSegment) *int64 { return &s.size }),
	wire.NewUintField(4, math.MaxInt64, func(s *retainedSegment) *raft.Index { return &s.minIndex }),
	wire.NewUintField(5, math.MaxInt64, func(s *retainedSegment) *int64 { return &s.endOffset }),
}

// appendSegmentsWithEntries appends those of segments that hold entries of the current log.
func appendSegmentsWithEntries(retained []retainedSegment, segments []*segment) []retainedSegment {
	for _, current := range segments {
		if current.minIndex != 0 {
			retained = append(retained, retainedSegment{current.segmentRecord, current.entryExtent})
		}
	}
	return retained
}

// findRetainedSegments returns the retained segments of m after the last one that names lacks.
func (m *manifest) findRetainedSegments(names []string) []retainedSegment {
	start := len(m.retained)
	for start > 0 && slices.Contains(names, m.retained[start-1].getName()) {
		start--
	}
	return slices.Clone(m.retained[start:])
}

func (w *logWriter) retainsFile(name string) bool {
	return slices.ContainsFunc(w.retained, func(current retainedSegment) bool { return current.getName() == name })
}

// PinEntries keeps the entries from index on for a follower that is catching up, within a bound on their size.
// It replaces the previous call, and 0 keeps none.
func (s *Store) PinEntries(index raft.Index) {
	w := &s.log
	wasPinned := w.pinnedIndex != 0
	if w.pinnedIndex = index; wasPinned && index == 0 {
		w.trimRetainedSegments()
	}
}

// trimRetainedSegments makes spares of the oldest retained segments that the stored log no longer needs.
func (w *logWriter) trimRetainedSegments() {
	if len(w.retained) == 0 {
		return
	}
	snapshotSize := w.store.GetSnapshotSize()
	requiredSize := max(snapshotSize, w.store.options.MinStoredLogSize)
	stored := appendSegmentsWithEntries(slices.Clip(w.retained), w.segments)
	var size int64
	for _, current := range stored {
		size += current.endOffset
	}
	count := 0
	for ; count < len(w.retained); count++ {
		isPinned := w.pinnedIndex != 0 && (count+1 == len(stored) || w.pinnedIndex < stored[count+1].minIndex)
		if size -= stored[count].endOffset; size < requiredSize || isPinned && size < pinnedSizeFactor*snapshotSize+minPinnedSize {
			break
		}
	}
	w.releaseRetainedSegments(count)
}

// releaseRetainedSegments makes spares of the first count retained segments.
func (w *logWriter) releaseRetainedSegments(count int) {
	if count == 0 {
		return
	}
	var unverifiedNames []string
	for _, released := range w.retained[:count] {
		// The load has not read this file, and damage in it would pass to the segment that recycles it.
		if released.sequence < w.firstVerifiedSequence {
			unverifiedNames = append(unverifiedNames, released.getName())
		} else {
			w.spares = append(w.spares, released.segmentRecord)
		}
	}
	w.retained = w.retained[count:]
	w.removeFiles(unverifiedNames)
	w.removeSurplusSpares()
}
