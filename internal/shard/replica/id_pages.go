package replica

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// maxPageJobCount bounds the disk jobs that read pages, each of which takes a thread.
	maxPageJobCount = 4
	maxPagesPerJob  = 16
	// maxLookAheadSize bounds the data of the later entries whose pages are read while one waits.
	maxLookAheadSize = 256 << 10
)

// pageReader reads the sealed request IDs that an entry or a read will look up, so that the event loop never does.
// While the oldest committed entry waits for a page, it and the later ones are pending entries like any other.
type pageReader struct {
	// prefetch belongs to the committed entry at index, unless that is 0.
	prefetch kv.Prefetch
	index    raft.Index
	// later holds the entries after index that lookAhead has added, which have laterSize bytes.
	later     fifo.Queue[laterEntry]
	laterSize int
	// isApplyWaiting is true from a call of prepareEntry that returns false until a read completes.
	isApplyWaiting bool
	// isBlockingAllowed makes the lookups read their own pages.
	isBlockingAllowed bool

	queued fifo.Queue[queuedPageRead]
	// jobStartTimes has an element for each running job, in ascending order.
	jobStartTimes []clock.Instant
	waiters       []*IDRead
	readCount     uint64
}

type laterEntry struct {
	index    raft.Index
	size     int
	prefetch *kv.Prefetch
}

type queuedPageRead struct {
	*kv.PageRead
	state *kv.State
}

// releasePrefetch leaves a replaced state alone, because another goroutine frees that.
func (r *Replica) releasePrefetch(prefetch *kv.Prefetch) {
	if prefetch.IsAddedTo(r.state) {
		prefetch.Release()
	} else {
		*prefetch = kv.Prefetch{}
	}
}

// prepareEntry reports whether the oldest committed entry can be applied without I/O. finishEntry must follow its apply.
func (r *Replica) prepareEntry(entry *raft.Entry) bool {
	p := &r.ids.reader
	if !r.state.HasSealedIDs() || entry.Type != raft.EntryCommands || p.isBlockingAllowed {
		p.isApplyWaiting = false
		r.releaseLaterEntries(entry.Index)
		return true
	}
	if p.index != entry.Index || !p.prefetch.IsAddedTo(r.state) {
		r.finishEntry()
		p.index = entry.Index
		p.prefetch.AddBatch(r.state, entry.Data)
		r.releaseLaterEntries(entry.Index)
	}
	if p.isApplyWaiting = !p.prefetch.IsReady(); p.isApplyWaiting {
		r.lookAhead(entry.Index)
	}
	r.startPageReads()
	return !r.checkMemoryFailure(r.state.CheckIntegrity()) && !p.isApplyWaiting
}

// lookAhead overlaps the reads of a backlog, in which each entry would otherwise wait for the disk in turn. It only warms
// the lookups, so an entry that is replaced or corrupt does no harm.
func (r *Replica) lookAhead(index raft.Index) {
	p := &r.ids.reader
	if length := p.later.GetLength(); length > 0 {
		index = p.later.PeekAt(length - 1).index
	}
	for index++; index <= r.core.GetLastPosition().Index && p.laterSize < maxLookAheadSize; index++ {
		entry, prefetch := r.core.GetEntry(index), new(kv.Prefetch)
		if entry.Type == raft.EntryCommands {
			prefetch.AddBatch(r.state, entry.Data)
			prefetch.IsReady()
		}
		p.later.Push(laterEntry{index, len(entry.Data) + 1, prefetch})
		p.laterSize += len(entry.Data) + 1
	}
}

func (r *Replica) releaseLaterEntries(lastIndex raft.Index) {
	for p := &r.ids.reader; p.later.GetLength() > 0 && p.later.Peek().index <= lastIndex; {
		entry := p.later.Pop()
		p.laterSize -= entry.size
		r.releasePrefetch(entry.prefetch)
	}
}

func (r *Replica) finishEntry() {
	if p := &r.ids.reader; p.index != 0 {
		r.releasePrefetch(&p.prefetch)
		p.index = 0
	}
}

// hasApplicableEntry reports whether applyCommitted can make progress.
func (r *Replica) hasApplicableEntry() bool {
	return r.core.GetCommitted() != nil && !r.ids.reader.isApplyWaiting
}

// applyWholeLog may wait for the disk. It is for a node that serves nothing.
func (r *Replica) applyWholeLog() {
	r.ids.reader.isBlockingAllowed = true
	for r.core.GetCommitted() != nil && !r.hasFailed {
		r.applyCommitted()
	}
	r.ids.reader.isBlockingAllowed = false
	r.state.ResetBlockingReadCount()
}

func (r *Replica) startPageReads() {
	p := &r.ids.reader
	for _, read := range r.state.TakePageReads() {
		p.queued.Push(queuedPageRead{read, r.state})
	}
	for p.queued.GetLength() > 0 && len(p.jobStartTimes) < maxPageJobCount {
		reads := make([]queuedPageRead, min(1+(p.queued.GetLength()-1)/(maxPageJobCount-len(p.jobStartTimes)), maxPagesPerJob))
		for index := range reads {
			reads[index] = p.queued.Pop()
		}
		r.runPageReads(reads)
	}
}

func (r *Replica) runPageReads(reads []queuedPageRead) {
	p, startTime := &r.ids.reader, r.now
	p.jobStartTimes, p.readCount = append(p.jobStartTimes, startTime), p.readCount+uint64(len(reads))
	r.options.Executor.Run(func() error {
		for _, read := range reads {
			read.ReadPage()
		}
		return nil
	}, func(error) {
		index := slices.Index(p.jobStartTimes, startTime)
		if p.jobStartTimes, p.isApplyWaiting = slices.Delete(p.jobStartTimes, index, index+1), false; r.hasFailed {
			return
		}
		for _, read := range reads {
			if read.state == r.state {
				r.state.CompletePageRead(read.PageRead)
			}
		}
		r.startPageReads()
	})
}

// findOldestPageRead returns the start of the oldest job that reads pages, or clock.Never.
func (r *Replica) findOldestPageRead() clock.Instant {
	if times := r.ids.reader.jobStartTimes; len(times) > 0 {
		return times[0]
	}
	return clock.Never
}

// IDRead prepares calls of kv.State.GetOutcome.
type IDRead struct {
	// Names holds the key and the request ID of each call.
	Names [][2][]byte
	// OnReady runs inside Process, after PrepareIDRead has returned false.
	OnReady   func()
	prefetch  kv.Prefetch
	isWaiting bool
}

// PrepareIDRead reports whether the calls need no I/O. That then holds until EndIDRead, which must follow, or until a snapshot replaces the state.
func (r *Replica) PrepareIDRead(read *IDRead) bool {
	if !read.prefetch.IsAddedTo(r.state) {
		r.releasePrefetch(&read.prefetch)
		for _, name := range read.Names {
			read.prefetch.AddOutcome(r.state, name[0], name[1])
		}
		r.startPageReads()
	}
	isReady := read.prefetch.IsReady()
	if !isReady && !read.isWaiting {
		read.isWaiting, r.ids.reader.waiters = true, append(r.ids.reader.waiters, read)
	}
	return isReady
}

// EndIDRead is idempotent. OnReady does not run afterwards.
func (r *Replica) EndIDRead(read *IDRead) {
	r.releasePrefetch(&read.prefetch)
	read.isWaiting = false
}

// completeIDReads reports whether any callback has run.
func (r *Replica) completeIDReads() (hasCalled bool) {
	p := &r.ids.reader
	waiters := p.waiters
	p.waiters = nil
	for _, read := range waiters {
		if read.isWaiting {
			if read.isWaiting = false; r.PrepareIDRead(read) {
				hasCalled = true
				read.OnReady()
			}
		}
	}
	return hasCalled
}
