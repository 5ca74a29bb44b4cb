package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// keyModel is the sequential specification of one key. Its state is the value, or Missing.
var keyModel = porcupine.Model{
	Init: func() any { return Missing },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(*Operation)
		next, value, isApproved := applyOperation(state.(int64), operation)
		return operation.Outcome != Answered || operation.Value == value && operation.IsApproved == isApproved, next
	},
}

func applyOperation(state int64, operation *Operation) (next, value int64, isApproved bool) {
	switch command := operation.Command; {
	case command == Swap, command == CompareAndSwap && state == operation.Expected, command == Create && state == Missing:
		return operation.Argument, state, false
	case command == Debit && state >= operation.Argument:
		return state - operation.Argument, state - operation.Argument, true
	}
	return state, state, false
}

func convertOperations(operations []*Operation) []porcupine.Operation {
	converted := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		converted[index] = porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)}
		if operation.Outcome != Answered {
			converted[index].Return = math.MaxInt64 // taking effect after everything else equals never
		}
	}
	return converted
}

func checkLinearizability(operations []*Operation, timeout time.Duration) porcupine.CheckResult {
	converted := convertOperations(operations)
	if len(operations) > 0 && operations[0].Command == Pay {
		return porcupine.CheckOperationsTimeout(paymentModel, append(converted, listExpiries(operations)...), timeout)
	}
	shortenLateReads(converted)
	return porcupine.CheckOperationsTimeout(keyModel, converted, timeout)
}

// shortenLateReads ends each read no later than the answered write that replaced its value. No key holds a value twice, so the
// read must precede that write. Otherwise a search that passes the write first explores all later orders before it backtracks.
func shortenLateReads(operations []porcupine.Operation) {
	replacementTimes := map[int64]int64{}
	for _, converted := range operations {
		if operation := converted.Input.(*Operation); operation.Outcome == Answered {
			previous := operation.Value
			if operation.IsApproved {
				previous += operation.Argument
			}
			if next, _, _ := applyOperation(previous, operation); next != previous {
				replacementTimes[previous] = converted.Return
			}
		}
	}
	for index := range operations {
		read := &operations[index]
		if operation := read.Input.(*Operation); operation.Command == Get && operation.Outcome == Answered {
			// A read that starts after that write has ended remains illegal.
			if endTime, isReplaced := replacementTimes[operation.Value]; isReplaced {
				read.Return = max(read.Call, min(read.Return, endTime))
			}
		}
	}
}

// selectBoundaryReads keeps, for each value, the answered read that ended first and the one that
// started last. A key holds each value during one interval, and if that interval meets these two
// reads, it meets all. Without this, the thousands of concurrent reads that a paused node answers
// at once would make the search exponential.
func selectBoundaryReads(reads []*Operation) []*Operation {
	firstEnded, lastStarted := map[int64]*Operation{}, map[int64]*Operation{}
	for _, read := range reads {
		if other := firstEnded[read.Value]; other == nil || read.End < other.End {
			firstEnded[read.Value] = read
		}
		if other := lastStarted[read.Value]; other == nil || read.Start > other.Start {
			lastStarted[read.Value] = read
		}
	}
	selected := slices.Collect(maps.Values(firstEnded))
	for value, read := range lastStarted {
		if read != firstEnded[value] {
			selected = append(selected, read)
		}
	}
	slices.SortFunc(selected, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	return selected
}

// mergeAttempts returns the one debit that all attempts with one request ID stand for: it takes
// effect after the first attempt starts, and before any attempt is answered.
func mergeAttempts(attempts []*Operation) *Operation {
	merged := *attempts[0]
	for _, attempt := range attempts[1:] {
		start := min(merged.Start, attempt.Start)
		if attempt.Outcome == Answered && (merged.Outcome != Answered || attempt.End < merged.End) {
			merged = *attempt
		}
		merged.Start = start
	}
	return &merged
}
