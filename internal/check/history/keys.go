package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"
)

// keyHistory holds the operations on one key that returned a result or may have had an effect.
type keyHistory struct {
	reads, writes []*Operation
	attempts      map[string][]*Operation // debits by request ID
	finalRead     *Operation
}

// checkKeys checks P1, P2 and P7, and the error replies that P4 permits.
func (c *shardChecker) checkKeys() {
	keys := map[string]*keyHistory{}
	for index := range c.operations {
		operation := &c.operations[index]
		if operation.Command == Pay {
			continue
		}
		c.countOperation(operation)
		if operation.Outcome == Refused || operation.Command == Get && operation.Outcome != Answered {
			continue
		}
		key := keys[operation.Key]
		if key == nil {
			key = &keyHistory{attempts: map[string][]*Operation{}}
			keys[operation.Key] = key
		}
		switch {
		case operation.IsFinal:
			key.finalRead = operation
		case operation.Command == Get:
			key.reads = append(key.reads, operation)
		case operation.Command == Debit:
			key.attempts[operation.RequestID] = append(key.attempts[operation.RequestID], operation)
		default:
			key.writes = append(key.writes, operation)
		}
	}
	c.totals.keys = len(keys)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		c.checkKey(name, keys[name])
	}
}

func (c *shardChecker) countOperation(operation *Operation) {
	isRead, isProbe := operation.Command == Get, operation.Node != 0
	switch {
	case operation.Outcome == Invalid && isRead:
		c.addFinding(P4, Violated, operation.End, "a read of key %q got neither a value nor a retryable error: %s", operation.Key, operation.Error)
	case operation.Outcome == Invalid:
		c.addFinding(P1, Violated, operation.End, "%s of key %q got an invalid reply: %s", operation.Command, operation.Key, operation.Error)
	case operation.Outcome == Refused && isProbe:
		c.totals.probeRefusals++
	case operation.Outcome == Answered && isRead:
		c.totals.reads++
		if operation.IsFromFollower {
			c.totals.followerAnswers++
		} else if operation.isLeaderAnswer() {
			c.totals.probeAnswers++
		}
	case operation.Outcome == Answered:
		c.totals.writes++
	}
}

// checkKey searches twice. Each write returns the value that it found, so the writes and the final
// read alone reveal a lost write. If they are linearizable and the whole history is not, a read is wrong.
func (c *shardChecker) checkKey(name string, key *keyHistory) {
	writes, isAppliedOnce := key.writes, true
	for _, requestID := range slices.Sorted(maps.Keys(key.attempts)) {
		debit := mergeAttempts(key.attempts[requestID])
		isAppliedOnce = c.checkRepeatedReplies(debit, key.attempts[requestID]) && isAppliedOnce
		writes = append(writes, debit)
	}
	if key.finalRead != nil {
		writes = append(writes, key.finalRead)
	} else if len(writes) > 0 {
		c.addFinding(P1, Inconclusive, c.report.Run.Duration, "key %q has no final read", name)
	}
	all := append(selectBoundaryReads(key.reads), writes...)
	switch checkLinearizability(all, c.timeout) {
	case porcupine.Ok:
		return
	case porcupine.Unknown:
		for _, promise := range []Promise{P1, P2, P7} {
			c.addFinding(promise, Inconclusive, all[0].Start, "the search on key %q exceeded the timeout of %v", name, c.timeout)
		}
		return
	}
	culprit := c.findFirstIllegalOperation(all)
	c.addFinding(P2, Violated, culprit.End, "key %q is not linearizable: %s", name, culprit)
	if len(key.attempts) > 0 && !c.checkBalanceFloor(writes) || !isAppliedOnce {
		return // a debit that was applied twice explains the writes
	}
	switch checkLinearizability(writes, c.timeout) {
	case porcupine.Illegal:
		culprit = c.findFirstIllegalOperation(writes)
		c.addFinding(P1, Violated, culprit.End, "the writes of key %q are not linearizable: %s", name, culprit)
	case porcupine.Unknown:
		c.addFinding(P1, Inconclusive, culprit.End, "the search on the writes of key %q exceeded the timeout of %v", name, c.timeout)
	}
}

func (c *shardChecker) checkRepeatedReplies(first *Operation, attempts []*Operation) (areEqual bool) {
	for _, attempt := range attempts {
		if attempt.Outcome != Answered || attempt.End == first.End && attempt.Value == first.Value {
			continue
		}
		c.totals.repeatedDebits++
		if attempt.Value != first.Value || attempt.IsApproved != first.IsApproved {
			c.addFinding(P7, Violated, attempt.End, "request ID %q on key %q had two results: %s, then %s", first.RequestID, first.Key, first, attempt)
			return false
		}
	}
	return true
}

// checkBalanceFloor finds a result below the initial balance minus all debits that had started.
func (c *shardChecker) checkBalanceFloor(operations []*Operation) (isRespected bool) {
	for _, observer := range operations {
		if observer.Outcome != Answered || observer.Value == Missing {
			continue
		}
		var initialBalance, debitSum int64
		for _, write := range operations {
			if write.Command == Create {
				initialBalance = write.Argument
			} else if write.Command == Debit && write.Start <= observer.End {
				debitSum += write.Argument
			}
		}
		if observer.Value < initialBalance-debitSum {
			c.addFinding(P7, Violated, observer.End, "key %q fell below %d, the balance after one application of every debit: %s", observer.Key, initialBalance-debitSum, observer)
			return false
		}
	}
	return true
}

// findFirstIllegalOperation returns the operation whose reply ends the shortest illegal prefix.
func (c *shardChecker) findFirstIllegalOperation(operations []*Operation) *Operation {
	byEnd := slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	index := sort.Search(len(byEnd)-1, func(index int) bool {
		prefix := slices.Clone(byEnd[:index+1])
		for _, later := range byEnd[index+1:] {
			if !later.isRead() && later.Start <= byEnd[index].End {
				pending := *later
				pending.Outcome = Unknown
				prefix = append(prefix, &pending)
			}
		}
		return checkLinearizability(prefix, c.timeout) == porcupine.Illegal
	})
	return byEnd[index]
}

func (o *Operation) String() string {
	request, result := string(o.Command), fmt.Sprint(o.Value)
	switch {
	case o.Command == Pay:
		request, result = o.Payment.String(), string(o.Reply)
	case o.Node != 0:
		request = fmt.Sprintf("a probe of node %d", o.Node)
	case o.IsFinal:
		request = "the final read"
	case o.Command != Get:
		request = fmt.Sprintf("%s %d", o.Command, o.Argument)
	}
	if o.Value == Missing {
		result = "no value"
	}
	return fmt.Sprintf("%s sent at %s returned %s", request, formatTime(o.Start), result)
}
