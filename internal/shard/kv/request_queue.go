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
	checksum uint64
}

func (c *cohort) computeChecksum() uint64 {
	return uint64(c.expiry) ^ uint64(c.end) ^ c.totals.computeChecksum()
}

func (c *cohort) isIntact() bool { return c.checksum == c.computeChecksum() }

// requestRange is a part of a queue, which cohorts partition.
type requestRange struct {
	start   mirrored[queueOffset]
	cohorts []cohort
}

// requestQueue holds requests in order of expiry, so a request stores no time of its own, and
// memory is freed in whole blocks.
type requestQueue struct {
	// blockNumbers index requestTable.blocks. The first block begins at blockStart.
	blockNumbers []int
	blockStart   queueOffset
	// The requests in [storedStart, live.start.value) have expired but are still indexed.
	storedStart queueOffset
	end         mirrored[queueOffset]
	live        requestRange
	// pinned holds the requests that the open Snapshot has yet to copy. It keeps their blocks, but not their index entries.
	pinned requestRange
}

// isIntact verifies the bounds of the live range, and the cohorts that can expire or grow next.
func (q *requestQueue) isIntact() bool {
	cohorts := q.live.cohorts
	return q.end.isIntact() && q.live.start.isIntact() && (len(cohorts) == 0 || cohorts[0].isIntact() && cohorts[len(cohorts)-1].isIntact())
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

// extendLiveRange adds the requests up to the end, whose sum is change. expiry must be at least getLastExpiry.
func (q *requestQueue) extendLiveRange(expiry raft.LogTime, change totals) {
	if len(q.live.cohorts) == 0 || q.getLastExpiry() < expiry {
		q.live.cohorts = append(q.live.cohorts, cohort{expiry: expiry})
	}
	last := &q.live.cohorts[len(q.live.cohorts)-1]
	last.end = q.end.value
	last.addTotals(change)
	last.checksum = last.computeChecksum()
}

// removeExpired removes the cohorts that have expired at now from the live range, and returns their sum.
// It stops at a corrupt one.
func (q *requestQueue) removeExpired(now raft.LogTime) (expired totals) {
	for live := &q.live; len(live.cohorts) > 0 && live.cohorts[0].expiry <= now && live.cohorts[0].isIntact(); live.cohorts = live.cohorts[1:] {
		live.start.setValue(live.cohorts[0].end)
		expired.addTotals(live.cohorts[0].totals)
	}
	return expired
}

func (q *requestQueue) needsSweep() bool { return q.storedStart < q.live.start.value }

// getNeededStart returns the offset of the first request that is stored or pinned, or end if there is none.
func (q *requestQueue) getNeededStart() queueOffset {
	if len(q.pinned.cohorts) == 0 {
		return q.storedStart
	}
	return min(q.storedStart, q.pinned.start.value)
}

func (q *requestQueue) isEmpty() bool { return q.getNeededStart() == q.end.value }
