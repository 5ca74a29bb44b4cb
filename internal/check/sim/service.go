package sim

import (
	"log/slog"
	"path"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const pathServiceFailure Path = "service/failure"

// serviceProcess is one start of a machine's service. It can be paused or killed between any two of its steps.
type serviceProcess struct {
	node          *node
	volume        *vfs.Memory
	log           *storage.SharedLog
	retained      *retainedLog
	service       *service.Service
	commits       *grant.CommitTable
	logBlockCount int64
	newestGrant   grant.ID
	awaited       awaitedRound
	sent          sentEntries
	// inputs wait in the process's sockets.
	inputs                         []func()
	isBusy, isCommitTimerScheduled bool
	// write is the batch in flight, which has reached the disk if isWriteSynced.
	write         *storage.SharedWrite
	isWriteSynced bool
	pausedUntil   time.Duration
	// alarmTime is the true time at which the node is asked for a checkpoint.
	alarmTime clock.Instant
}

// getService returns the process that accepts nodes, or nil. The earlier ones of n.services are replaced, but still run.
func (n *node) getService() *serviceProcess {
	if len(n.services) == 0 {
		return nil
	}
	return n.services[len(n.services)-1]
}

// largeLogBlockCount is a size of the shared log's files that no steady writes fill.
const largeLogBlockCount = 64

func (n *node) startService() {
	n.startServiceWithLog(drawElement[int64](n.cluster.random, 4, 16, largeLogBlockCount, 3*largeLogBlockCount))
}

func (n *node) startServiceWithLog(blockCount int64) {
	c, s := n.cluster, &serviceProcess{node: n, logBlockCount: blockCount, volume: n.disk.GetServiceVolume()}
	n.removeUnusedLogs()
	log, err := storage.CreateSharedLog(storage.SharedLogOptions{
		FS: s.volume, ParentDirectory: "service", ID: c.random.Uint64() | 1, FileSize: blockCount * vfs.BlockSize,
	})
	if err != nil {
		// An injected error has reached this process instead of its predecessor.
		return
	}
	c.writeTrace("%v starts a service with %s", n, log.GetReference().Path)
	s.log, s.commits, n.services = log, &grant.CommitTable{WakeService: s.wakeProcess}, append(n.services, s)
	s.retained = &retainedLog{volume: s.volume, path: log.GetReference().Path}
	n.retainedLogs = append(n.retainedLogs, s.retained)
	s.service = service.New(service.Options{Log: log, Network: s, Commits: s.commits, FinishWrite: finishStreamWrite, UpdateAlarm: s.updateAlarm, Logger: slog.New(storageLogHandler{n})})
	n.attachService()
}

// attachService connects the node's process to the newest service, or tells it that none runs.
func (n *node) attachService() {
	s := n.getService()
	n.postTask(func() {
		var reference storage.SharedLogReference
		if n.process.service = s; s != nil {
			n.process.addNodeUser(s)
			reference = s.log.GetReference()
			reference.Path = path.Join("..", reference.Path)
		}
		n.process.store.AttachService(reference)
	})
}

// addServiceOptions returns options unchanged without Options.UsesService.
func (p *process) addServiceOptions(options storage.Options) storage.Options {
	if c := p.node.cluster; c.options.UsesService {
		options.Service, options.SharedLogFS, options.CheckpointSize = p, p.node.disk.GetServiceVolume(), drawElement(c.random, 1, 300, 0, 0)
	}
	return options
}

// connectToService follows the start of the node's process.
func (n *node) connectToService() {
	switch {
	case !n.cluster.options.UsesService:
	case n.getService() == nil:
		n.startService()
	default:
		n.attachService()
	}
}

// OfferGrant implements storage.Service.
func (p *process) OfferGrant(terms grant.Terms) ([]byte, error) {
	s, memory := p.service, make([]byte, grant.SegmentSize)
	segment, err := grant.NewSegment(memory)
	if p.node.offeredGrants == nil {
		p.node.offeredGrants = map[grant.ID]offeredGrant{}
	}
	p.node.offeredGrants[terms.ID], s.newestGrant = offeredGrant{p, terms.Term}, terms.ID
	s.postInput(func() { s.service.AcceptGrant(terms, segment, p) })
	return memory, err
}

// WakeService implements storage.Service.
func (p *process) WakeService() { p.service.wakeProcess() }

// AllowsGrants implements storage.Service.
func (p *process) AllowsGrants() bool { return true }

// IsAlive implements service.Grantor.
func (p *process) IsAlive() bool { return p.node.process == p }

// WakeNode implements service.Grantor.
func (p *process) WakeNode() {
	if p.IsAlive() {
		p.claims.wakeCount++
		p.node.postTask(p.store.HandleServiceSignal)
	}
}

// ReleaseMemory implements service.Grantor.
func (p *process) ReleaseMemory() {}

// scheduleStep runs step after delay and any pause, unless the process has ended.
func (s *serviceProcess) scheduleStep(delay time.Duration, step func()) {
	n, c := s.node, s.node.cluster
	c.scheduleTask(delay, func() {
		switch {
		case !slices.Contains(n.services, s):
		case c.now < s.pausedUntil:
			s.scheduleStep(min(s.pausedUntil-c.now, c.scaleTimeout(0.05)), step)
		default:
			step()
		}
	})
}

func (s *serviceProcess) postInput(run func()) {
	s.inputs = append(s.inputs, run)
	s.wakeProcess()
}

func (s *serviceProcess) wakeProcess() {
	if !s.isBusy {
		s.isBusy = true
		s.scheduleStep(s.drawStepLatency(), s.handleInputs)
	}
}

func (s *serviceProcess) drawStepLatency() time.Duration {
	c := s.node.cluster
	return c.drawLatency(c.settings.DiskLatency / 20)
}

func (s *serviceProcess) handleInputs() {
	for _, run := range s.inputs {
		run()
	}
	s.inputs, s.isBusy = nil, false
	s.checkReaderRounds()
	s.service.CollectRecords()
	s.sequenceWrites()
	s.scheduleStep(s.drawStepLatency(), s.flushOutput)
	if s.write != nil || !s.service.HasRecords() {
		return
	}
	if write, err := s.service.BeginBatch(); s.checkLog(err) {
		c := s.node.cluster
		s.write, s.isWriteSynced = &write, false
		s.scheduleStep(s.node.getDiskDelay()+c.drawLatency(c.settings.DiskLatency/2), s.writeBatch)
	}
}

func (s *serviceProcess) flushOutput() {
	s.service.FlushOutput()
	if s.recordStalledGrants(); s.service.HasUnstoredCommits() && !s.isCommitTimerScheduled {
		s.isCommitTimerScheduled = true
		s.scheduleStep(service.CommitRecordDelay, func() {
			s.postInput(func() {
				s.isCommitTimerScheduled = false
				s.service.AddCommitRecords()
			})
		})
	}
}

// updateAlarm sets a timer of the kernel, which no pause of the process stops.
func (s *serviceProcess) updateAlarm() {
	n, c := s.node, s.node.cluster
	previous, deadline := s.alarmTime, s.service.UpdateStorageDeadline(clock.Instant(c.now))
	if s.alarmTime = deadline; deadline == previous || deadline == clock.Never {
		return
	}
	c.scheduleTask(max(time.Duration(deadline)-c.now, 0), func() {
		if p := n.process; s.alarmTime == deadline && p != nil && p.service == s {
			n.postTask(p.store.RequestCheckpoint)
		}
	})
}

func (s *serviceProcess) writeBatch() {
	n, c := s.node, s.node.cluster
	if c.now < n.diskStalledUntil {
		s.scheduleStep(c.scaleTimeout(0.05), s.writeBatch)
		return
	}
	err := s.write.File.WriteDurably(s.write.Data, s.write.Offset)
	s.isWriteSynced = true
	s.scheduleStep(c.drawLatency(c.settings.DiskLatency/3), func() {
		if s.checkLog(s.service.FinishBatch(*s.write, err)) {
			c.countPath(pathSharedBatchSynced)
			s.write = nil
			s.wakeProcess()
		}
	})
}

// checkLog ends the process unless err is nil, and reports whether it still runs.
func (s *serviceProcess) checkLog(err error) bool {
	if c := s.node.cluster; err != nil {
		c.writeTrace("the service of %v fails: %v", s.node, err)
		c.countPath(pathServiceFailure)
		s.service.CloseGrants()
		s.killProcess(c.scaleTimeout(0.1))
	}
	return err == nil
}

// interruptWrite usually leaves the batch in flight unsynced.
func (s *serviceProcess) interruptWrite() {
	if s.write != nil && !s.isWriteSynced && s.node.cluster.random.drawBool(0.8) {
		_ = s.write.File.WriteAt(s.write.Data, s.write.Offset)
	}
}

func (s *serviceProcess) killProcess(downtime time.Duration) {
	n := s.node
	s.interruptWrite()
	n.services = slices.DeleteFunc(n.services, func(other *serviceProcess) bool { return other == s })
	n.attachService()
	n.cluster.scheduleTask(downtime, func() {
		if n.getService() == nil {
			n.startService()
		}
	})
}

// endServices precedes a reboot or a power loss.
func (n *node) endServices() {
	for _, s := range n.services {
		s.interruptWrite()
	}
	n.services = nil
}
