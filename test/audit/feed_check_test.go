package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestFeedCheckReportsEachViolation(t *testing.T) {
	newDebit := func(key, id string, version int64) change {
		return change{Command: "debit", Key: key, RequestID: id, Available: initialBalance - version}
	}
	card, created, held := newLedger("t").keys[0], balance{10, 0, 0, 10}, balance{10, 0, 4, 6}
	valid := []change{
		newDebit("a", "1", 1), newDebit("a", "2", 2), newDebit("b", "3", 1),
		{Command: "setlimit", Key: card, RequestID: "create", Effects: []changeEffect{{card, &created, nil}}},
		{Command: "authorize", Key: card, RequestID: "hold", Effects: []changeEffect{{card, &held, &created}}},
		{Command: "hold-expired", Key: card, TargetID: "hold", Effects: []changeEffect{{card, &created, &held}}},
	}
	for name, test := range map[string]struct {
		changes []change
		isValid bool
	}{
		"valid":             {valid, true},
		"missing debit":     {slices.Concat(valid[:2], valid[3:]), false},
		"repeated debit":    {slices.Concat(valid[:2], valid[1:]), false},
		"reordered debits":  {slices.Concat(valid[1:2], valid[:1], valid[2:]), false},
		"other request ID":  {slices.Concat([]change{newDebit("a", "9", 1)}, valid[1:]), false},
		"uncommitted debit": {slices.Concat(valid, []change{newDebit("a", "9", 3)}), false},
		"missing payment":   {slices.Concat(valid[:4], valid[5:]), false},
		"missing expiry":    {valid[:5], false},
	} {
		record, result := newValidRecord(), newReport()
		record.ledger = newLedger("t")
		record.ledger.requestIDs, record.ledger.expiringIDs, record.ledger.finalBalances = []string{"create", "hold"}, []string{"hold"}, []balance{created}
		f := (&audit{records: []*shardRecord{record}}).newFeedRecord(goClientPath)
		for i, c := range test.changes {
			f.acceptChange(0, fmt.Sprint("7-", i+1), c, result)
		}
		f.isComplete = true
		checkFeed(f, record, 0, result)
		assertViolations(t, name, map[bool][]promise{false: {promiseFeed}}[test.isValid], result)
	}
}
