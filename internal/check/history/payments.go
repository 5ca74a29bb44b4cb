package history

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
)

// paymentModel is the sequential specification of a group of keys that payments share. Its inputs are
// operations, and a ledger.Request for the expiry of that hold. All commands run at log time 0.
var paymentModel = porcupine.Model{
	Init:  func() any { return ledger.NewState() },
	Equal: func(a, b any) bool { return a.(*ledger.State).IsEqual(b.(*ledger.State)) },
	Step: func(previous, input, _ any) (bool, any) {
		state := previous.(*ledger.State).Clone()
		if hold, isExpiry := input.(ledger.Request); isExpiry {
			state.ExpireHold(hold, ledger.LongHold/2)
			return state.IsKnown(hold), state
		}
		operation := input.(*Operation)
		return state.ExecuteCommand(operation.Payment, 0) == operation.Reply || operation.Outcome != Answered, state
	},
}

// showsEndOf reports whether o is an answered CAPTURE, VOID or OUTCOME of hold after which that is not open.
func (o *Operation) showsEndOf(hold ledger.Request) bool {
	return o.Outcome == Answered && (o.Payment.GetTarget() == hold || o.Payment.Name == ledger.Outcome && o.Payment.GetRequest() == hold) &&
		slices.ContainsFunc([]string{"[expired ", "[captured ", "[voided "}, func(prefix string) bool { return strings.HasPrefix(string(o.Reply), prefix) })
}

// findLastOutcomes returns, for each request, the latest start of an OUTCOME that was answered with status.
func findLastOutcomes(operations []*Operation, status string) map[ledger.Request]time.Duration {
	startTimes := map[ledger.Request]time.Duration{}
	for _, o := range operations {
		if o.Outcome == Answered && o.Payment.Name == ledger.Outcome && strings.HasPrefix(string(o.Reply), "["+status+" ") {
			startTimes[o.Payment.GetRequest()] = max(startTimes[o.Payment.GetRequest()], o.Start)
		}
	}
	return startTimes
}

// postponeUnknownWrites lets an unanswered write start with the last OUTCOME that has not found its request ID, which it must follow.
// Otherwise the search tries it at every earlier position, and finds the contradiction only at that read.
func postponeUnknownWrites(operations []*Operation) []*Operation {
	operations, startTimes := slices.Clone(operations), findLastOutcomes(operations, "unknown")
	for index, operation := range operations {
		if operation.Outcome != Answered {
			postponed := *operation
			postponed.Start = max(operation.Start, startTimes[operation.Payment.GetRequest()])
			operations[index] = &postponed
		}
	}
	return operations
}

// listExpiries returns an event for each short hold, since no client sends its expiry. That follows each OUTCOME that shows it open, and precedes the first reply
// in which the hold has ended, and the final read, for which the workload waits. The simulator checks that it is not early.
func listExpiries(operations []*Operation) (expiries []porcupine.Operation) {
	startTimes, isApproved := map[ledger.Request]int64{}, map[ledger.Request]bool{}
	for _, operation := range operations {
		hold, isAnswered := operation.Payment.GetRequest(), operation.Outcome == Answered
		if !operation.Payment.OpensShortHold() || isAnswered && !strings.HasPrefix(string(operation.Reply), "[1 ") {
			continue
		}
		if start, found := startTimes[hold]; !found || int64(operation.Start) < start {
			startTimes[hold] = int64(operation.Start)
		}
		isApproved[hold] = isApproved[hold] || isAnswered
	}
	heldTimes := findLastOutcomes(operations, "held")
	for hold, start := range startTimes {
		start = max(start, int64(heldTimes[hold]))
		end := int64(math.MaxInt64)
		for _, operation := range operations {
			if operation.IsFinal && isApproved[hold] {
				end = min(end, int64(operation.Start)-1)
			} else if operation.showsEndOf(hold) {
				end = min(end, int64(operation.End))
			}
		}
		expiries = append(expiries, porcupine.Operation{Input: hold, Call: start, Return: max(start, end)})
	}
	return expiries
}

// checkPayments checks P8, and P2 for the reads of the payments' keys and request IDs.
func (c *shardChecker) checkPayments() {
	groups := map[string][]*Operation{}
	for index := range c.operations {
		switch operation := &c.operations[index]; {
		case operation.Payment == nil || operation.Outcome == Refused || operation.isRead() && operation.Outcome != Answered:
		default:
			groups[operation.Key] = append(groups[operation.Key], operation)
			if operation.Outcome == Answered {
				c.totals.payments++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		c.checkPaymentGroup(name, groups[name])
	}
}

// checkPaymentGroup searches twice, as checkKey does.
func (c *shardChecker) checkPaymentGroup(name string, operations []*Operation) {
	writes := slices.DeleteFunc(slices.Clone(operations), func(o *Operation) bool { return o.isRead() && !o.IsFinal })
	if !slices.ContainsFunc(writes, func(o *Operation) bool { return o.IsFinal }) {
		c.addFinding(P8, Inconclusive, c.report.Run.Duration, "the keys %q have no final read", name)
	}
	promise, result := P2, checkLinearizability(postponeUnknownWrites(operations), c.timeout)
	if result == porcupine.Ok {
		return
	}
	if writeResult := checkLinearizability(writes, c.timeout); writeResult != porcupine.Ok {
		promise, result, operations = P8, writeResult, writes
	}
	if result == porcupine.Unknown {
		c.addFinding(promise, Inconclusive, operations[0].Start, "the search on the keys %q exceeded the timeout of %v", name, c.timeout)
		return
	}
	culprit := c.findFirstIllegalOperation(operations)
	c.addFinding(promise, Violated, culprit.End, "no order of the payments explains that %s", culprit)
}
