package main

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const never = instant(math.MaxInt64)

// versionBounds brackets the moment at which each version of one account took effect.
type versionBounds struct {
	// earliest[v] is when the debit that returned v was first sent, or never if no debit did.
	earliest []instant
	// latest[v] is when a client first held a reply with v or a later version, or never.
	latest []instant
}

// getLifetime returns a period outside which version cannot have been the current one.
func (b versionBounds) getLifetime(version int32) span {
	if version < 0 || int(version) >= len(b.earliest)-1 {
		return span{never, never}
	}
	return span{b.earliest[version], b.latest[version+1]}
}

// computeBounds also reports two debits with one balance, which means that the first was lost.
func computeBounds(record *shardRecord, result *report) []versionBounds {
	bounds := make([]versionBounds, len(record.keys))
	maxVersions := make([]int, len(record.keys))
	for _, d := range record.debits {
		maxVersions[d.account] = max(maxVersions[d.account], int(d.version))
	}
	for account, maxVersion := range maxVersions {
		bounds[account] = versionBounds{slices.Repeat([]instant{never}, maxVersion+2), slices.Repeat([]instant{never}, maxVersion+2)}
		bounds[account].earliest[0] = 0
	}
	for _, d := range record.debits {
		b := bounds[d.account]
		if b.earliest[d.version] != never {
			result.addViolation(promiseDurability, "%s: the debits sent at %v and %v both returned version %d",
				record.keys[d.account], b.earliest[d.version], d.start, d.version)
			continue
		}
		b.earliest[d.version], b.latest[d.version] = d.start, d.end
	}
	for _, batch := range record.reads {
		for _, o := range batch.observations {
			if latest := bounds[o.account].latest; o.version >= 0 && int(o.version) < len(latest) {
				latest[o.version] = min(latest[o.version], batch.end)
			}
		}
	}
	for _, b := range bounds {
		for version := len(b.latest) - 2; version >= 0; version-- {
			b.latest[version] = min(b.latest[version], b.latest[version+1])
		}
	}
	return bounds
}

// checkAccounts checks the linearizability of each account, and returns the number of reads.
func checkAccounts(record *shardRecord, result *report) (readCount int) {
	bounds := computeBounds(record, result)
	for _, d := range record.debits {
		if observed := bounds[d.account].latest[d.version]; observed < d.start {
			result.addViolation(promiseFreshness, "%s: a debit sent at %v returned version %d, which was reached by %v",
				record.keys[d.account], d.start, d.version, observed)
		}
	}
	for _, batch := range record.reads {
		readCount += len(batch.observations)
		for _, o := range batch.observations {
			lifetime := bounds[o.account].getLifetime(o.version)
			// In an incomplete run, the debit of an unknown version may have had no reply.
			isUnresolved := lifetime.start == never && record.finalRead == nil
			if lifetime.end < batch.start || lifetime.start > batch.end && !isUnresolved {
				result.addViolation(promiseFreshness, "%s: a read during %v by %s from node %d returned version %d, whose lifetime is within %v",
					record.keys[o.account], batch.span, batch.path, batch.node, o.version, lifetime)
			}
		}
	}
	result.addEvidence(promiseFreshness, readCount)
	for _, r := range record.repetitions {
		if r.version != r.original.version {
			result.addViolation(promiseSingleDebit, "%s: request ID %d returned version %d and then %d",
				record.keys[r.original.account], r.original.requestNumber, r.original.version, r.version)
		}
	}
	result.addEvidence(promiseSingleDebit, len(record.repetitions))
	checkFinalBalances(record, result)
	checkBackup(record, bounds, result)
	return readCount
}

// checkFinalBalances expects that each balance fell by exactly the number of request IDs.
func checkFinalBalances(record *shardRecord, result *report) {
	if record.finalRead == nil {
		return
	}
	debitCounts := make([]int32, len(record.keys))
	for _, d := range record.debits {
		debitCounts[d.account]++
	}
	for _, o := range record.finalRead.observations {
		if expected := debitCounts[o.account]; o.version < expected {
			result.addViolation(promiseDurability, "%s: %d debits were acknowledged, %d remain", record.keys[o.account], expected, o.version)
		} else if o.version > expected {
			result.addViolation(promiseSingleDebit, "%s: %d request IDs were sent, %d debits applied", record.keys[o.account], expected, o.version)
		}
	}
	result.addEvidence(promiseDurability, len(record.debits))
}

// checkBackup expects one moment during the backup at which all restored balances of the shard were current.
func checkBackup(record *shardRecord, bounds []versionBounds, result *report) {
	if record.restoredRead == nil {
		return
	}
	common := record.restoredRead.span
	for _, o := range record.restoredRead.observations {
		lifetime := bounds[o.account].getLifetime(o.version)
		if lifetime.start > common.end || lifetime.end < common.start {
			result.addViolation(promiseBackup, "%s: restored version %d has its lifetime within %v, but the shard was copied within %v",
				record.keys[o.account], o.version, lifetime, common)
			return
		}
		if !record.hasMovedKeys {
			common = span{max(common.start, lifetime.start), min(common.end, lifetime.end)}
		}
	}
	result.addEvidence(promiseBackup, len(record.keys))
}

// checkExclusions checks the probes that lie entirely within a period in which their node had no majority.
func checkExclusions(record *shardRecord, result *report) {
	for _, e := range record.exclusions {
		var excludedReads []readBatch
		firstOtherAnswer := never
		for _, batch := range record.reads {
			if batch.node == 0 || batch.start < e.start || batch.end > e.end {
				continue
			}
			if slices.Contains(e.nodes, batch.node) {
				excludedReads = append(excludedReads, batch)
			}
		}
		for _, read := range record.leaderReads {
			if read.start >= e.start && read.end <= e.end && !slices.Contains(e.nodes, read.node) {
				firstOtherAnswer = min(firstOtherAnswer, read.end)
			}
		}
		for _, batch := range excludedReads {
			if batch.start > e.start+e.leaseAllowance {
				result.addViolation(e.promise, "shard %d: node %d answered a read sent %v after it lost its majority at %v; the limit is %v",
					record.index, batch.node, batch.start-e.start, e.start, e.leaseAllowance)
			}
			if batch.start > firstOtherAnswer {
				result.addViolation(promiseSingleLease, "shard %d: node %d, cut off since %v, answered a read sent at %v; another leader had answered by %v",
					record.index, batch.node, e.start, batch.start, firstOtherAnswer)
			}
		}
		// Only a period in which a cut-off leader was seen to answer shows that the probes reach it.
		// Without a lease, no answer is expected.
		if len(excludedReads) > 0 || e.leaseAllowance == 0 {
			result.addEvidence(e.promise, 1)
			if firstOtherAnswer != never && e.promise == promiseRefusal {
				result.addEvidence(promiseSingleLease, 1)
			}
		}
	}
}

// checkResumption returns the longest time, outside the outages, for which the shard answered no read. Followers
// would hide a shard that elects no leader, so limit also applies to the answers of leaders. Those include
// debits, because a new member can lead before it is probed.
func checkResumption(record *shardRecord, load span, limit time.Duration, result *report) (longestGap time.Duration) {
	var readTimes, leaderTimes []instant
	for _, batch := range record.reads {
		readTimes = append(readTimes, batch.end)
	}
	for _, read := range record.leaderReads {
		leaderTimes = append(leaderTimes, read.end)
	}
	for _, d := range record.debits {
		leaderTimes = append(leaderTimes, min(d.end, load.end))
	}
	result.addEvidence(promiseResumption, len(record.outages)+len(record.exclusions))
	checkGaps(record, "no leader answered", leaderTimes, record.memoryShortages, load, limit, result)
	return checkGaps(record, "no read was answered", readTimes, nil, load, limit, result)
}

// checkLeaseResumption applies limit to lease reads, because quorum reads would hide a leader that gets no lease.
// Within record.moveSpan the leader may have no probe, so debits count too.
func checkLeaseResumption(record *shardRecord, load span, limit time.Duration, result *report) {
	answerTimes := slices.Clone(record.leaseReadTimes)
	for _, d := range record.debits {
		if record.moveSpan.start <= d.end && d.end <= record.moveSpan.end {
			answerTimes = append(answerTimes, d.end)
		}
	}
	checkGaps(record, "no lease read was answered", answerTimes, nil, load, limit, result)
}

func checkGaps(record *shardRecord, description string, answerTimes []instant, excused []span, load span, limit time.Duration, result *report) (longestGap time.Duration) {
	excused = slices.Concat(excused, record.outages, []span{{load.end, load.end}})
	for _, answerTime := range answerTimes {
		excused = append(excused, span{answerTime, answerTime})
	}
	slices.SortFunc(excused, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	gapStart := load.start
	for _, period := range excused {
		gap := period.start - gapStart
		gapLimit := limit
		if slices.ContainsFunc(record.longPromises, func(s span) bool { return s.start <= gapStart+limit && gapStart <= s.end }) {
			gapLimit = max(limit, 2*maxAdaptiveTimeout)
		}
		if gap > gapLimit {
			result.addViolation(promiseResumption, "shard %d: %s for %v from %v; the limit is %v", record.index, description, gap, gapStart, gapLimit)
		}
		longestGap, gapStart = max(longestGap, gap), max(gapStart, period.end)
	}
	return longestGap
}
