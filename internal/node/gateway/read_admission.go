package gateway

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// A reply costs several times as much as reading its request. So a worker reads all input, but admits the reads of only
// some sessions in an iteration. In overload the iterations then stay short, and writes and links pass the reads that
// wait (journal/gateway-scheduling.md).

const (
	// A session costs sessionCost for its system calls, and 1 for each read.
	sessionCost = 16
	// minAdmissionBudget admits 40 sessions without pipelining.
	minAdmissionBudget = 40 * (sessionCost + 1)
	// A slow iteration raises the budget of the next by 1 for each lagPerCost of its lag, and its events by 1 for each
	// lagPerEvent. Both exceed the time that this work takes, so only other causes keep the iterations slow.
	lagPerCost, lagPerEvent = 5 * time.Microsecond, 25 * time.Microsecond
	maxEventLimit           = 1 << 14
)

// readAdmission is the queue of the sessions whose next request is a read.
type readAdmission struct {
	waiting fifo.Queue[*session]
	// spentCost counts toward minAdmissionBudget in this iteration. It starts below 0 after a slow one.
	spentCost int
	iteration uint64
}

// admissionTurn is the part of a session that belongs to readAdmission.
type admissionTurn struct {
	// endIteration is the first iteration for which the session has no turn.
	endIteration uint64
	isWaiting    bool
}

// admitRead reports whether s may start a read now. Otherwise admitWaiting schedules s later.
func (a *readAdmission) admitRead(s *session) bool {
	if s.turn.endIteration <= a.iteration {
		if a.spentCost >= minAdmissionBudget || a.waiting.GetLength() > 0 {
			if !s.turn.isWaiting {
				s.turn.isWaiting = true
				a.waiting.Push(s)
			}
			return false
		}
		a.beginTurn(s)
	}
	a.spentCost++
	return true
}

func (a *readAdmission) beginTurn(s *session) {
	s.turn = admissionTurn{endIteration: a.iteration + 1}
	a.spentCost += sessionCost
}

// admitWaiting spends the rest of this iteration's budget.
func (a *readAdmission) admitWaiting() {
	for a.waiting.GetLength() > 0 && a.spentCost < minAdmissionBudget {
		if s := a.waiting.Pop(); !s.isClosed {
			a.beginTurn(s)
			s.RunQueue()
			s.client.FinishCallback()
		}
	}
}

// finishIteration takes the lag of the iteration.
func (a *readAdmission) finishIteration(lag time.Duration) {
	a.iteration++
	a.spentCost = min(minAdmissionBudget-int(lag/lagPerCost), 0)
}

func (a *readAdmission) hasWaitingSessions() bool { return a.waiting.GetLength() > 0 }
