package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newSpan(startSeconds, endSeconds float64) Span {
	return Span{time.Duration(startSeconds * 1e9), time.Duration(endSeconds * 1e9)}
}

// sample is a history of one shard.
type sample struct {
	Run
	operations []Operation
}

// newValidSample returns 10 s in which node 1 answers a probe, a debit and its repetition every 100 ms.
func newValidSample() *sample {
	s := &sample{Run: Run{
		Scenario: "sample", ElectionTimeout: time.Second, Duration: 10 * time.Second, HasServingIntervals: true,
		Shards: []Shard{{Nodes: []Node{{1, "m1"}, {2, "m2"}}, ServingIntervals: []ServingInterval{{newSpan(0, 10), 1, 1}}}},
		Load:   &bench.Result{IsComplete: true, CheckedAnswerCount: 1000, Options: bench.Options{ReadRate: 100}, Reads: bench.Summary{Rate: 100}},
	}}
	s.addOperation(0, 0, Operation{Key: "base", Command: Create, Argument: 100, Value: Missing})
	for index := range 100 {
		start := 0.01 + float64(index)/10
		debit := Operation{Key: "base", Command: Debit, Argument: 1, RequestID: fmt.Sprint(index), Value: int64(99 - index), IsApproved: true}
		s.addOperation(start, start+0.01, debit)
		s.addOperation(start+0.02, start+0.03, debit)
		s.addOperation(start+0.04, start+0.05, Operation{Key: "base", Command: Get, Node: 1, Value: debit.Value})
	}
	s.addOperation(1, 1, Operation{Key: "base", Command: Get, Node: 2, Outcome: Refused})
	s.addFinalRead("base", 0)
	return s
}

func (s *sample) addOperation(start, end float64, operation Operation) {
	operation.Span = newSpan(start, end)
	if operation.Outcome == "" {
		operation.Outcome = Answered
	}
	s.operations = append(s.operations, operation)
}

func (s *sample) addSwap(start, end float64, value, previous int64, outcome Outcome) {
	s.addOperation(start, end, Operation{Key: "key", Command: Swap, Argument: value, Value: previous, Outcome: outcome})
}

func (s *sample) addRead(start, end float64, value int64) {
	s.addOperation(start, end, Operation{Key: "key", Command: Get, Value: value})
}

func (s *sample) addDebit(start float64, requestID string, remaining int64) {
	s.addOperation(start, start+0.1, Operation{Key: "key", Command: Debit, Argument: 10, RequestID: requestID, Value: remaining, IsApproved: true})
}

func (s *sample) addFinalRead(key string, value int64) {
	s.addOperation(11, 11.1, Operation{Key: key, Command: Get, Value: value, IsFinal: true})
}

func (s *sample) removeReads(span Span) {
	s.operations = slices.DeleteFunc(s.operations, func(operation Operation) bool { return operation.Command == Get && span.Contains(operation.End) })
}

func (s *sample) markLeaseReadsOutside(span Span) {
	s.HasLeaseReadCounts = true
	for index, operation := range s.operations {
		s.operations[index].FollowsLeaseRead = operation.isLeaderAnswer() && !span.Contains(operation.End)
	}
}

func (s *sample) saveHistory(t *testing.T) (directory string) {
	directory = t.TempDir()
	recorder, err := NewRecorder(directory, 1)
	require.NoError(t, err)
	for _, operation := range s.operations {
		recorder.Record(0, operation)
	}
	require.NoError(t, recorder.Finish(&s.Run))
	return directory
}

func (s *sample) checkHistory(t *testing.T, timeout time.Duration) *Report {
	report, err := Check(t.Context(), s.saveHistory(t), timeout)
	require.NoError(t, err)
	return report
}

type failures = map[Promise]Status

func checkFailures(t *testing.T, report *Report, expected failures) {
	t.Helper()
	actual := failures{}
	for _, verdict := range report.Verdicts {
		if verdict.Status > Passed {
			actual[verdict.Promise] = verdict.Status
		}
	}
	var text bytes.Buffer
	require.NoError(t, report.WriteText(&text))
	if difference := cmp.Diff(expected, actual); difference != "" || (report.GetError() != nil) != (len(expected) > 0) {
		t.Errorf("failures (-expected +actual):\n%s\n%s", difference, &text)
	}
}

func TestCheckAttributesEachAnomalyOfAKey(t *testing.T) {
	createAccount := func(s *sample) {
		s.addOperation(0, 0, Operation{Key: "key", Command: Create, Argument: 100, Value: Missing})
	}
	for name, test := range map[string]struct {
		modify     func(*sample)
		finalValue int64
		expected   failures
	}{
		"read concurrent with a write": {func(s *sample) { s.addSwap(1, 3, 7, Missing, Answered); s.addRead(2, 4, Missing) }, 7, failures{}},
		"unknown write applies late":   {func(s *sample) { s.addSwap(1, 2, 7, 0, Unknown); s.addRead(3, 4, Missing) }, 7, failures{}},
		"unknown write never applies":  {func(s *sample) { s.addSwap(1, 2, 7, 0, Unknown) }, Missing, failures{}},
		"stale read":                   {func(s *sample) { s.addSwap(1, 2, 7, Missing, Answered); s.addRead(3, 4, Missing) }, 7, failures{P2: Violated}},
		"future read":                  {func(s *sample) { s.addRead(1, 2, 7); s.addSwap(3, 4, 7, Missing, Answered) }, 7, failures{P2: Violated}},
		"read goes backwards": {
			func(s *sample) { s.addSwap(1, 9, 7, Missing, Answered); s.addRead(2, 3, 7); s.addRead(4, 5, Missing) }, 7, failures{P2: Violated},
		},
		"lost last write": {func(s *sample) { s.addSwap(1, 2, 7, Missing, Answered) }, Missing, failures{P1: Violated, P2: Violated}},
		"lost overwritten write": {
			func(s *sample) { s.addSwap(1, 2, 7, Missing, Answered); s.addSwap(3, 4, 8, Missing, Answered) }, 8, failures{P1: Violated, P2: Violated},
		},
		"refused write applies": {func(s *sample) { s.addSwap(1, 2, 7, 0, Refused) }, 7, failures{P1: Violated, P2: Violated}},
		"lost debit":            {func(s *sample) { createAccount(s); s.addDebit(1, "a", 90) }, 100, failures{P1: Violated, P2: Violated}},
		"repeated ID applies":   {func(s *sample) { createAccount(s); s.addDebit(1, "a", 90); s.addDebit(2, "a", 80) }, 80, failures{P2: Violated, P7: Violated}},
		"hidden resend applies": {func(s *sample) { createAccount(s); s.addDebit(1, "a", 80) }, 80, failures{P2: Violated, P7: Violated}},
		"repeated ID, new reply": {
			func(s *sample) {
				createAccount(s)
				s.addDebit(1, "a", 90)
				s.addDebit(2, "b", 80)
				s.addDebit(3, "a", 80)
			}, 80, failures{P7: Violated},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newValidSample()
			test.modify(s)
			s.addFinalRead("key", test.finalValue)
			checkFailures(t, s.checkHistory(t, DefaultTimeout), test.expected)
		})
	}
}

func TestCheckAttributesEachAnomalyOfARun(t *testing.T) {
	addFault := func(s *sample, fault Fault) {
		fault.Shards, fault.TookEffect = []int{0}, true
		s.Faults = append(s.Faults, fault)
	}
	addViolation := func(kind bench.ViolationKind) func(*sample) {
		return func(s *sample) { s.Load.Violations = []bench.Violation{{Kind: kind, Time: 5 * time.Second}} }
	}
	endLeaseDuringPause := func(quorumReads Span, pause Fault) func(*sample) {
		return func(s *sample) {
			s.Shards[0].ServingIntervals[0].Span = newSpan(0, 9.4)
			s.markLeaseReadsOutside(quorumReads)
			addFault(s, pause)
		}
	}
	addInterval := func(interval ServingInterval) func(*sample) {
		return func(s *sample) { s.Shards[0].ServingIntervals = append(s.Shards[0].ServingIntervals, interval) }
	}
	for name, test := range map[string]struct {
		modify   func(*sample)
		expected failures
	}{
		"valid":                            {func(*sample) {}, failures{}},
		"no final read":                    {func(s *sample) { s.addSwap(1, 2, 7, Missing, Answered) }, failures{P1: Inconclusive}},
		"incomplete read-back":             {func(s *sample) { s.Load.IsComplete = false }, failures{P1: Inconclusive}},
		"load loses a write":               {addViolation(bench.LostWrite), failures{P1: Violated}},
		"load reads stale":                 {addViolation(bench.StaleRead), failures{P2: Violated}},
		"load applies twice":               {addViolation(bench.AppliedTwice), failures{P7: Violated}},
		"consecutive leases":               {addInterval(ServingInterval{newSpan(10.001, 11), 2, 2}), failures{}},
		"overlapping leases":               {addInterval(ServingInterval{newSpan(9.999, 11), 2, 2}), failures{P3: Violated}},
		"unrecorded lease":                 {func(s *sample) { s.Shards[0].ServingIntervals = nil }, failures{P3: Inconclusive}},
		"unrecorded last 0.6 s of a lease": {func(s *sample) { s.Shards[0].ServingIntervals[0].Span = newSpan(0, 9.4) }, failures{P3: Inconclusive}},
		"one unrecorded answer during another lease": {func(s *sample) {
			s.addOperation(5, 5.001, Operation{Key: "other", Command: Get, Node: 2, Value: Missing})
		}, failures{P3: Violated}},
		"quorum probes outside a lease": {func(s *sample) {
			s.HasQuorumProbes, s.Shards[0].ServingIntervals[0].Span = true, newSpan(1, 10)
		}, failures{}},
		"quorum probes and no lease":         {func(s *sample) { s.HasQuorumProbes, s.Shards[0].ServingIntervals = true, nil }, failures{P3: Inconclusive}},
		"quorum probes during another lease": {func(s *sample) { s.HasQuorumProbes, s.Shards[0].ServingIntervals[0].Node = true, 2 }, failures{P3: Violated}},
		"quorum reads in two short terms": {func(s *sample) {
			for index := range 30 {
				s.addOperation(0, float64(1+5*(index/15)), Operation{Key: "other", Command: Get, Node: 2, Value: Missing})
			}
		}, failures{}},
		"final error":            {func(s *sample) { s.addOperation(1, 2, Operation{Command: Get, Outcome: Invalid}) }, failures{P4: Violated}},
		"isolated node answers":  {func(s *sample) { s.Exclusions = []Exclusion{{newSpan(2, 3), P4, 0, 1}} }, failures{P4: Violated}},
		"isolated node refuses":  {func(s *sample) { s.Exclusions = []Exclusion{{newSpan(0, 3), P4, 0, 2}} }, failures{}},
		"isolated node unprobed": {func(s *sample) { s.Exclusions = []Exclusion{{newSpan(2, 3), P4, 0, 2}} }, failures{P4: Inconclusive}},
		"long gap":               {func(s *sample) { s.removeReads(newSpan(2, 4.1)) }, failures{P5: Violated}},
		"gap until the end":      {func(s *sample) { s.removeReads(newSpan(7, 10)) }, failures{P5: Violated}},
		"gap during an outage": {func(s *sample) {
			s.removeReads(newSpan(2, 7.8))
			addFault(s, Fault{Span: newSpan(2, 6), IsOutage: true})
		}, failures{}},
		"gap after an outage": {func(s *sample) {
			s.removeReads(newSpan(2, 8.1))
			addFault(s, Fault{Span: newSpan(2, 6), IsOutage: true})
		}, failures{P5: Violated}},
		"gap with a majority": {func(s *sample) { s.removeReads(newSpan(2, 6)); addFault(s, Fault{Span: newSpan(2, 6)}) }, failures{P5: Violated}},
		"gap across changing faults of a minority": {func(s *sample) {
			s.removeReads(newSpan(2, 6))
			addFault(s, Fault{Span: newSpan(2, 3.5)})
			addFault(s, Fault{Span: newSpan(4.5, 6)})
		}, failures{P5: Violated}},
		"quorum reads for 1.8 s": {func(s *sample) { s.markLeaseReadsOutside(newSpan(2, 3.8)) }, failures{}},
		"quorum reads for 2.1 s": {func(s *sample) { s.markLeaseReadsOutside(newSpan(2, 4.1)) }, failures{P5: Violated}},
		"quorum reads under a lag of 0.03 E": {func(s *sample) {
			s.markLeaseReadsOutside(newSpan(2, 6))
			addFault(s, Fault{Span: newSpan(2, 6), LoopLag: 30 * time.Millisecond})
		}, failures{P5: Violated}},
		"quorum reads under a lag of 0.3 E": {func(s *sample) {
			s.markLeaseReadsOutside(newSpan(2, 6))
			addFault(s, Fault{Span: newSpan(2, 6), LoopLag: 300 * time.Millisecond})
		}, failures{}},
		"quorum probes before the first lease read": {func(s *sample) {
			s.HasQuorumProbes, s.Shards[0].ServingIntervals[0].Span = true, newSpan(1, 10)
			s.markLeaseReadsOutside(newSpan(0, 1))
		}, failures{}},
		"quorum probes during unrecorded lease reads": {func(s *sample) {
			s.HasQuorumProbes, s.Shards[0].ServingIntervals[0].Span = true, newSpan(1, 9.4)
			s.markLeaseReadsOutside(newSpan(0, 1))
		}, failures{P3: Inconclusive}},
		"quorum reads through the service of a paused follower": {endLeaseDuringPause(newSpan(9.4, 10), Fault{Span: newSpan(9, 10), Nodes: []raft.NodeID{2}, PausesBesideServices: true}), failures{}},
		"unrecorded lease reads beside a paused follower":       {endLeaseDuringPause(newSpan(0, 0), Fault{Span: newSpan(9, 10), Nodes: []raft.NodeID{2}, PausesBesideServices: true}), failures{P3: Inconclusive}},
		"no lease after the pause of a follower":                {endLeaseDuringPause(newSpan(9.4, 10), Fault{Span: newSpan(8, 9), Nodes: []raft.NodeID{2}, PausesBesideServices: true}), failures{P3: Inconclusive}},
		"no lease during the leader's own pause":                {endLeaseDuringPause(newSpan(9.4, 10), Fault{Span: newSpan(9, 10), Nodes: []raft.NodeID{1}, PausesBesideServices: true}), failures{P3: Inconclusive}},
		"no lease during a pause without services":              {endLeaseDuringPause(newSpan(9.4, 10), Fault{Span: newSpan(9, 10), Nodes: []raft.NodeID{2}}), failures{P3: Inconclusive}},
		"wiped node answers":                                    {func(s *sample) { s.Exclusions = []Exclusion{{newSpan(2, 3), P6, 0, 1}} }, failures{P6: Violated}},
		"loss after a wipe": {
			func(s *sample) {
				addViolation(bench.LostWrite)(s)
				addFault(s, Fault{Span: newSpan(2, 3), ReplacesDisk: true})
			}, failures{P1: Violated, P6: Violated},
		},
		"ineffective fault":    {func(s *sample) { s.Faults = []Fault{{Shards: []int{0}}} }, failures{Validity: Inconclusive}},
		"interrupted scenario": {func(s *sample) { s.Errors = []string{"interrupted"} }, failures{Validity: Inconclusive}},
		"slow load":            {func(s *sample) { s.Load.Reads.Rate = 10 }, failures{Validity: Inconclusive}},
		"no operations":        {func(s *sample) { s.operations = nil }, failures{P5: Violated, Validity: Inconclusive}},
		"unmet expectation":    {func(s *sample) { s.Expectations = []Expectation{{Promise: Expectations}} }, failures{Expectations: Violated}},
		"wiped node votes":     {func(s *sample) { s.Expectations = []Expectation{{Promise: P6}} }, failures{P6: Violated}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newValidSample()
			test.modify(s)
			checkFailures(t, s.checkHistory(t, DefaultTimeout), test.expected)
		})
	}
}

func TestCheckJudgesTheAnswersOfFollowers(t *testing.T) {
	removeAnswers := func(span Span, isFromFollower bool) func(*sample) {
		return func(s *sample) {
			s.operations = slices.DeleteFunc(s.operations, func(o Operation) bool {
				return o.Node != 0 && o.IsFromFollower == isFromFollower && span.Contains(o.End)
			})
		}
	}
	for name, test := range map[string]struct {
		modify   func(*sample)
		expected failures
	}{
		"answers during the leader's lease": {func(*sample) {}, failures{}},
		"no answer":                         {removeAnswers(newSpan(0, 10), true), failures{Validity: Inconclusive}},
		"no leader":                         {removeAnswers(newSpan(2, 4.1), false), failures{P5: Violated}},
		"isolated follower":                 {func(s *sample) { s.Exclusions = []Exclusion{{newSpan(0, 3), P4, 0, 2}} }, failures{P4: Violated}},
		"deposed leader answers as a follower": {func(s *sample) {
			s.addOperation(5, 6, Operation{Key: "key", Command: Get, Node: 2, IsReadOnly: true, Value: Missing})
		}, failures{}},
		"stale answer": {func(s *sample) {
			s.addOperation(5, 5.1, Operation{Key: "base", Command: Get, Node: 2, IsReadOnly: true, IsFromFollower: true, Value: 99})
		}, failures{P2: Violated}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newValidSample()
			s.HasReadOnlyProbes = true
			for start := 0.0; start < 10; start += 0.5 {
				s.addOperation(start, start+0.001, Operation{Key: "key", Command: Get, Node: 2, IsReadOnly: true, IsFromFollower: true, Value: Missing})
				s.addRead(start, start+0.001, Missing)
			}
			test.modify(s)
			checkFailures(t, s.checkHistory(t, DefaultTimeout), test.expected)
		})
	}
}

func TestCheckFailsOnATimeout(t *testing.T) {
	s := newValidSample()
	for value := range int64(40) { // 2^40 subsets, none of which explains the final read
		s.addSwap(1, 2, value, 0, Unknown)
	}
	s.addFinalRead("key", 99)
	checkFailures(t, s.checkHistory(t, 50*time.Millisecond), failures{P1: Inconclusive, P2: Inconclusive, P7: Inconclusive})
}

func TestCheckDoesNotPassWhatAnExternalRunCannotShow(t *testing.T) {
	s := newValidSample()
	s.IsExternal, s.HasServingIntervals = true, false
	report := s.checkHistory(t, DefaultTimeout)
	for promise, expected := range map[Promise]Status{P1: Passed, P2: Passed, P3: NotChecked, P4: Passed, P5: NotChecked, P6: NotChecked, P7: Passed} {
		if actual := report.GetVerdict(promise).Status; actual != expected {
			t.Errorf("%s: expected %v, actual %v", promise, expected, actual)
		}
	}
}

func TestMissedFailoverTargetFailsTheRun(t *testing.T) {
	for _, row := range []FailoverRow{{Gaps: []time.Duration{1, 3}, Target: 2}, {Gaps: []time.Duration{1}, Target: 2, FailedCount: 1, ForbidsFailures: true}} {
		s := newValidSample()
		s.Failovers = []FailoverRow{row}
		if actual := s.checkHistory(t, DefaultTimeout).GetError(); !errors.Is(actual, ErrFailed) {
			t.Errorf("%+v: expected ErrFailed, actual %v", row, actual)
		}
	}
}

func TestBoundaryReadsPreserveTheVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	counts := map[porcupine.CheckResult]int{}
	for range 3000 {
		var reads, writes []*Operation
		for value := range int64(3) {
			start := 3 * float64(value+1)
			writes = append(writes, &Operation{Span: newSpan(start, start+4*random.Float64()), Command: Swap, Argument: value, Value: value - 1, Outcome: Answered})
		}
		for range 10 {
			start := 12 * random.Float64()
			value := min(int64((start+3*random.Float64())/3)-1, 2)
			reads = append(reads, &Operation{Span: newSpan(start, start+1+4*random.Float64()), Command: Get, Value: value, Outcome: Answered})
		}
		expected := checkLinearizability(slices.Concat(reads, writes), DefaultTimeout)
		if actual := checkLinearizability(slices.Concat(selectBoundaryReads(reads), writes), DefaultTimeout); actual != expected {
			t.Fatalf("expected %v, actual %v for reads %v and writes %v", expected, actual, reads, writes)
		}
		counts[expected]++
	}
	if counts[porcupine.Ok] < 100 || counts[porcupine.Illegal] < 100 {
		t.Errorf("expected at least 100 histories of each kind, actual %v", counts)
	}
}

func TestShortenedReadsPreserveTheVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	counts := map[porcupine.CheckResult]int{}
	for range 3000 {
		// The key holds 9, 8, 7 and 6 in turn.
		operations := []*Operation{{Command: Create, Argument: 9, Value: Missing, Outcome: Answered}}
		for index := range int64(3) {
			write := []Operation{
				{Command: Swap, Argument: 8 - index, Value: 9 - index},
				{Command: CompareAndSwap, Argument: 8 - index, Expected: 9 - index, Value: 9 - index},
				{Command: Debit, Argument: 1, Value: 8 - index, IsApproved: true},
			}[random.IntN(3)]
			start := 3 * float64(index+1)
			write.Span, write.Outcome = newSpan(start, start+4*random.Float64()), []Outcome{Answered, Answered, Unknown}[random.IntN(3)]
			operations = append(operations, &write)
		}
		for range 8 {
			start := 12 * random.Float64()
			// The writes among these change nothing, so they must shorten no read.
			read := []Operation{{Command: Get}, {Command: Get}, {Command: CompareAndSwap, Expected: 99}, {Command: Debit, Argument: 99}}[random.IntN(4)]
			read.Span, read.Outcome = newSpan(start, start+1+9*random.Float64()), Answered
			read.Value = 9 - min(max(0, int64((start+5*random.Float64()-1)/3)), 3)
			operations = append(operations, &read)
		}
		expected := porcupine.CheckOperationsTimeout(keyModel, convertOperations(operations), DefaultTimeout)
		require.Equal(t, expected, checkLinearizability(operations, DefaultTimeout), "operations %v", operations)
		counts[expected]++
	}
	if counts[porcupine.Ok] < 100 || counts[porcupine.Illegal] < 100 {
		t.Errorf("expected at least 100 histories of each kind, actual %v", counts)
	}
}

func TestCheckPassesRepliesThatArriveLate(t *testing.T) {
	s := newValidSample()
	const valueCount = 300
	for value := range int64(valueCount) {
		// Each read starts while its value is being replaced, and a stalled connection delivers all replies at once.
		start := 1 + float64(value)/100
		s.addSwap(start, start+0.005, value, value-1, Answered)
		s.addRead(start+0.001, 9, value-1)
	}
	s.addFinalRead("key", valueCount-1)
	checkFailures(t, s.checkHistory(t, 5*time.Second), failures{})
}

func TestCheckRejectsDamagedFiles(t *testing.T) {
	for name, test := range map[string]struct {
		file   string
		damage func([]byte) []byte
	}{
		"truncated operations": {"operations-0.jsonl.gz", func(data []byte) []byte { return data[:len(data)-4] }},
		"other count": {runFileName, func(data []byte) []byte {
			return bytes.Replace(data, []byte(`"operation_count":`), []byte(`"operation_count":1`), 1)
		}},
		"other version": {runFileName, func(data []byte) []byte {
			return bytes.Replace(data, []byte(`"format_version":1`), []byte(`"format_version":2`), 1)
		}},
	} {
		directory := newValidSample().saveHistory(t)
		path := filepath.Join(directory, test.file)
		data, err := os.ReadFile(path)
		if err = errors.Join(err, os.WriteFile(path, test.damage(data), 0o644)); err != nil {
			t.Fatal(err)
		}
		if _, actual := Check(t.Context(), directory, DefaultTimeout); !errors.Is(actual, ErrInvalidHistory) {
			t.Errorf("%s: expected ErrInvalidHistory, actual %v", name, actual)
		}
	}
}

func TestTimelineEscapesText(t *testing.T) {
	const markup = `"><script>alert(1)</script>`
	s := newValidSample()
	s.Scenario, s.Errors, s.Shards[0].Nodes[0].Machine = markup, []string{markup}, markup
	s.Faults = []Fault{{Description: markup, Shards: []int{0}}}
	path := filepath.Join(t.TempDir(), "timeline.html")
	err := s.checkHistory(t, DefaultTimeout).SaveTimeline(path)
	page, readErr := os.ReadFile(path)
	if err = errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if text := string(page); strings.Contains(text, "<script>alert") || strings.Contains(text, "ZgotmplZ") || !strings.Contains(text, "node 1 served term 1") {
		t.Errorf("expected escaped text and a lease, actual %s", text)
	}
}

func FuzzParseRun(f *testing.F) {
	seed := newValidSample().Run
	seed.FormatVersion = formatVersion
	data, _ := json.Marshal(seed)
	f.Add(append([]byte("\xef\xbb\xbf"), data...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if run, err := parseRun(data); err == nil && (len(run.Shards) == 0 || run.Load == nil) {
			t.Error("expected shards and a load in a valid run")
		}
	})
}

func FuzzParseOperations(f *testing.F) {
	f.Add(`{"key":"k","command":"get","outcome":"ok","end_ns":1}` + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if operations, err := parseOperations(strings.NewReader(text), 1); err == nil && operations[0].GetDuration() < 0 {
			t.Errorf("expected a non-negative duration, actual %+v", operations[0])
		}
	})
}
