package kv

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// requestBlockSize is the unit in which a queue of requests is allocated and freed.
const requestBlockSize = 512 << 10

// queueOffset counts the bytes that have ever entered a queue.
type queueOffset int64

// advanceOffset returns the offset of the request that follows size bytes and their checksum. No request spans two blocks.
func (o queueOffset) advanceOffset(size int) queueOffset {
	o += queueOffset(size + checksumSize)
	if space := requestBlockSize - o%requestBlockSize; int(space) < maxRequestSize+checksumSize {
		o += space
	}
	return o
}

// cohort summarizes consecutive requests with one expiry time.
type cohort struct {
	expiry raft.LogTime
	end    queueOffset
	totals
}

// requestRange is a part of a queue, which cohorts partition.
type requestRange struct {
	start   queueOffset
	cohorts []cohort
}

// requestQueue holds requests in order of expiry, so a request stores no time of its own, and
// memory is freed in whole blocks.
type requestQueue struct {
	// blockNumbers index requestTable.blocks. The first block begins at blockStart.
	blockNumbers []int
	blockStart   queueOffset
	// The requests in [storedStart, live.start) have expired but are still indexed.
	storedStart, end queueOffset
	live             requestRange
	// pinned holds the requests that the open Snapshot has yet to copy. It keeps their blocks, but not their index entries.
	pinned requestRange
}

// getReference returns the location of the stored or pinned request at offset.
func (q *requestQueue) getReference(offset queueOffset) reference {
	number := q.blockNumbers[(offset-q.blockStart)/requestBlockSize]
	return reference(number)*requestBlockSize + reference(offset%requestBlockSize)
}

// getLastExpiry returns the expiry time of the newest live request, or 0 if there is none.
func (q *requestQueue) getLastExpiry() raft.LogTime {
	if cohorts := q.live.cohorts; len(cohorts) > 0 {
		return cohorts[len(cohorts)-1].expiry
	}
	return 0
}

// extendLiveRange records a request of size bytes at the end. expiry must be at least getLastExpiry.
func (q *requestQueue) extendLiveRange(size int, expiry raft.LogTime, change totals) {
	if len(q.live.cohorts) == 0 || q.getLastExpiry() < expiry {
		q.live.cohorts = append(q.live.cohorts, cohort{expiry: expiry})
	}
	q.end = q.end.advanceOffset(size)
	last := &q.live.cohorts[len(q.live.cohorts)-1]
	last.end = q.end
	last.addTotals(change)
}

// removeExpired removes the cohorts that have expired at now from the live range, and returns their sum.
func (q *requestQueue) removeExpired(now raft.LogTime) (expired totals) {
	for live := &q.live; len(live.cohorts) > 0 && live.cohorts[0].expiry <= now; live.cohorts = live.cohorts[1:] {
		live.start = live.cohorts[0].end
		expired.addTotals(live.cohorts[0].totals)
	}
	return expired
}

func (q *requestQueue) needsSweep() bool { return q.storedStart < q.live.start }

// getNeededStart returns the offset of the first request that is stored or pinned, or end if there is none.
func (q *requestQueue) getNeededStart() queueOffset {
	if len(q.pinned.cohorts) == 0 {
		return q.storedStart
	}
	return min(q.storedStart, q.pinned.start)
}

func (q *requestQueue) isEmpty() bool { return q.getNeededStart() == q.end }
