package sim

import (
	"fmt"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const pathSharedBatchSynced Path = "service/batch-synced"

// serviceFaults join the other faults with Options.UsesService.
var serviceFaults = []fault{
	{"service-kill", 4, (*faultGenerator).killService},
	{"service-pause", 4, (*faultGenerator).pauseService},
	{"service-replacement", 3, (*faultGenerator).replaceService},
	{"service-disk-error", 2, (*faultGenerator).failServiceDisk},
	{"shared-log-damage", 8, (*faultGenerator).damageSharedLog},
	{"rollback-with-shared-log", 3, (*faultGenerator).rollBackWithSharedLog},
	{"crash-under-grants", 8, (*faultGenerator).crashUnderGrants},
	{"service-links-cut", 3, (*faultGenerator).cutServiceLinks},
	{"only-service-links", 4, (*faultGenerator).cutNodeLinks},
	{"full-ring", 1, (*faultGenerator).fillRing},
	{"election-past-service", 6, (*faultGenerator).electPastService},
	{"leader-loses-unsynced", 3, (*faultGenerator).loseUnsyncedEntries},
}

// runIntoBurst starts writes that are close enough to keep grants open, and returns target's service amid them.
func (i *faultGenerator) runIntoBurst(target *node) *serviceProcess {
	span := 20 * (i.settings.LinkLatency + i.settings.DiskLatency)
	i.scheduleWrites(12, span)
	i.scheduleReads(4, 2*span)
	i.runFor(i.random.drawUniform(span/4, span))
	return target.getService()
}

// startSteadyWrites spreads count writes and some reads evenly over span, so that grants and routes stay open.
func (i *faultGenerator) startSteadyWrites(count int, span time.Duration) {
	i.scheduleStreams(count, span)
	for number := range count {
		i.scheduleRequest(span*time.Duration(number)/time.Duration(count), func() { i.sendPipeline(i.drawPipeline(1), 0) })
	}
}

// openGrants lets the next fault, of any kind, happen amid delegated writes.
func (i *faultGenerator) openGrants() {
	span := 3 * i.computeCommitTime()
	i.startSteadyWrites(10, span)
	i.scheduleReads(2, span)
	i.runFor(i.random.drawUniform(span/3, span))
	i.runIntoStreams(2 * span)
}

func (i *faultGenerator) cutServiceLinks(target *node, duration time.Duration) bool {
	i.runIntoBurst(target)
	i.forRandomLinks(target, func(route *link) { route.filteredUntil, route.isDropped = i.now+duration, isServiceMessage })
	return true
}

// cutNodeLinks lets the leader commit through the services while the promises to it expire.
func (i *faultGenerator) cutNodeLinks(*node, time.Duration) bool {
	i.openGrants()
	leader, duration := i.findLeader(), i.scaleTimeout(1.5)
	i.forEachLink(func(from, to *node, route *link) {
		if from == leader || to == leader {
			route.filteredUntil, route.isDropped = i.now+duration, func(message *raft.Message) bool { return !isServiceMessage(message) }
		}
	})
	i.startSteadyWrites(20, duration)
	return leader != nil
}

// fillRing sends a paused node more entries than its grant holds.
func (i *faultGenerator) fillRing(target *node, duration time.Duration) bool {
	const writeCount, valueSize = 12, 30 << 10
	i.openGrants()
	span := writeCount * i.computeCommitTime()
	target.pauseFor(max(span, duration))
	for number := range writeCount {
		i.scheduleRequest(span*time.Duration(number)/writeCount, func() {
			value := fmt.Appendf(make([]byte, valueSize), "%d", len(i.writes))
			i.sendPipeline([]request{i.newAttempt(i.registerWrite(newSetCommand(fillerPrefix+"0", value)), 0)}, 0)
		})
	}
	return true
}

// electPastService restarts the leader, and sometimes target, while the service of target holds unanswered messages.
func (i *faultGenerator) electPastService(target *node, _ time.Duration) bool {
	i.openGrants()
	s, leader, span := target.getService(), i.findLeader(), i.computeCommitTime()
	if s == nil || leader == nil {
		return false
	}
	s.pausedUntil = i.now + i.random.drawUniform(0, 8*span)
	i.runFor(i.random.drawUniform(0, span/2))
	leader.endProcess(exitKill, 0)
	if i.random.drawBool(0.3) {
		target.endProcess(exitKill, 0)
	}
	return true
}

// loseUnsyncedEntries gives entries to a set that only the leader's stalled disk would make a majority. After a power loss,
// the leader holds an election with the other nodes.
func (i *faultGenerator) loseUnsyncedEntries(*node, time.Duration) bool {
	i.openGrants()
	leader, span := i.findLeader(), i.computeCommitTime()
	if leader == nil {
		return false
	}
	voters, _ := i.splitFollowers(leader)
	side := voters[:len(voters)/2]
	i.partitionSide(side, span)
	leader.stallDiskFor(span)
	i.startSteadyWrites(2, span/2)
	i.runFor(span)
	leader.endProcess(exitPowerLoss, 0)
	i.partitionSide(append(side, leader), i.scaleTimeout(1.8))
	return true
}

func (i *faultGenerator) killService(target *node, duration time.Duration) bool {
	s := i.runIntoBurst(target)
	if s != nil {
		s.killProcess(i.drawDowntime(duration))
	}
	return s != nil
}

// pauseService sometimes restarts the node meanwhile, so that a write completes after the replay.
func (i *faultGenerator) pauseService(target *node, duration time.Duration) bool {
	s := i.runIntoBurst(target)
	if s == nil {
		return false
	}
	if s.pausedUntil = i.now + duration; i.random.drawBool(0.5) {
		i.killProcess(target, 0)
	}
	return true
}

func (i *faultGenerator) replaceService(target *node, duration time.Duration) bool {
	if i.random.drawBool(0.5) {
		i.pauseService(target, duration)
	} else {
		i.runIntoBurst(target)
	}
	target.startService()
	return true
}

func (i *faultGenerator) failServiceDisk(target *node, _ time.Duration) bool {
	s := i.runIntoBurst(target)
	if s != nil {
		s.volume.FailAtOperation(1+i.random.IntN(4), syscall.EIO)
	}
	return s != nil
}

// crashUnderGrants ends every node while only the shared logs hold the newest entries.
func (i *faultGenerator) crashUnderGrants(target *node, duration time.Duration) bool {
	i.runIntoBurst(target)
	if i.random.drawBool(0.5) {
		// Nothing that the services take during the stall may be acknowledged.
		for _, n := range i.nodes {
			n.stallDiskFor(20 * (i.settings.LinkLatency + i.settings.DiskLatency))
		}
		i.runIntoBurst(target)
	}
	for _, n := range i.nodes {
		n.endProcess(drawElement(i.random, exitKill, exitPowerLoss, exitPowerLoss), i.drawDowntime(duration/4))
	}
	return true
}

// damageSharedLog erases records that target has acknowledged, while their other holders are cut off.
func (i *faultGenerator) damageSharedLog(target *node, _ time.Duration) bool {
	s, original := i.runIntoBurst(target), target.process
	if s == nil || !target.isLoaded() || target.isForeign {
		return false
	}
	volume, path := s.volume, s.log.GetReference().Path
	image := volume.CaptureImage(path)
	i.separateFromHolders(target)
	if target.process != original || target.getService() != s || !i.beginDamage(target) {
		return false
	}
	choice := i.random.IntN(5)
	s.killProcess(0)
	if choice == 0 {
		target.endProcess(exitKill, 0)
		target.needsBootRecord = true
		volume.RollBack(path, image)
	} else {
		target.endProcess(drawElement(i.random, exitKill, exitPowerLoss), 0)
	}
	switch choice {
	case 1:
		volume.Wipe(path)
	case 2, 3:
		volume.RestoreCopy(path, image, vfs.CopyOptions{IsInPlace: choice == 3, PreservesTimes: i.random.drawBool(0.5), SkipsEqualFiles: true})
	case 4:
		name := drawElement(i.random, volume.ListFiles(path)...)
		block := i.random.IntN(len(volume.GetContents(path, name)) / vfs.BlockSize)
		volume.FlipBit(path, name, 8*block*vfs.BlockSize+i.random.IntN(8*vfs.SectorSize))
	}
	i.runFor(i.scaleTimeout(drawElement(i.random, 0, 1.8)))
	return true
}
