package storage

import (
	"math/bits"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// maxSpareCount bounds the obsolete segments that are kept for recycling.
	maxSpareCount = 32
	// A segment holds this fraction of the stored data, or this many average batches if that is more.
	segmentSizeDivisor = 8
	minBatchCount      = 32
)

// maintenance is the state of the log's background work, which runs one job at a time: it unlists
// obsolete segments, and keeps one blank segment prepared after the active one.
type maintenance struct {
	isJobRunning bool
	// obsoleteCount is the number of leading segments that hold nothing beyond the snapshot.
	obsoleteCount int
	// spares are unlisted segments that are not retained, oldest first.
	spares       []segmentRecord
	nextSequence uint64
	// averageBatchSize is a moving average of the disk bytes of a batch.
	averageBatchSize int64
	// previousLogSize is the disk bytes of log between the last two snapshots.
	previousLogSize int64
	// unfinished is the segment being prepared, of which filledSize bytes are written. A running
	// job owns its fields.
	unfinished *segment
	filledSize int64
	// touchedNames are the files whose stamps must be renewed (verify.go).
	touchedNames []string
}

func (w *logWriter) startMaintenance() {
	switch {
	case w.isJobRunning || w.err != nil:
	case w.obsoleteCount > 0:
		w.unlistObsoleteSegments()
	case len(w.touchedNames) > 0 && !w.pending.isWaiting:
		w.renewTouchedStamps()
	case !w.hasPreparedSegment():
		w.prepareSegment()
	}
}

// runJob calls work off the loop and, if it succeeds, finish on the loop.
func (w *logWriter) runJob(work func() error, finish func()) {
	w.isJobRunning = true
	w.runInBackground(work, func() {
		w.isJobRunning = false
		finish()
		if w.pending.isWaiting {
			w.pending.hasJobEnded = true
			w.submitBatch()
		}
		w.startMaintenance()
	})
}

func (w *logWriter) runInBackground(work func() error, finish func()) {
	w.store.options.Executor.Run(func() error { return w.store.runUnlessClosed(work) }, func(err error) {
		if w.err == nil {
			w.err = err
		}
		if w.err == nil {
			finish()
		} else if w.pending.isWaiting {
			w.finishBatch(w.err)
		}
	})
}

// removeFiles runs beside the other jobs, because deleting a large file can be slow.
func (w *logWriter) removeFiles(names []string) {
	if len(names) == 0 {
		return
	}
	w.runInBackground(func() error {
		for _, name := range names {
			if err := w.store.directory.Remove(name); err != nil && !isDamage(err) {
				return err
			}
		}
		return nil
	}, func() {})
}

// captureProgress returns a function that records the current synced end of the log in a manifest.
func (w *logWriter) captureProgress() func(*manifest) {
	syncedBatch, state := w.nextBatch-1, w.state
	return func(m *manifest) { m.syncedBatch, m.state = syncedBatch, state }
}

func (w *logWriter) unlistObsoleteSegments() {
	count, firstBatch, recordProgress := w.obsoleteCount, w.segments[w.obsoleteCount].firstBatch, w.captureProgress()
	replacedFiles, replacedCount := listReplacedFiles(w.segments[:count])
	retained := appendSegmentsWithEntries(slices.Clone(w.retained), w.segments[:count])
	w.runJob(func() error {
		err := w.store.updateManifest(func(m *manifest) {
			m.segments, m.firstBatch, m.retained = m.segments[count:], firstBatch, retained
			m.addPendingRenames(replacedFiles)
			recordProgress(m)
		})
		if err != nil {
			return err
		}
		return w.store.completeRenames()
	}, func() {
		for _, obsolete := range w.segments[replacedCount:count] {
			if obsolete.minIndex == 0 {
				w.spares = append(w.spares, obsolete.segmentRecord)
			}
		}
		w.retained = appendSegmentsWithEntries(w.retained, w.segments[:count])
		w.segments = slices.Delete(w.segments, 0, count)
		w.activeIndex -= count
		w.obsoleteCount -= count
		w.trimRetainedSegments()
		w.removeSurplusSpares()
	})
}

// computeSegmentSize returns the size for the next segment, normally a power of two. LoadContents
// verifies the blank part of up to two segments, so they are small in relation to the data. Each
// costs four syncs, so they are large in relation to a batch (journal/slow-load-after-full-restart.md).
func (w *logWriter) computeSegmentSize() int64 {
	dataSize := max(w.store.GetSnapshotSize(), w.store.GetLogSize(), w.previousLogSize)
	size := max(dataSize/segmentSizeDivisor, minBatchCount*w.averageBatchSize, 2*initialSegmentSize)
	return min(1<<(bits.Len64(uint64(size))-1), 2*w.getActive().size, w.store.options.SegmentSize)
}

// removeSurplusSpares keeps the spares that have the current segment size, or up to twice that.
func (w *logWriter) removeSurplusSpares() {
	size, kept := w.computeSegmentSize(), w.spares[:0]
	var surplusNames []string
	for _, spare := range w.spares {
		if size <= spare.size && spare.size <= min(2*size, w.store.options.SegmentSize) && len(kept) < maxSpareCount {
			kept = append(kept, spare)
		} else {
			surplusNames = append(surplusNames, spare.getName())
		}
	}
	w.spares = kept
	w.removeFiles(surplusNames)
}

// prepareSegment takes the next step toward a blank segment. It recycles a spare if there is one.
// Otherwise it fills a new file with zeros in step with the use of the active segment, and finishes
// at two thirds of it: nodes under equal load would otherwise saturate a shared disk all at once.
func (w *logWriter) prepareSegment() {
	active, size := w.getActive(), w.computeSegmentSize()
	targetSize := int64(1.5 * float64(w.offset) / float64(active.size) * float64(size))
	requiredSize := size / 2
	if w.pending.isWaiting {
		requiredSize = max(requiredSize, firstBatchOffset+getFramedSize(len(w.payload)))
		size = max(size, requiredSize)
		targetSize = size
	}
	switch {
	case w.unfinished == nil && len(w.spares) > 0 && w.spares[0].size >= requiredSize:
		spareName := w.spares[0].getName()
		w.spares = w.spares[1:]
		next := w.beginSegment()
		w.listSegment(func() (err error) {
			if err := w.store.directory.Rename(spareName, next.getName()); err != nil {
				return err
			}
			next.file, err = w.store.directory.Open(next.getName())
			return err
		})
	case targetSize >= size:
		w.listSegment(w.planFill(size))
	case targetSize >= w.filledSize+transferSize:
		w.runJob(w.planFill(targetSize/transferSize*transferSize), func() {})
	}
}

func (w *logWriter) beginSegment() *segment {
	if w.unfinished == nil {
		w.unfinished = &segment{segmentRecord: segmentRecord{sequence: w.nextSequence}}
		w.nextSequence++
	}
	return w.unfinished
}

// planFill returns the work that extends the unfinished segment with zeros up to end.
func (w *logWriter) planFill(end int64) func() error {
	next, start := w.beginSegment(), w.filledSize
	w.filledSize = max(start, end)
	return func() (err error) {
		if next.file == nil {
			if next.file, err = w.store.directory.Create(next.getName()); err != nil {
				return err
			}
		}
		return w.store.writeZeros(next.file, start, end)
	}
}

// listSegment calls provideFile, which completes the blocks of the unfinished segment, and then
// adds the segment to the log. The segment, its name and the temporary manifest must be durable before
// the manifest is renamed, but in no order. Their syncs run concurrently, so that listing takes less
// time than a bulk load needs for the last third of the active segment (journal/segment-listing.md).
func (w *logWriter) listSegment(provideFile func() error) {
	next, recordProgress := w.unfinished, w.captureProgress()
	w.runJob(func() error {
		id, err := w.store.generateSegmentID()
		if err != nil {
			return err
		}
		if err := w.store.endStep(provideFile()); err != nil {
			return err
		}
		if next.segmentRecord, err = w.store.finishSegment(next.file, next.sequence, id); err != nil {
			return err
		}
		return w.store.replaceManifest(func(m *manifest) {
			m.segments = append(m.segments, next.segmentRecord)
			recordProgress(m)
		}, func(temporary vfs.File) error { return w.store.directory.Sync(next.file, temporary) })
	}, func() {
		w.segments, w.unfinished, w.filledSize = append(w.segments, next), nil, 0
	})
}
