package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// fault is one kind of fault. inject may advance time, and returns false if the fault model
// does not allow the fault now.
type fault struct {
	name   string
	weight int
	inject func(i *faultGenerator, target *node, duration time.Duration) bool
}

var faults = []fault{
	{"kill", 4, (*faultGenerator).killProcess},
	{"clean-stop", 2, (*faultGenerator).stopCleanly},
	{"build-change", 2, (*faultGenerator).changeBuild},
	{"reboot", 1, (*faultGenerator).rebootMachine},
	{"power-loss", 3, (*faultGenerator).cutPower},
	{"power-loss-of-many", 3, (*faultGenerator).cutPowerOfMany},
	{"pause", 2, (*faultGenerator).pauseProcess},
	{"pause-inside-read", 1, (*faultGenerator).pauseInsideRead},
	{"pause-inside-pipeline", 1, (*faultGenerator).pauseInsidePipeline},
	{"pipeline-behind-pending-write", 1, (*faultGenerator).extendPendingPipeline},
	{"held-pipelines", 1, (*faultGenerator).holdPipelines},
	{"delayed-read-confirmation", 1, (*faultGenerator).delayReadConfirmation},
	{"memory-exhaustion", 2, (*faultGenerator).exhaustMemory},
	{"memory-for-one-copy", 3, (*faultGenerator).leaveMemoryForOneCopy},
	{"shorter-retention", 2, (*faultGenerator).shortenRetention},
	{"loop-lag", 2, (*faultGenerator).lagEventLoop},
	{"slow-machine", 2, (*faultGenerator).slowDownMachine},
	{"transfer", 5, (*faultGenerator).transferLeadership},
	{"transfer-during-disk-stall", 1, (*faultGenerator).transferDuringDiskStall},

	{"clock-rate", 1, (*faultGenerator).changeClockRate},
	{"clock-freeze", 2, (*faultGenerator).freezeClock},
	{"one-clock-unbounded", 2, (*faultGenerator).disturbOneClock},
	{"longest-lease", 2, (*faultGenerator).stretchLease},
	{"unbounded-freeze", 4, (*faultGenerator).freezeBeyondPromises},
	{"clock-step", 2, (*faultGenerator).stepClocks},
	{"clock-acceleration", 1, (*faultGenerator).accelerateClocks},
	{"clock-freeze-while-running", 1, (*faultGenerator).freezeWhileRunning},

	{"isolation", 2, (*faultGenerator).isolateNode},
	{"one-way-cut", 2, (*faultGenerator).cutOneDirection},
	{"partition", 2, (*faultGenerator).partitionNodes},
	{"partial-cut", 2, (*faultGenerator).cutRandomLinks},
	{"held-messages", 3, (*faultGenerator).holdMessages},
	{"unreliable-links", 3, (*faultGenerator).degradeLinks},
	{"dropped-message-type", 3, (*faultGenerator).dropMessageType},
	{"unconfirmed-commit", 4, (*faultGenerator).interruptConfirmation},
	{"read-from-minority", 3, (*faultGenerator).readFromMinority},
	{"read-from-removed-nodes", 3, (*faultGenerator).readFromRemovedNodes},
	{"relay-to-earlier-term", 1, (*faultGenerator).relayToEarlierTerm},
	{"majority-switch", 2, (*faultGenerator).switchMajority},
	{"bit-flips-in-frames", 2, (*faultGenerator).corruptLinks},
	{"bit-flip-in-entry", 2, (*faultGenerator).corruptEntry},

	{"disk-stall", 3, (*faultGenerator).stallDisk},
	{"busy-host", 1, (*faultGenerator).occupyHost},
	{"slow-snapshot-install", 2, (*faultGenerator).delaySnapshotInstall},
	{"crash-at-disk-operation", 4, (*faultGenerator).crashAtOperation},
	{"disk-error", 2, (*faultGenerator).failDiskOperation},
	{"disk-full", 1, (*faultGenerator).fillDisk},
	{"wipe", 2, (*faultGenerator).wipeDisk},
	{"replaced-process-resumes", 2, (*faultGenerator).resumeReplacedProcess},
	{"duplicate-process", 1, (*faultGenerator).startDuplicateProcess},
	{"earlier-directory", 2, (*faultGenerator).returnToEarlierDirectory},
	{"restored-copy", 2, (*faultGenerator).restoreCopy},
	{"foreign-directory", 1, (*faultGenerator).startOnForeignDirectory},
	{"file-damage", 3, (*faultGenerator).damageFile},
	{"bit-flip-while-running", 1, (*faultGenerator).flipBitWhileRunning},
	{"rollback-with-recover", 1, (*faultGenerator).rollBackWithRecovery},
	{"rollback-with-repeated-recover", 1, (*faultGenerator).rollBackWithRepeatedRecovery},
	{"rollback-within-boot", 2, (*faultGenerator).rollBackWithinBoot},
	{"overwritten-segments", 1, (*faultGenerator).overwriteChangedFiles},
	{"attribute-change", 1, (*faultGenerator).changeAttributes},
	{"file-deleted-while-running", 1, (*faultGenerator).deleteFileWhileRunning},
	{"rollback", 2, (*faultGenerator).rollBackUnnoticed},
	{"reported-copy", 1, (*faultGenerator).reportCopy},
}

// faultGenerator draws and applies the faults of a run.
type faultGenerator struct {
	workload
	// enabled repeats each fault of this run by its weight. Each run leaves out many kinds, so
	// that the others combine more often.
	enabled []fault
	// writeProbability is the share of the faults that happen under writes. The others find the
	// logs level, where the log comparison cannot hide an election bug.
	writeProbability float64
	// images holds an earlier state of each node's directory.
	images map[*node]vfs.Image
}

func newFaultGenerator(c *cluster) *faultGenerator {
	i := &faultGenerator{workload: workload{cluster: c}, writeProbability: drawElement(c.random, 0, 0.3, 0.7, 1), images: map[*node]vfs.Image{}}
	enabledShare := drawElement(c.random, 0.15, 0.4, 1)
	candidates := faults
	if c.settings.Timing.IsAdaptive() {
		candidates = slices.Concat(faults, adaptiveFaults)
	}
	if c.options.UsesService {
		candidates = slices.Concat(candidates, serviceFaults)
	}
	if c.options.UsesSequencing {
		candidates = slices.Concat(candidates, sequencingFaults)
	}
	if c.settings.SealCost > 0 {
		candidates = slices.Concat(candidates, sealedFaults)
	}
	for len(i.enabled) == 0 {
		for _, candidate := range candidates {
			if c.random.drawBool(enabledShare) {
				for range candidate.weight {
					i.enabled = append(i.enabled, candidate)
				}
			}
		}
	}
	return i
}

// injectFaults runs the fault phase, which may leave faults in effect.
func (i *faultGenerator) injectFaults() {
	for _, n := range i.nodes {
		i.changeClockRate(n, 0)
	}
	if i.random.drawBool(0.9) {
		i.runUntil(i.scaleTimeout(0.5), func() bool { return len(i.committed) > 0 })
	}
	endTime := i.now + i.scaleTimeout(6)
	var target *node
	for faultCount := 2 + i.random.IntN(20); faultCount > 0 && i.now < endTime; faultCount-- {
		i.captureImage()
		if target == nil {
			i.startTraffic()
			if i.settings.ChangesMembership && i.random.drawBool(0.6) {
				i.changeMembership()
			}
			if i.options.UsesService && i.random.drawBool(0.7) {
				i.openGrants()
			}
			target = i.pickTarget()
		}
		i.injectFault(drawElement(i.random, i.enabled...), target)
		target = i.waitForNextFault()
	}
	i.isStopped = true
}

func (i *faultGenerator) injectFault(chosen fault, target *node) {
	duration := i.drawDuration()
	i.writeTrace("FAULT %s on %v for %v", chosen.name, target, duration)
	if chosen.inject(i, target, duration) {
		i.countPath(getFaultPath(chosen))
	}
}

// startTraffic begins a burst of requests, and runs to a random point within it.
func (i *faultGenerator) startTraffic() {
	span := i.random.drawLogUniform(i.settings.DiskLatency, i.scaleTimeout(0.3))
	i.scheduleReads(3, span)
	i.scheduleReads(3, i.scaleTimeout(1.3))
	if i.random.drawBool(i.writeProbability) {
		i.scheduleWrites(1+i.random.IntN(12), span)
		i.scheduleWrites(2, i.scaleTimeout(1.3))
		i.runFor(i.random.drawUniform(0, span))
	}
}

// waitForNextFault runs for a random time and returns nil, or runs until just after a protocol
// event and returns its node, so that faults land inside elections, recoveries and snapshots.
func (i *faultGenerator) waitForNextFault() (target *node) {
	if i.random.drawBool(0.5) {
		i.runFor(i.random.drawLogUniform(i.settings.LinkLatency, i.scaleTimeout(1.3)))
		return nil
	}
	i.onEvent = func(n *node, event raft.Event) {
		if event.Kind != raft.EventVoteRefusedByPromise && i.random.drawBool(0.4) {
			target = n
		}
	}
	i.runUntil(i.scaleTimeout(drawElement(i.random, 0.1, 1.2)), func() bool { return target != nil })
	i.onEvent = nil
	if i.random.drawBool(0.7) {
		i.runFor(i.random.drawUniform(0, 3*(i.settings.LinkLatency+i.settings.DiskLatency)))
	}
	return drawElement(i.random, target, target, nil)
}

func (i *faultGenerator) pickTarget() *node {
	if leader := i.findLeader(); leader != nil && i.random.drawBool(0.4) {
		return leader
	}
	return drawElement(i.random, i.nodes...)
}

// drawDuration favors the durations around the lease and the promise.
func (i *faultGenerator) drawDuration() time.Duration {
	if i.random.drawBool(0.5) {
		return i.random.drawUniform(i.scaleTimeout(0.2), i.scaleTimeout(1.5))
	}
	return i.random.drawLogUniform(i.settings.LinkLatency, i.scaleTimeout(2))
}

// drawDowntime favors the immediate restart of a supervisor.
func (i *faultGenerator) drawDowntime(duration time.Duration) time.Duration {
	return drawElement(i.random, duration, i.random.drawLogUniform(time.Microsecond, i.scaleTimeout(0.01)))
}
