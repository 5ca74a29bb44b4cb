package main

import (
	"strconv"
	"strings"
)

// change holds the fields of a feed's record that the audit checks.
type change struct {
	Command, Key string
	RequestID    string `json:"request_id"`
	TargetID     string `json:"target_id"`
	Available    int64
	Effects      []changeEffect
}

type changeEffect struct {
	Key               string
	Balance, Previous *balance
}

// feedRecord is what one consumer has received. Only the Go client keeps each key's order across moves.
type feedRecord struct {
	path path
	// requestNumbers has the request ID of each version of each account, or 0.
	requestNumbers map[string][]int64
	// paymentCounts counts the records of each request ID of a ledger, and expiryCounts those of each hold's expiry.
	paymentCounts, expiryCounts map[string]int
	// balances are the newest of the ledgers' keys.
	balances    map[string]*balance
	lastNumbers map[int]feedPosition
	isComplete  bool
}

type feedPosition struct {
	history string
	number  int64
}

func (a *audit) newFeedRecord(p path) *feedRecord {
	f := &feedRecord{
		path: p, requestNumbers: map[string][]int64{}, paymentCounts: map[string]int{}, expiryCounts: map[string]int{},
		balances: map[string]*balance{}, lastNumbers: map[int]feedPosition{},
	}
	for _, record := range a.records {
		for _, key := range record.keys {
			f.requestNumbers[key] = nil
		}
		for _, key := range record.ledger.keys {
			f.balances[key] = nil
		}
	}
	return f
}

func (f *feedRecord) acceptChange(shard int, id string, c change, result *report) {
	history, numberText, _ := strings.Cut(id, "-")
	number, _ := strconv.ParseInt(numberText, 10, 64)
	if last := f.lastNumbers[shard]; last.history == history && number != last.number+1 {
		result.addViolation(promiseFeed, "shard %d: %s received record %s after number %d", shard, f.path, id, last.number)
	}
	f.lastNumbers[shard] = feedPosition{history, number}
	if _, isAccount := f.requestNumbers[c.Key]; isAccount {
		f.acceptDebit(id, c, result)
	} else if _, isCard := f.balances[c.Key]; isCard {
		f.acceptPayment(id, c, result)
	}
}

func (f *feedRecord) acceptDebit(id string, c change, result *report) {
	const maxVersion = 100_000_000
	numbers, version := f.requestNumbers[c.Key], int(initialBalance-c.Available)
	requestNumber, err := strconv.ParseInt(c.RequestID, 10, 64)
	if err != nil || c.Command != "debit" || version < 1 || version > maxVersion {
		result.addViolation(promiseFeed, "%s received record %s, which no client has caused: %+v", f.path, id, c)
		return
	}
	if version < len(numbers) && numbers[version] != 0 || f.path == goClientPath && len(numbers) > 0 && version != len(numbers) {
		result.addViolation(promiseFeed, "%s: %s received version %d in record %s after version %d", c.Key, f.path, version, id, len(numbers)-1)
	}
	numbers = append(numbers, make([]int64, max(0, version+1-len(numbers)))...)
	numbers[version], f.requestNumbers[c.Key] = requestNumber, numbers
}

func (f *feedRecord) acceptPayment(id string, c change, result *report) {
	if c.Command == "hold-expired" {
		f.expiryCounts[c.TargetID]++
	} else {
		f.paymentCounts[c.RequestID]++
	}
	for _, e := range c.Effects {
		if e.Balance == nil {
			continue
		}
		if last := f.balances[e.Key]; (last == nil) != (e.Previous == nil) || last != nil && *last != *e.Previous {
			result.addViolation(promiseFeed, "%s: record %s continues %+v, but the previous record left %+v", e.Key, id, e.Previous, last)
		}
		if b := e.Balance; b.Available != b.Limit-b.Spent-b.Held || b.Held < 0 {
			result.addViolation(promiseConservation, "%s: record %s has the balance %+v", e.Key, id, b)
		}
		f.balances[e.Key] = e.Balance
	}
}

// checkFeed expects one record of each debit that was first sent after start, of each payment and of each expiry, and no others.
func checkFeed(f *feedRecord, record *shardRecord, start instant, result *report) {
	if !f.isComplete || record.finalRead == nil {
		return
	}
	for _, d := range record.debits {
		var actual int64
		if numbers := f.requestNumbers[record.keys[d.account]]; int(d.version) < len(numbers) {
			actual = numbers[d.version]
		}
		if actual != d.requestNumber && (actual != 0 || d.start > start) {
			result.addViolation(promiseFeed, "%s: version %d is request ID %d, sent at %v; %s received ID %d", record.keys[d.account], d.version, d.requestNumber, d.start, f.path, actual)
		}
	}
	for _, o := range record.finalRead.observations {
		if lastVersion := len(f.requestNumbers[record.keys[o.account]]) - 1; lastVersion > int(o.version) {
			result.addViolation(promiseFeed, "%s: %s received version %d, but the last is %d", record.keys[o.account], f.path, lastVersion, o.version)
		}
	}
	l := record.ledger
	for _, id := range l.requestIDs {
		if f.paymentCounts[id] != 1 {
			result.addViolation(promiseFeed, "%s: %s received %d records of request ID %s", l.keys[0], f.path, f.paymentCounts[id], id)
		}
	}
	for _, id := range l.expiringIDs {
		if f.expiryCounts[id] != 1 {
			result.addViolation(promiseFeed, "%s: %s received %d records of the expiry of %s", l.keys[0], f.path, f.expiryCounts[id], id)
		}
	}
	for i, expected := range l.finalBalances {
		if actual := f.balances[l.keys[i]]; f.path == goClientPath && (actual == nil || *actual != expected) {
			result.addViolation(promiseFeed, "%s: the last record has %+v, but BALANCE returns %+v", l.keys[i], actual, expected)
		}
	}
	result.addEvidence(promiseFeed, len(l.requestIDs)+len(l.expiringIDs)+len(record.debits))
}
