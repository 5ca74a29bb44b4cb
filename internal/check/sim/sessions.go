package sim

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// pollIntervalDivisor gives, from request_timeout, the time between two polls of a held request.
const pollIntervalDivisor = 8

// sessions is the part of a process that runs the sessions of its clients.
type sessions struct {
	group session.Group
	// connections includes all that have unanswered requests.
	connections     []*connection
	connectionCount int
	timedConnection *timedConnection
	unorderedClient *unorderedClient
	nextPollTime    time.Duration
	// writeWaiters and readWaiterCount track the waiters that the replica has yet to call.
	writeWaiters    []*observedWrite
	readWaiterCount int
	// beforeLeaseCheck and cancelPause are set by runWithLeaseCheckPause.
	beforeLeaseCheck func() (isRunning bool)
	cancelPause      func()
}

func (p *process) startSessions() {
	c := p.node.cluster
	p.group.Options = session.Options{
		ID: p.node.id, IsQuorumRead: c.settings.IsQuorumRead, RequestTimeout: c.settings.RequestTimeout,
		Replica: observedReplica{p.replica, p}, Host: sessionHost{p.node}, Counters: &session.Counters{},
		RequiresClientLease: c.settings.RequiresClientLease, RunInBackground: p.runInBackground,
	}
	p.handleRouteChange()
}

func (p *process) handleRouteChange() {
	p.group.HandleRouteChange()
	p.nextPollTime = 0
}

func (p *process) countWaiters() int { return len(p.writeWaiters) + p.readWaiterCount }

// runSessions follows the replica's Process. It runs only the sessions that asked for it, so a session that
// fails to ask leaves its requests unanswered, which checkConvergence reports.
func (p *process) runSessions() {
	c := p.node.cluster
	isPollDue := c.now >= p.nextPollTime
	if isPollDue {
		p.nextPollTime = c.now + c.settings.RequestTimeout/pollIntervalDivisor
	}
	p.group.HasReplicaInput = false
	p.group.AdmitThrottledWrites()
	for _, k := range p.connections {
		if k.isScheduled || k.isPolled && isPollDue {
			k.isScheduled, k.isPolled = false, k.isPolled && !isPollDue
			k.session.RunQueue()
		}
		if k.checkReplies(); k.needsLeader && !k.session.HasWritesInFlight() && !p.node.isLeader() {
			k.failRequests(errHeld)
		}
		if k.isPolled && len(k.unanswered) > 0 {
			p.wakeTime = min(p.wakeTime, p.nextPollTime)
		}
	}
	p.connections = slices.DeleteFunc(p.connections, func(k *connection) bool { return len(k.unanswered) == 0 })
	p.runUnorderedClient()
	if p.group.HasReplicaInput {
		p.wakeTime = 0
	}
}

// closeReplica leaves the connections as they are.
func (p *process) closeReplica() {
	if p.cancelPause != nil {
		p.cancelPause()
	}
	p.keepSharedTable(p.replica.Close)
}

// runWithLeaseCheckPause calls task, and pauses the process for duration inside its first lease check, or
// else after it. The task is a coroutine, so the run stays deterministic.
func (p *process) runWithLeaseCheckPause(duration time.Duration, task func()) {
	if duration == 0 {
		task()
		return
	}
	resume, cancel := iter.Pull(func(yield func(struct{}) bool) {
		p.beforeLeaseCheck = func() bool { return yield(struct{}{}) }
		task()
	})
	resume()
	p.beforeLeaseCheck, p.cancelPause = nil, cancel
	wasServing := p.node.isServing()
	p.node.pauseFor(duration)
	p.inbox = slices.Insert(p.inbox, 0, input{run: func() {
		if wasServing && !p.node.isServing() {
			p.node.cluster.countPath(pathLeaseEndedDuringRead)
		}
		resume()
	}})
}

// sessionHost implements session.Host. Like a node's, its time is unaffected by clock faults.
type sessionHost struct{ node *node }

func (h sessionHost) Now() clock.Instant     { return clock.Instant(h.node.cluster.now) }
func (sessionHost) FindSlotOwner(int) string { return "owner" }
func (sessionHost) GuessLeader() string      { return "peer" }

func (sessionHost) GetConditions() writepolicy.Conditions { return writepolicy.Conditions{} }

func (h sessionHost) FindOtherLeader(route replica.Route) string {
	if route.Leader == raft.None || route.Leader == h.node.id {
		return ""
	}
	return fmt.Sprint("n", route.Leader)
}

// observedReplica passes the calls of the sessions to the replica, and counts their paths.
type observedReplica struct {
	*replica.Replica
	process *process
}

func (r observedReplica) CheckLease() bool {
	if pause := r.process.beforeLeaseCheck; pause != nil && !pause() || !r.Replica.CheckLease() {
		return false
	}
	r.process.node.cluster.countPath(pathReadByLease)
	return true
}

func (r observedReplica) WaitForRead(waiter replica.ReadWaiter) error {
	path := pathReadAfterRenewal
	if r.Replica.CheckLease() {
		path = pathReadAfterPendingEntry
	}
	return r.countReadWaiter(r.Replica.WaitForRead(observedRead{waiter, r.process, path}))
}

func (r observedReplica) WaitForQuorumRead(waiter replica.ReadWaiter) error {
	return r.countReadWaiter(r.Replica.WaitForQuorumRead(observedRead{waiter, r.process, pathReadByQuorum}))
}

func (r observedReplica) WaitForLeaderlessRead(waiter replica.LeaderlessReadWaiter) error {
	return r.countReadWaiter(r.Replica.WaitForLeaderlessRead(observedLeaderlessRead{observedRead{waiter, r.process, pathReadWithoutLeader}, waiter}))
}

func (r observedReplica) countReadWaiter(err error) error {
	if err == nil {
		r.process.readWaiterCount++
	}
	return err
}

func (r observedReplica) ProposeWrite(write *writepolicy.Write, waiter replica.WriteWaiter) error {
	observed := &observedWrite{waiter, r.process}
	err := r.Replica.ProposeWrite(write, observed)
	if err == nil {
		r.process.writeWaiters = append(r.process.writeWaiters, observed)
	}
	return err
}

type observedRead struct {
	replica.ReadWaiter
	process     *process
	successPath Path
}

func (r observedRead) CompleteRead(err error) {
	c := r.process.node.cluster
	r.process.readWaiterCount--
	switch {
	case err == nil:
		c.countPath(r.successPath)
	case errors.Is(err, replica.ErrNoLease):
		c.countPath(pathReadTimedOut)
	default:
		c.countPath(pathWaitingReadRedirected)
	}
	r.ReadWaiter.CompleteRead(err)
}

type observedLeaderlessRead struct {
	observedRead
	waiter replica.LeaderlessReadWaiter
}

func (r observedLeaderlessRead) CompleteUnaffectedReads() replica.ReadWaiter {
	if remaining := r.waiter.CompleteUnaffectedReads(); remaining != nil {
		return observedRead{remaining, r.process, r.successPath}
	}
	r.process.readWaiterCount--
	r.process.node.cluster.countPath(pathReadByBoundedQuery)
	return nil
}

type observedWrite struct {
	replica.WriteWaiter
	process *process
}

func (w *observedWrite) CompleteWrite(applied *kv.Result, err error) {
	p, c := w.process, w.process.node.cluster
	if slices.Index(p.writeWaiters, w) != 0 {
		c.reportViolation(CheckLinearizability, "%v completes a write twice or out of order", p.node)
	}
	p.writeWaiters = p.writeWaiters[1:]
	if err != nil && !errors.Is(err, replica.ErrUncertain) {
		c.countPath(pathAcceptedWriteRefused)
	}
	w.WriteWaiter.CompleteWrite(applied, err)
}

func (w *observedWrite) PrepareApply() {
	counters := w.process.group.Counters
	readCount := counters.QuorumReads
	if w.WriteWaiter.PrepareApply(); counters.QuorumReads > readCount {
		w.process.node.cluster.countPath(pathReadByNextWrite)
	}
}
