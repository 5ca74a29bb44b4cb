package main

import (
	"slices"
	"testing"
)

func newRead(node nodeID, start, end instant, versions ...int32) readBatch {
	batch := readBatch{span: span{start, end}, node: node}
	for account, version := range versions {
		batch.observations = append(batch.observations, observation{int32(account), version})
	}
	return batch
}

// newValidRecord has two accounts. Node 1 is cut off from 30 to 80, and node 2 takes over.
func newValidRecord() *shardRecord {
	debits := []debit{{span{10, 20}, observation{0, 1}, 1}, {span{60, 70}, observation{0, 2}, 2}, {span{75, 78}, observation{1, 1}, 3}}
	return &shardRecord{
		keys: []string{"a", "b"}, debits: debits, repetitions: []repetition{{debits[0], 1}},
		reads:       []readBatch{newRead(1, 12, 14, 0), newRead(1, 31, 32, 1), newRead(2, 45, 46, 1), newRead(2, 71, 72, 2)},
		leaderReads: []leaderRead{{span{12, 14}, 1}, {span{31, 32}, 1}, {span{45, 46}, 2}, {span{71, 72}, 2}},
		exclusions:  []exclusion{{span{30, 80}, []nodeID{1}, 10, promiseRefusal}},
		finalRead:   new(newRead(0, 101, 102, 2, 1)), restoredRead: new(newRead(0, 50, 90, 2, 0)),
	}
}

func TestChecksReportEachViolation(t *testing.T) {
	addRead := func(batch readBatch) func(*shardRecord) {
		return func(r *shardRecord) { r.reads = append(r.reads, batch) }
	}
	for name, test := range map[string]struct {
		modify   func(*shardRecord)
		expected []promise
	}{
		"valid":                        {func(*shardRecord) {}, nil},
		"stale read":                   {addRead(newRead(0, 21, 22, 0)), []promise{promiseFreshness}},
		"read older than a read":       {addRead(newRead(0, 10, 11, 1)), []promise{promiseFreshness}},
		"future read":                  {addRead(newRead(0, 50, 51, 2)), []promise{promiseFreshness}},
		"unknown version":              {addRead(newRead(0, 90, 91, 9)), []promise{promiseFreshness}},
		"lost debit":                   {func(r *shardRecord) { r.finalRead.observations[0].version = 1 }, []promise{promiseDurability}},
		"extra debit":                  {func(r *shardRecord) { r.finalRead.observations[0].version = 3 }, []promise{promiseSingleDebit}},
		"different repetition":         {func(r *shardRecord) { r.repetitions[0].version = 2 }, []promise{promiseSingleDebit}},
		"lease too long":               {addRead(newRead(1, 41, 42, 1)), []promise{promiseRefusal}},
		"overlapping leases":           {func(r *shardRecord) { r.leaderReads = append(r.leaderReads, leaderRead{span{30, 30}, 2}) }, []promise{promiseSingleLease}},
		"follower during a lease":      {addRead(newRead(2, 30, 30, 1)), nil},
		"long gap":                     {func(r *shardRecord) { r.reads = r.reads[:3] }, []promise{promiseResumption}},
		"long gap after a restart":     {func(r *shardRecord) { r.reads, r.longPromises = r.reads[:3], []span{{40, 50}} }, nil},
		"long gap after the promises":  {func(r *shardRecord) { r.reads, r.longPromises = r.reads[:3], []span{{10, 45}} }, []promise{promiseResumption}},
		"long gap before a restart":    {func(r *shardRecord) { r.reads, r.longPromises = r.reads[:3], []span{{90, 100}} }, []promise{promiseResumption}},
		"no debit at the memory limit": {func(r *shardRecord) { r.leaderReads, r.memoryShortages = nil, []span{{25, 65}} }, nil},
		"no read at the memory limit":  {func(r *shardRecord) { r.reads, r.memoryShortages = r.reads[:3], []span{{50, 70}} }, []promise{promiseResumption}},
		"only followers answer":        {func(r *shardRecord) { r.leaderReads = nil }, []promise{promiseResumption}},
		"gap during an outage":         {func(r *shardRecord) { r.reads, r.outages = r.reads[:3], []span{{50, 70}} }, nil},
		"old backup":                   {func(r *shardRecord) { r.restoredRead = new(newRead(0, 50, 90, 0, 0)) }, []promise{promiseBackup}},
		"inconsistent backup":          {func(r *shardRecord) { r.restoredRead = new(newRead(0, 50, 90, 1, 1)) }, []promise{promiseBackup}},
	} {
		record, result := newValidRecord(), newReport()
		test.modify(record)
		checkAccounts(record, result)
		checkExclusions(record, result)
		checkResumption(record, span{0, 100}, 40, result)
		assertViolations(t, name, test.expected, result)
	}
}

func TestOnlyLeaseReadsCountAsLeaseResumption(t *testing.T) {
	for name, test := range map[string]struct {
		leaseReadTimes []instant
		moveSpan       span
		outages        []span
		expected       []promise
	}{
		"lease reads resume":       {leaseReadTimes: []instant{32, 72}},
		"only quorum reads resume": {leaseReadTimes: []instant{32}, expected: []promise{promiseResumption}},
		"outage":                   {leaseReadTimes: []instant{32}, outages: []span{{40, 70}}},
		"debits during a move":     {leaseReadTimes: []instant{32}, moveSpan: span{40, 80}},
		"no debit during a move":   {leaseReadTimes: []instant{32}, moveSpan: span{40, 65}, expected: []promise{promiseResumption}},
	} {
		record, result := newValidRecord(), newReport()
		record.leaseReadTimes, record.moveSpan, record.outages = test.leaseReadTimes, test.moveSpan, test.outages
		checkLeaseResumption(record, span{0, 100}, 40, result)
		assertViolations(t, name, test.expected, result)
	}
}

func assertViolations(t *testing.T, name string, expected []promise, result *report) {
	t.Helper()
	actual := slices.DeleteFunc(slices.Clone(allPromises), func(p promise) bool { return result.verdicts[p].violationCount == 0 })
	if !slices.Equal(expected, actual) {
		t.Errorf("%s: expected violations of %q, actual\n%v", name, expected, result)
	}
}

func TestKeyspaceChecksReportEachViolation(t *testing.T) {
	equalValues, returnedKeys := slices.Repeat([]any{"1"}, atomicKeyCount), map[any]bool{"a": true}
	for name, test := range map[string]struct {
		check    func(*report)
		expected []promise
	}{
		"equal values":         {func(r *report) { checkAtomicity(equalValues, r) }, nil},
		"partial DEL":          {func(r *report) { checkAtomicity(slices.Concat(equalValues[1:], []any{nil}), r) }, []promise{promiseAtomicity}},
		"late expiry":          {func(r *report) { checkExpiry("a", 10, 11, r) }, nil},
		"early expiry":         {func(r *report) { checkExpiry("a", 10, 9, r) }, []promise{promiseExpiry}},
		"complete scan":        {func(r *report) { checkScan(returnedKeys, []string{"a"}, []string{"b"}, r) }, nil},
		"omitted key":          {func(r *report) { checkScan(returnedKeys, []string{"a", "b"}, nil, r) }, []promise{promiseScan}},
		"count within bounds":  {func(r *report) { checkKeyCount(gatewayPath, 5, 5, 5, r) }, nil},
		"slot counted twice":   {func(r *report) { checkKeyCount(gatewayPath, 6, 4, 5, r) }, []promise{promiseKeyCount}},
		"slot omitted":         {func(r *report) { checkKeyCount(gatewayPath, 3, 4, 5, r) }, []promise{promiseKeyCount}},
		"cards add up":         {func(r *report) { checkCardSum(newReply([]any{"1", "2", "3"}), r) }, nil},
		"half of a payment":    {func(r *report) { checkCardSum(newReply([]any{"1", "2", "4"}), r) }, []promise{promiseConservation}},
		"key after its expiry": {func(r *report) { checkScan(returnedKeys, nil, []string{"a"}, r) }, []promise{promiseExpiry}},
	} {
		result := newReport()
		test.check(result)
		assertViolations(t, name, test.expected, result)
	}
}

func TestCounterCheckReportsEachViolation(t *testing.T) {
	first := decrement{span{10, 20}, 1, "DEBIT"}
	for name, test := range map[string]struct {
		second       decrement
		finalVersion int32
		expected     []promise
	}{
		"valid":                    {decrement{span{30, 40}, 2, "EVAL"}, 2, nil},
		"uncertain and executed":   {decrement{span{30, 40}, 3, "EVAL"}, 3, nil},
		"lost update":              {decrement{span{15, 40}, 1, "EVAL"}, 2, []promise{promiseIsolation}},
		"against the real time":    {decrement{span{0, 5}, 2, "EXEC"}, 2, []promise{promiseIsolation}},
		"lost at the end":          {decrement{span{30, 40}, 2, "EVAL"}, 1, []promise{promiseIsolation}},
		"uncertain executed twice": {decrement{span{30, 40}, 2, "EVAL"}, 4, []promise{promiseIsolation}},
	} {
		result := newReport()
		checkCounter(&counterRecord{decrements: []decrement{first, test.second}, uncertainCount: 1, finalVersion: test.finalVersion}, result)
		assertViolations(t, name, test.expected, result)
	}
}
