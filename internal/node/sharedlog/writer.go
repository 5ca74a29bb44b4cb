package sharedlog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/pressure"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// writer is the state of the service. Its fields are used on the event loop.
type writer struct {
	logger   *slog.Logger
	loop     *eventloop.Loop
	executor *diskio.Executor
	log      *storage.SharedLog
	event    shm.Event
	sessions []*session

	pacer        pacer
	hostCounters *affinity.SharedCounters

	writeStartTime, nextWriteTime time.Time
	// onWritten is completeRecords, allocated once.
	onWritten func(error)
	err       error
}

// Run writes the shared log of a machine until ctx is done, or until a write fails.
func Run(ctx context.Context, options service.Options) (err error) {
	w := &writer{logger: options.Logger}
	w.onWritten = w.completeRecords
	if w.hostCounters, err = affinity.MapInheritedCounters(); err != nil {
		w.hostCounters = new(affinity.SharedCounters) // The nodes log the cause.
	}
	if w.loop, err = eventloop.New(); err != nil {
		return err
	}
	defer w.loop.Close()
	w.executor = diskio.NewBlockingExecutor(w.loop)
	w.log, err = storage.OpenSharedLog(storage.Options{
		FS: vfs.OS, Executor: w.executor, Directory: options.Machine.GetDirectory(service.Log), Identity: storage.Identity{ClusterID: options.Cluster.ID},
	})
	if err != nil {
		return err
	}
	if cause := w.log.GetRepairCause(); cause != "" {
		w.logger.Warn("the shared log has a new ID, so a stopped node that relied on it must recover", "cause", cause)
	}
	options.Liveness.AddLoop(w.loop)
	return errors.Join(w.serveNodes(ctx, options.Machine.FormatSocket(service.Log)), w.executor.Close(), w.log.Close())
}

func (w *writer) serveNodes(ctx context.Context, address string) (err error) {
	if w.event, err = shm.NewEvent(); err != nil {
		return err
	}
	defer w.event.Close()
	if err := w.loop.WatchEvent(int(w.event), func() {}); err != nil {
		return err
	}
	stopAccepting, err := w.startAccepting(address)
	if err != nil {
		return err
	}
	defer stopAccepting()
	defer context.AfterFunc(ctx, w.loop.Stop)()
	err = w.loop.Run(w.processMailboxes)
	return cmp.Or(w.err, err)
}

// processMailboxes starts the next write if it is due, and returns the longest permitted sleep.
func (w *writer) processMailboxes() time.Duration {
	if w.log.IsWriting() || w.err != nil {
		return eventloop.Forever
	}
	now := time.Now()
	if now.Before(w.nextWriteTime) {
		return w.nextWriteTime.Sub(now)
	}
	activeCount := w.collectRecords(now, false)
	if w.log.CountQueuedRecords() == 0 {
		activeCount = w.collectRecords(now, true)
	}
	if w.updateFaults(); w.log.CountQueuedRecords() > 0 {
		w.writeStartTime, w.nextWriteTime = now, now.Add(pressure.StretchInterval(w.pacer.getInterval(now, activeCount), &w.hostCounters.WakeUpDelay))
		w.log.WriteRecords(w.onWritten)
	}
	return eventloop.Forever
}

// collectRecords queues the submitted records. With isWaiting, the next record of any node signals the writer.
func (w *writer) collectRecords(now time.Time, isWaiting bool) (activeCount int) {
	for _, s := range w.sessions {
		storeIfChanged(&s.mailbox.isWriterWaiting, isWaiting)
		if w.takeRecord(s) {
			s.recordTime = now
		}
		if now.Sub(s.recordTime) < activityDuration {
			activeCount++
		}
	}
	return activeCount
}

// takeRecord reports whether it has queued a record. It ends the session of an invalid one.
func (w *writer) takeRecord(s *session) bool {
	submittedCount := s.mailbox.submittedCount.Load()
	if s.isQueued || submittedCount == s.takenCount {
		return false
	}
	err := w.log.AddRecord(s.node, s.mailbox.record[:min(s.mailbox.recordSize, storage.MaxSharedRecordSize)])
	if s.takenCount, s.isQueued = submittedCount, err == nil; err != nil {
		w.logger.Warn("disconnecting a node after an invalid record", "node", s.node, "error", err)
		s.conn.Close()
	}
	return s.isQueued
}

// completeRecords publishes every completion before the first signal, because a woken node may preempt this process.
func (w *writer) completeRecords(err error) {
	if w.err = err; err != nil {
		w.loop.Stop()
		return
	}
	for _, s := range w.sessions {
		if s.isQueued {
			s.mailbox.position = w.log.GetPosition(s.node)
			s.mailbox.completedCount.Store(s.takenCount)
			s.isQueued, s.needsSignal = false, true
		}
	}
	for _, s := range w.sessions {
		if s.needsSignal && s.mailbox.isNodeWaiting.Load() {
			s.event.Signal()
		}
		s.needsSignal = false
	}
	if isFirst := w.pacer.quotaInterval == 0; w.pacer.recordWrite(w.writeStartTime, time.Now()) && isFirst {
		w.logger.Info("the disk limits the rate of syncs, so the log spaces them", "granted_interval", w.pacer.quotaInterval)
	}
}

// updateFaults drops unsynced writes while all nodes do, which is a fault of the machine.
func (w *writer) updateFaults() {
	dropsWrites := len(w.sessions) > 0 && !slices.ContainsFunc(w.sessions, func(s *session) bool { return !s.mailbox.nodeDropsWrites.Load() })
	w.executor.SetFaults(diskio.Faults{DropsUnsyncedWrites: dropsWrites})
	for _, s := range w.sessions {
		storeIfChanged(&s.mailbox.writerDropsWrites, dropsWrites)
	}
}
