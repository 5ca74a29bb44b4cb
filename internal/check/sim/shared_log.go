package sim

import (
	"bytes"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const sharedLogDirectory = "shared-log"

// machineDisk holds a node's directory. The shared log is in a vfs.Memory of its own, because it has another process.
type machineDisk struct {
	*vfs.Memory
	shared *vfs.Memory
}

func newMachineDisk(seed uint64) machineDisk {
	return machineDisk{vfs.NewMemory(seed), vfs.NewMemory(^seed)}
}

// OpenDirectory implements vfs.FS for the only directory that a node reads without a lock.
func (d machineDisk) OpenDirectory(path string) (vfs.Directory, error) {
	return d.shared.OpenDirectory(path)
}

// sharedWriter is one start of the process that writes a machine's shared log.
type sharedWriter struct {
	node        *node
	log         *storage.SharedLog
	link        *sharedLink
	pausedUntil time.Duration
	// heldSteps wait for the end of a pause or of a disk stall.
	heldSteps []func()
	// writeWithoutSync is that of diskJobs.
	writeWithoutSync func()
	hasDiskFault     bool
}

// sharedLink connects a process to a sharedWriter, until either ends.
type sharedLink struct {
	process                        *process
	writer                         *sharedWriter
	submittedCount, completedCount int
}

// sharedLogUse is a process's state for the shared log.
type sharedLogUse struct {
	sharedLink            *sharedLink
	isCheckpointScheduled bool
	// sharedEnd is the term of the node and the end of its log at the last completed append.
	sharedEnd raft.Position
}

// endSharedWriter ends the writer, if any, and starts the next one after downtime.
func (n *node) endSharedWriter(kind exitKind, downtime time.Duration) {
	c := n.cluster
	if !c.settings.HasSharedLogs {
		return
	}
	if w := n.sharedWriter; w != nil {
		c.writeTrace("%v loses the writer of its shared log", n)
		if n.sharedWriter = nil; w.writeWithoutSync != nil && c.random.drawBool(0.8) {
			w.writeWithoutSync()
		}
		n.postTask(func() {})
	}
	[...]func(){exitKill: n.disk.shared.Kill, exitReboot: n.disk.shared.Reboot, exitPowerLoss: n.disk.shared.Crash}[kind]()
	c.scheduleTask(min(downtime, c.scaleTimeout(3)), n.startSharedWriter)
}

func (n *node) startSharedWriter() {
	c := n.cluster
	if n.sharedWriter != nil {
		return
	}
	// The disk may be from another machine, whose writer still holds the lock.
	n.disk.shared.Kill()
	w := &sharedWriter{node: n}
	log, err := storage.OpenSharedLog(storage.Options{
		FS: n.disk.shared, Executor: w, Directory: sharedLogDirectory, Identity: storage.Identity{ClusterID: clusterID},
		Random: c.random, SegmentSize: min(c.settings.SegmentSize, 4*vfs.BlockSize),
	})
	if err != nil {
		c.reportViolation(CheckProcessFailure, "%v cannot open its shared log: %v", n, err)
	}
	w.log, n.sharedWriter = log, w
	n.postTask(func() {})
}

// scheduleStep runs step after delay, unless the writer has ended, and not during a pause or a disk stall.
func (w *sharedWriter) scheduleStep(delay time.Duration, step func()) {
	n, c := w.node, w.node.cluster
	c.scheduleTask(delay+c.drawLatency(c.settings.DiskLatency/4), func() {
		switch {
		case n.sharedWriter != w:
		case c.now < max(w.pausedUntil, n.diskStalledUntil):
			w.heldSteps = append(w.heldSteps, step)
		default:
			step()
		}
	})
}

func (n *node) resumeSharedWriter() {
	if w := n.sharedWriter; w != nil {
		for _, step := range w.heldSteps {
			w.scheduleStep(0, step)
		}
		w.heldSteps = nil
	}
}

// Run implements storage.Executor.
func (w *sharedWriter) Run(work func() error, done func(error)) { w.runJob(0, work, done) }

func (w *sharedWriter) runJob(transferDuration time.Duration, work func() error, done func(error)) {
	w.scheduleStep(transferDuration+w.node.getDiskDelay(), func() {
		if err := work(); w.node.disk.shared.IsStopped() {
			w.exitOnError(err)
		} else {
			w.scheduleStep(0, func() { done(err) })
		}
	})
}

// WriteDurably implements storage.Executor.
func (w *sharedWriter) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	w.writeWithoutSync = func() { _ = file.WriteAt(data, offset) }
	w.runJob(time.Duration(len(data))*w.node.cluster.settings.LogByteDuration, func() error {
		w.writeWithoutSync = nil
		return file.WriteDurably(data, offset)
	}, done)
}

func (w *sharedWriter) exitOnError(err error) {
	c := w.node.cluster
	if !w.hasDiskFault {
		c.reportViolation(CheckProcessFailure, "the shared log of %v failed without a disk fault: %v", w.node, err)
	}
	c.countPath(pathSharedWriterFailed)
	w.node.endSharedWriter(exitKill, c.random.drawLogUniform(time.Microsecond, c.scaleTimeout(1)))
}

// writeRecord calls onDurable unless the writer ends first. isConnected is asked when the record is taken.
func (w *sharedWriter) writeRecord(id raft.NodeID, record []byte, isConnected func() bool, onDurable func()) {
	w.scheduleStep(0, func() {
		if !isConnected() {
			return
		}
		if w.log.IsWriting() {
			w.heldSteps = append(w.heldSteps, func() { w.writeRecord(id, record, isConnected, onDurable) })
			return
		}
		if err := w.log.AddRecord(id, record); err != nil {
			w.node.cluster.reportViolation(CheckProcessFailure, "the shared log of %v refuses a record: %v", w.node, err)
		}
		w.log.WriteRecords(func(err error) {
			if err != nil {
				w.exitOnError(err)
				return
			}
			onDurable()
			w.node.resumeSharedWriter()
		})
	})
}

// IsUsable implements storage.SharedLink.
func (l *sharedLink) IsUsable() bool { return true }

// SubmitRecord implements storage.SharedLink.
func (l *sharedLink) SubmitRecord(record []byte) {
	p, n, c := l.process, l.process.node, l.process.node.cluster
	l.submittedCount++
	count, end := l.submittedCount, p.sharedEnd
	if status := p.replica.GetStatus(); p.store.IsUsingSharedLog() {
		end = raft.Position{Term: status.Term, Index: status.LastIndex}
	}
	postUnlessCompleted := func(task func()) {
		if n.process == p && l.completedCount < count {
			n.postTask(func() {
				if p.sharedLink == l && l.completedCount < count {
					task()
				}
			})
		}
	}
	l.writer.writeRecord(n.id, bytes.Clone(record), func() bool { return l.writer.link == l }, func() {
		position := l.writer.log.GetPosition(n.id)
		postUnlessCompleted(func() {
			l.completedCount, p.sharedEnd = count, end
			p.store.CompleteSharedRecord(position)
		})
	})
	c.scheduleTask(c.settings.SharedRecordTimeout, func() {
		postUnlessCompleted(func() {
			c.countPath(pathSharedRecordAbandoned)
			p.store.AbandonSharedRecord()
		})
	})
}

// advanceSharedLog follows the machine's writer and schedules the checkpoints.
func (p *process) advanceSharedLog() {
	n, c := p.node, p.node.cluster
	if p.sharedLink != nil && p.sharedLink.writer != n.sharedWriter {
		p.sharedLink = nil
		p.store.DetachSharedLog()
	}
	if w := n.sharedWriter; p.sharedLink == nil && w != nil && n.isLoaded() {
		w.link = &sharedLink{process: p, writer: w}
		p.sharedLink = w.link
		p.store.AttachSharedLog(w.link, storage.SharedLogReference{ID: w.log.GetID(), Path: "../" + sharedLogDirectory})
	}
	if p.sharedLink == nil || p.isCheckpointScheduled || !p.store.IsRelyingOnSharedLog() {
		return
	}
	p.isCheckpointScheduled = true
	c.scheduleTask(c.settings.CheckpointInterval, func() {
		if p.isCheckpointScheduled = false; n.process == p {
			n.postTask(p.store.AdvanceCheckpoint)
		}
	})
}
