package sim

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// diskJobs is the state of a process's storage.Executor.
type diskJobs struct {
	// stalledJobs wait for the end of a disk stall.
	stalledJobs []func()
	// writeWithoutSync, while a log write is in flight, has the effect of an interrupted one.
	writeWithoutSync func()
	// Until slowInstallUntil, a job that follows the last chunk of a snapshot does not run.
	slowInstallUntil time.Duration
	// sealDelay, unless 0, delays the first job after the next seal, which usually writes its file.
	sealDelay time.Duration
}

// Run implements storage.Executor. Each job has its own latency, so jobs finish in any order,
// and the event loop may run between a job and its completion.
func (p *process) Run(work func() error, done func(error)) {
	if p.decoded.Type == raft.MessageSnapshot && p.decoded.Snapshot.IsLast {
		p.runInstallJob(work, done)
	} else {
		p.runJob(p.takeSealDelay(), work, done)
	}
}

func (p *process) runInstallJob(work func() error, done func(error)) {
	if c := p.node.cluster; c.now < p.slowInstallUntil && p.node.process == p {
		c.scheduleTask(c.scaleTimeout(0.01), func() { p.runInstallJob(work, done) })
	} else {
		p.runJob(0, work, done)
	}
}

// delaySnapshotInstall makes target miss writes, and delays the last step of the snapshot that it may then need.
func (i *faultGenerator) delaySnapshotInstall(target *node, duration time.Duration) bool {
	if target.process == nil {
		return false
	}
	target.process.slowInstallUntil = i.now + i.scaleTimeout(1) + 2*duration
	i.partitionSide([]*node{target}, i.scaleTimeout(0.1))
	i.scheduleWrites(12, i.scaleTimeout(0.1))
	return true
}

func (p *process) runJob(transferDuration time.Duration, work func() error, done func(error)) {
	n, c := p.node, p.node.cluster
	var job func()
	job = func() {
		if n.process != p {
			return
		}
		if c.now < n.diskStalledUntil {
			p.stalledJobs = append(p.stalledJobs, job)
			return
		}
		previousReadSize := n.disk.CountReadBytes()
		err := work()
		if n.disk.IsStopped() {
			n.exitOnDiskFault(err)
			return
		}
		readDuration := time.Duration(n.disk.CountReadBytes()-previousReadSize) * c.settings.ReadByteDuration
		c.scheduleTask(readDuration+c.drawLatency(c.settings.DiskLatency/2), func() {
			if n.process == p {
				n.postTask(func() { done(err) })
			}
		})
	}
	c.scheduleTask(transferDuration+n.getDiskDelay()+c.drawLatency(c.settings.DiskLatency/2), job)
}

// WriteDurably implements storage.Executor.
func (p *process) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	// No caller remains to receive the error of a write that the end of the process interrupts.
	p.writeWithoutSync = func() { _ = file.WriteAt(data, offset) }
	p.runJob(time.Duration(len(data))*p.node.cluster.settings.LogByteDuration, func() error {
		p.writeWithoutSync = nil
		return file.WriteDurably(data, offset)
	}, done)
}

// interruptWrite usually leaves the log write in flight unsynced, so that a power loss tears it.
func (p *process) interruptWrite() {
	if p.writeWithoutSync != nil && p.node.cluster.random.drawBool(0.8) {
		p.writeWithoutSync()
	}
}

// stallDiskFor delays all disk jobs. With duration 0 it ends a stall.
func (n *node) stallDiskFor(duration time.Duration) {
	c := n.cluster
	n.diskStalledUntil = c.now + duration
	c.scheduleTask(duration, func() {
		if p := n.process; p != nil && c.now >= n.diskStalledUntil {
			for _, job := range p.stalledJobs {
				c.scheduleTask(c.drawLatency(c.settings.DiskLatency/2), job)
			}
			p.stalledJobs = nil
		}
	})
}

// storageLogHandler counts the log messages of storage, which has no other hook, as paths.
type storageLogHandler struct{ node *node }

func (storageLogHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h storageLogHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h storageLogHandler) WithGroup(string) slog.Handler          { return h }

func (h storageLogHandler) Handle(_ context.Context, record slog.Record) error {
	c := h.node.cluster
	c.countPath(Path("storage/" + strings.ReplaceAll(record.Message, " ", "-")))
	record.Attrs(func(attribute slog.Attr) bool {
		c.writeTrace("%v %s: %v", h.node, record.Message, attribute)
		if attribute.Key == "cause" && !h.node.isDamaged {
			c.reportViolation(CheckDurability, "%v entered recovery although its disk was not damaged: %v", h.node, attribute.Value)
		}
		return true
	})
	return nil
}
