package replica

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// A received snapshot is a second copy of the state, so its transfer begins only once the host has the memory for all of it.
// If only the first copy is in the way, the node drops that. Its log and its snapshot stay on the disk, so it
// still votes and acknowledges. Should it need the state before a snapshot has replaced it, it restarts.

// ErrStateDropped is the argument of Options.OnFatal for that restart.
var ErrStateDropped = errors.New("the node has dropped its data from memory to receive a snapshot, and now needs it; the next start reloads it")

// EventStateDropped reports that the state was freed to make room for a snapshot.
const EventStateDropped raft.EventKind = "state-dropped"

// maxReadingAge is the age up to which a reading of the memory limits can admit a transfer.
const maxReadingAge = 100 * time.Millisecond

// dropDelayDivisor gives, from the election timeout, the time for which a transfer must lack memory before the state is
// dropped. The host's previous transfer may still be freeing the state that it has replaced.
const dropDelayDivisor = 20

// indexBuildDivisor gives, from the size of a state, the additional memory while its indexes are built.
const indexBuildDivisor = 8

// admitReceive reports whether task may store chunks, and otherwise waits in the host's schedule.
func (r *Replica) admitReceive(task *receiveTask) bool {
	guard := &r.memoryGuard
	if !r.isBulk(task.memorySize) {
		task.isAdmitted = task.isAdmitted || guard.level < memoryCritical
		return task.isAdmitted
	}
	request := r.describeTransfer(schedule.ResourceRestore, &task.first)
	request.MemorySize, request.AvailableSize = max(task.memorySize-task.allocatedSize, 1), guard.transferSize
	isCurrent := r.options.RequestMemoryLimits == nil || guard.readingTime >= r.now.Add(-maxReadingAge)
	if !task.isAdmitted && (!isCurrent || task.isBusy) {
		// The request keeps its turn.
		request.AvailableSize = 0
		if !isCurrent {
			r.options.RequestMemoryLimits()
		}
	}
	decision := task.ticket.Submit(r.options.Host, request)
	if task.isAdmitted = decision == schedule.Admitted; decision != schedule.TooLarge {
		task.dropTime = r.now.Add(r.options.Timing.ElectionTimeout / dropDelayDivisor)
	} else if isCurrent && !task.isBusy && r.now >= task.dropTime {
		r.makeRoom(task)
	}
	return task.isAdmitted
}

// makeRoom drops the state if that lets task fit.
func (r *Replica) makeRoom(task *receiveTask) {
	guard := &r.memoryGuard
	if r.isStateDropped || r.core.GetCommitted() != nil || task.memorySize > guard.transferSize+r.measureCopySize() {
		if !guard.hasReportedShortage {
			r.options.Logger.Warn("a snapshot from the leader does not fit in memory; add memory or move nodes off this machine",
				"limit", guard.limit.Name, "available_bytes", guard.limit.AvailableSize, "snapshot_bytes", task.memorySize)
		}
		guard.hasReportedShortage = true
		return
	}
	r.refreshHash()
	r.reportEvent(raft.Event{Kind: EventStateDropped, Term: r.core.GetTerm()})
	dropped := r.state
	r.state, r.isStateDropped = r.newState(), true
	r.runStep(&task.job, func() error { dropped.Close(); return nil }, func(error) { guard.readingTime = beginning })
}

// checkDroppedState stops the replica if it must apply or lead without its state.
func (r *Replica) checkDroppedState() {
	if r.isStateDropped && !r.hasFailed && (r.core.GetCommitted() != nil || r.core.IsLeader()) && !defect.DroppedStateUsed {
		r.releaseLease()
		r.checkFailure(ErrStateDropped)
	}
}

// checkStateLoaded returns ErrLoading unless the state is in memory. If no transfer is about to replace a dropped one, it stops the replica.
func (r *Replica) checkStateLoaded() error {
	if r.isStateDropped && r.receiver.current == nil {
		r.checkFailure(ErrStateDropped)
	}
	if !r.isLoaded || r.isStateDropped {
		return ErrLoading
	}
	return nil
}
