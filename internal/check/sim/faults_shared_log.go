package sim

import (
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	pathSharedWriterFailed    Path = "storage/shared-log-writer-failed"
	pathSharedRecordAbandoned Path = "storage/shared-record-abandoned"
	pathSharedLogLossFound    Path = "storage/recovery-after-loss-of-shared-log"
	// This is a log message of package storage.
	pathSharedTailRestored Path = "storage/restoring-entries-from-the-shared-log"

	// otherShardNode is a node of another shard on the same machine.
	otherShardNode = raft.NodeID(maxNodeCount + 1)
	// compactingRecordCount is enough for two compactions of a shared log.
	compactingRecordCount = 90
)

var sharedLogPaths = []Path{pathSharedWriterFailed, pathSharedRecordAbandoned, pathSharedLogLossFound, pathSharedTailRestored}

// startSharedWrites sends writes, and runs until target has completed one in its shared log, if it does.
func (i *faultGenerator) startSharedWrites(target *node) bool {
	p := target.process
	if target.sharedWriter == nil || p == nil {
		return false
	}
	span, previous := min(i.scaleTimeout(0.1), 30*(i.settings.LinkLatency+i.settings.DiskLatency)), p.sharedEnd
	i.scheduleWrites(8, span)
	return i.runUntil(span, func() bool { return p.sharedEnd != previous }) && target.process == p && target.sharedWriter != nil
}

func (i *faultGenerator) disturbSharedWriter(target *node, duration time.Duration) bool {
	if !i.startSharedWrites(target) {
		return false
	}
	switch w := target.sharedWriter; i.random.IntN(4) {
	case 0:
		i.runFor(i.random.drawUniform(0, 4*i.settings.DiskLatency))
		target.endSharedWriter(exitKill, i.drawDowntime(duration))
	case 1:
		w.pausedUntil = i.now + duration
		i.scheduleTask(duration, target.resumeSharedWriter)
	case 2:
		w.hasDiskFault = true
		target.disk.shared.StopAtOperation(1 + i.random.IntN(25))
	default:
		w.hasDiskFault = true
		target.disk.shared.FailAtOperation(1+i.random.IntN(25), syscall.EIO)
	}
	return true
}

// stopRelyingNode ends target. Its result starts target again, and requires that it has every committed
// entry that it completed in the shared log, or is recovering.
func (i *faultGenerator) stopRelyingNode(target *node, kind exitKind) (restartNode func()) {
	var expectedIndex raft.Index
	if p, status := target.process, target.process.replica.GetStatus(); status.Term == p.sharedEnd.Term {
		expectedIndex = min(p.sharedEnd.Index, status.CommitIndex)
	}
	target.endProcess(kind, never)
	return func() {
		if target.startTime = i.now; !i.runUntil(i.scaleTimeout(0.1), target.isLoaded) {
			return
		}
		if status := target.process.replica.GetStatus(); !status.IsRecovering && status.LastIndex < expectedIndex {
			i.reportViolation(CheckDurability, "%v has restarted with last index %d, but had synced index %d in its shared log", target, status.LastIndex, expectedIndex)
		}
	}
}

// runIntoSharedWrites is startSharedWrites, but stops at a random time among the writes.
func (i *faultGenerator) runIntoSharedWrites(target *node) bool {
	if !i.startSharedWrites(target) {
		return false
	}
	i.runFor(i.random.drawUniform(0, 8*(i.settings.LinkLatency+i.settings.DiskLatency)))
	return target.isLoaded()
}

// cutPowerOfRelyingNode sometimes stalls the disk first, so that the other nodes commit what is not yet synced.
func (i *faultGenerator) cutPowerOfRelyingNode(target *node, duration time.Duration) bool {
	if !i.startSharedWrites(target) {
		return false
	}
	span := i.random.drawUniform(0, 8*(i.settings.LinkLatency+i.settings.DiskLatency))
	if i.random.drawBool(0.5) {
		span += i.scaleTimeout(0.05)
		target.stallDiskFor(span + 1)
	}
	if i.runFor(span); !target.isLoaded() {
		return false
	}
	restartNode := i.stopRelyingNode(target, exitPowerLoss)
	if i.random.drawBool(0.5) {
		i.cutPowerOfMany(target, duration)
	}
	target.endSharedWriter(exitKill, i.drawDowntime(duration))
	restartNode()
	return true
}

// compactBesideStoppedNode lets another node fill the shared log while target is down.
func (i *faultGenerator) compactBesideStoppedNode(target *node, _ time.Duration) bool {
	if !i.runIntoSharedWrites(target) || target.sharedWriter == nil {
		return false
	}
	restartNode, w, remainingCount := i.stopRelyingNode(target, exitKill), target.sharedWriter, compactingRecordCount
	var writeNext func()
	writeNext = func() {
		if remainingCount--; remainingCount > 0 {
			w.writeRecord(otherShardNode, storage.AppendReleaseRecord(nil, otherShardNode, i.random.Uint64()), func() bool { return true }, writeNext)
		}
	}
	writeNext()
	restartCount := i.random.IntN(compactingRecordCount)
	i.runUntil(i.scaleTimeout(1), func() bool { return remainingCount <= restartCount })
	restartNode()
	return true
}

// loseSharedLog wipes, restores or damages a shared log. Only a node that stopped while it relied on the log
// counts as damaged, so the recovery of any other is a violation.
func (i *faultGenerator) loseSharedLog(target *node, duration time.Duration) bool {
	if !i.settings.HasSharedLogs {
		return false
	}
	// A rollback at block level looks like a crash unless it goes back to before the node's last checkpoint.
	isRollbackDetectable := target.isLoaded() && !target.process.store.IsRelyingOnSharedLog()
	target.endSharedWriter(exitKill, 0)
	image := target.disk.shared.CaptureImage(sharedLogDirectory)
	if i.runFor(0); !i.runIntoSharedWrites(target) {
		return false
	}
	restartNode := func() {}
	if i.random.drawBool(0.7) && i.beginDamage(target) {
		restartNode = i.stopRelyingNode(target, drawElement(i.random, exitKill, exitPowerLoss))
	} else if target.endSharedWriter(exitKill, never); !i.waitUntilIndependent(target) {
		return false
	}
	target.endSharedWriter(exitKill, i.drawDowntime(duration))
	switch disk, choice := target.disk.shared, i.random.IntN(5); {
	case choice == 0:
		disk.Wipe(sharedLogDirectory)
	case choice == 1:
		disk.RestoreCopy(sharedLogDirectory, image, vfs.CopyOptions{IsInPlace: i.random.drawBool(0.5), PreservesTimes: i.random.drawBool(0.5)})
	case choice == 2 && isRollbackDetectable:
		disk.RollBack(sharedLogDirectory, image)
	default:
		i.damageRandomFile(faultyDirectory{target, disk, sharedLogDirectory})
	}
	previousCount := i.paths[pathDamageFound]
	if restartNode(); i.paths[pathDamageFound] > previousCount {
		i.countPath(pathSharedLogLossFound)
	}
	return true
}

func (i *faultGenerator) waitUntilIndependent(target *node) bool {
	return i.runUntil(i.scaleTimeout(0.1), func() bool {
		return target.isLoaded() && target.process.sharedLink == nil && !target.process.store.IsRelyingOnSharedLog()
	})
}
