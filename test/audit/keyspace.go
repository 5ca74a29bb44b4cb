package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the clients that check atomicity, expiry and SCAN while the faults run.
const (
	atomicKeyCount = 16
	scanCount      = 50
	pollInterval   = 100 * time.Millisecond
)

// buildAtomicRequest returns a command on all of a shard's atomic keys, with suffix after each key.
func (r *shardRecord) buildAtomicRequest(name string, suffix ...any) []any {
	request := []any{name}
	for i := range atomicKeyCount {
		request = append(append(request, fmt.Sprintf("atomic:{%s}:%d", r.keys[0], i)), suffix...)
	}
	return request
}

// runAtomicWriter sets all atomic keys to one value, or deletes them all. Any outcome keeps them equal.
func (a *audit) runAtomicWriter(ctx context.Context, record *shardRecord, random *rand.Rand) {
	for sleepFor(ctx, pollInterval) {
		request := record.buildAtomicRequest("MSET", random.Int())
		if random.IntN(4) == 0 {
			request = record.buildAtomicRequest("DEL")
		}
		a.clientSet.writer.Do(ctx, request...)
	}
}

func (a *audit) runAtomicReader(ctx context.Context, record *shardRecord) {
	for sleepFor(ctx, batchInterval) {
		if values, err := a.clientSet.reader.Do(ctx, record.buildAtomicRequest("MGET")...).Slice(); err == nil {
			checkAtomicity(values, a.report)
		}
	}
}

func checkAtomicity(values []any, result *report) {
	if len(values) != atomicKeyCount || slices.ContainsFunc(values, func(value any) bool { return value != values[0] }) {
		result.addViolation(promiseAtomicity, "at %v: expected %d equal values, actual %v", getInstant(), atomicKeyCount, values)
	} else if values[0] != nil {
		result.addEvidence(promiseAtomicity, 1)
	}
}

// runExpiries writes keys with a TTL of up to 2 election timeouts, one at a time, and polls each until it is gone.
func (a *audit) runExpiries(ctx context.Context, record *shardRecord, random *rand.Rand) {
	for sleepFor(ctx, pollInterval) {
		key := fmt.Sprintf("expiring:{%s}:%d", record.keys[0], a.requestCount.Add(1))
		ttl := a.scaleTimeout(0.05 + 1.95*random.Float64()).Truncate(time.Millisecond)
		deadline := getInstant() + ttl
		a.keyCounter.attemptedCount.Add(1)
		// NX keeps a delayed duplicate from extending the TTL.
		if a.clientSet.writer.Do(ctx, "SET", key, 1, "NX", "PX", ttl.Milliseconds()).Err() != nil {
			continue
		}
		// The polls are closest around the deadline.
		for sleepFor(ctx, min(max((deadline-getInstant()).Abs()/2, time.Millisecond), 5*pollInterval)) {
			if count, err := a.clientSet.reader.Exists(ctx, key).Result(); err == nil && count == 0 {
				checkExpiry(key, deadline, getInstant(), a.report)
				record.updateLocked(func() { record.expiredKeys = append(record.expiredKeys, key) })
				break
			}
		}
	}
}

// checkExpiry takes the send time of the write plus its TTL, and the time of the first reply without the key.
func checkExpiry(key string, deadline, absenceTime instant, result *report) {
	if absenceTime < deadline {
		result.addViolation(promiseExpiry, "%s was absent at %v, %v before its TTL ended", key, absenceTime, deadline-absenceTime)
	}
	result.addEvidence(promiseExpiry, 1)
}

// runScans iterates slowly over a shard, so that a cursor outlives leaders and the growth of the table.
func (a *audit) runScans(ctx context.Context, record *shardRecord, random *rand.Rand) {
	router := a.newRouter(record, random)
	defer router.closeClients()
	for ctx.Err() == nil {
		presentKeys := slices.Clone(record.keys)
		var expiredKeys []string
		record.updateLocked(func() {
			for _, r := range record.receipts {
				presentKeys = append(presentKeys, r.key)
			}
			expiredKeys = record.expiredKeys
		})
		isReturned := map[any]bool{}
		for cursor := any("0"); sleepFor(ctx, pollInterval); {
			reply := router.sendOnce(ctx, [][]any{{"SCAN", cursor, "COUNT", scanCount}})[0]
			page, err := reply.Slice()
			if err != nil || len(page) != 2 {
				if _, isRetryable := classifyError(reply.Err(), false); reply.Err() == nil || !isRetryable {
					a.report.addViolation(promiseScan, "shard %d: expected a cursor and keys, actual %v", record.index, reply)
				}
				continue
			}
			keys, _ := page[1].([]any)
			for _, key := range keys {
				isReturned[key] = true
			}
			if cursor = page[0]; cursor == "0" {
				checkScan(isReturned, presentKeys, expiredKeys, a.report)
				break
			}
		}
	}
}

// checkScan takes the keys that were known to be present, and to have expired, when the iteration began.
func checkScan(isReturned map[any]bool, presentKeys, expiredKeys []string, result *report) {
	for _, key := range presentKeys {
		if !isReturned[key] {
			result.addViolation(promiseScan, "the iteration that ended at %v omitted %s", getInstant(), key)
		}
	}
	for _, key := range expiredKeys {
		if isReturned[key] {
			result.addViolation(promiseExpiry, "the iteration that ended at %v returned the expired key %s", getInstant(), key)
		}
	}
	result.addEvidence(promiseScan, 1)
}
