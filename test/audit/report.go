package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

type promise string

const (
	promiseDurability   promise = "P1 acknowledged writes survive"
	promiseFreshness    promise = "P2 reads are linearizable"
	promiseSingleLease  promise = "P3 leases do not overlap"
	promiseRefusal      promise = "P4 no lease: a delay or a retryable error"
	promiseResumption   promise = "P5 reads resume"
	promiseRecovery     promise = "P6 a bad disk catches up first"
	promiseSingleDebit  promise = "P7 a debit is applied once"
	promiseConservation promise = "P8 money is conserved"
	promiseFeed         promise = "P9 the feed is complete and in order"
	promiseOrder        promise = "a gateway keeps a connection's order"
	promiseIsolation    promise = "scripts and WATCH lose no update"
	promiseKeyCount     promise = "DBSIZE counts each key once"
	promiseRules        promise = "rules apply on every path"
	promiseCommands     promise = "commands reply as documented"
	promiseRefusedWrite promise = "a refused write is never executed"
	promiseAtomicity    promise = "a command on several keys is atomic"
	promiseExpiry       promise = "a key never expires early, or returns"
	promiseScan         promise = "SCAN returns every key"
	promiseBackup       promise = "a backup is complete and consistent"
	promiseMaintenance  promise = "maintenance completes, and replicas agree"
	promiseAccess       promise = "data needs TLS, a secret and a role"
	maxExamplesPerCheck         = 5
)

var allPromises = []promise{
	promiseDurability, promiseFreshness, promiseSingleLease, promiseRefusal, promiseResumption,
	promiseRecovery, promiseSingleDebit, promiseConservation, promiseFeed, promiseCommands, promiseRefusedWrite,
	promiseOrder, promiseAtomicity, promiseIsolation, promiseExpiry, promiseScan, promiseKeyCount, promiseBackup,
	promiseMaintenance, promiseAccess, promiseRules,
}

type verdict struct {
	evidenceCount, violationCount int
	examples                      []string
}

// report collects the verdicts. A promise without evidence fails the run.
type report struct {
	mutex       sync.Mutex
	verdicts    map[promise]*verdict
	errorCounts map[string]int
	notes       []string
	// optionalPromises are those that the selected scenarios need not check.
	optionalPromises []promise
	// hasLoweredMemoryLimit is true from the start of the first event memory-limit.
	hasLoweredMemoryLimit atomic.Bool
}

func newReport() *report {
	r := &report{verdicts: map[promise]*verdict{}, errorCounts: map[string]int{}}
	for _, p := range allPromises {
		r.verdicts[p] = &verdict{}
	}
	return r
}

func (r *report) addEvidence(p promise, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verdicts[p].evidenceCount += count
}

func (r *report) addViolation(p promise, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	v := r.verdicts[p]
	if v.violationCount++; len(v.examples) < maxExamplesPerCheck {
		v.examples = append(v.examples, fmt.Sprintf(format, arguments...))
	}
}

func (r *report) countError(class string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.errorCounts[class]++
}

func (r *report) hasViolationOf(p promise) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.verdicts[p].violationCount > 0
}

func (r *report) hasViolation() bool { return slices.ContainsFunc(allPromises, r.hasViolationOf) }

func (r *report) hasPassed() bool {
	return !slices.ContainsFunc(allPromises, func(p promise) bool {
		return r.verdicts[p].violationCount > 0 || r.verdicts[p].evidenceCount == 0 && !slices.Contains(r.optionalPromises, p)
	})
}

func (r *report) String() string {
	var text strings.Builder
	for _, p := range allPromises {
		v, outcome := r.verdicts[p], "passed"
		if v.violationCount > 0 {
			outcome = fmt.Sprintf("VIOLATED %d times", v.violationCount)
		} else if v.evidenceCount == 0 {
			outcome = "NOT CHECKED"
		}
		fmt.Fprintf(&text, "%-44s %10d checks  %s\n", p, v.evidenceCount, outcome)
		for _, example := range v.examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	for _, note := range r.notes {
		fmt.Fprintln(&text, note)
	}
	for _, class := range slices.Sorted(maps.Keys(r.errorCounts)) {
		fmt.Fprintf(&text, "%s: %d\n", class, r.errorCounts[class])
	}
	return text.String()
}
