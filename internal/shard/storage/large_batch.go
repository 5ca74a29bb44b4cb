package storage

import "slices"

// Entries accumulate while a write is in progress, so a batch can hold tens of megabytes. Copying those into new
// buffers would stop the event loop for tens of milliseconds, so the Executor does it (journal/bulk-work.md).

const (
	// maxInlineBatchSize bounds the bytes that are encoded or framed on the event loop.
	maxInlineBatchSize = maxRetainedBufferSize / 2
	// entryOverhead exceeds the encoded size of an entry without its data.
	entryOverhead = 32
	// headerReserve exceeds the usual size of the fields before the entries.
	headerReserve = 1 << 10
)

// estimateSize returns the approximate size of the payload.
func (b *batch) estimateSize() (size int) {
	for index := range b.entries {
		size += len(b.entries[index].Data) + entryOverhead
	}
	return size
}

// encodeLargeBatch sets w.payload and submits the batch.
func (w *logWriter) encodeLargeBatch(b batch) {
	// The caller may reuse the slice. The data of an entry never changes.
	b.entries = slices.Clone(b.entries)
	w.runBatchJob(func() {
		// Unlike slices.Grow, make can be preempted while it clears the buffer. Otherwise a garbage
		// collection, and with it the event loop, waits for the page faults of the whole buffer.
		if size := b.estimateSize() + headerReserve; cap(w.payload) < size {
			w.payload = make([]byte, 0, size)
		}
		w.payload = appendBatch(w.payload[:0], &b)
	}, w.submitBatch)
}

// runBatchJob calls work off the loop, and then continues the pending batch with next, unless the log has
// failed meanwhile. work owns w.payload and w.blocks, which the loop otherwise reads only while the batch
// waits for a segment. It may read w.offset and w.nextBatch, which only the pending batch changes.
func (w *logWriter) runBatchJob(work, next func()) {
	w.store.options.Executor.Run(func() error {
		work()
		return nil
	}, func(err error) {
		if err != nil || w.err != nil {
			w.finishBatch(err)
			return
		}
		w.pending.hasJobEnded = true
		next()
	})
}
