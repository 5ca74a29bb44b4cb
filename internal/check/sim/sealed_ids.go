package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// CheckBlockingRead fails if the event loop of a node reads a file of request IDs.
const CheckBlockingRead Check = "blocking-read"

const (
	pathIDsSealed        Path = "sealed/ids-sealed"
	pathIDPageRead       Path = "sealed/page-read"
	pathSeveralIDFiles   Path = "sealed/several-files"
	pathSeveralUnwritten Path = "sealed/several-sets-without-a-file"
)

var sealedPaths = []Path{pathIDsSealed, pathIDPageRead, pathSeveralIDFiles, pathSeveralUnwritten}

var sealedFaults = []fault{
	{"crash-while-sealing", 6, (*faultGenerator).crashWhileSealing},
	{"id-file-damage", 5, (*faultGenerator).damageIDFile},
	{"bit-flip-in-id-filter", 3, (*faultGenerator).corruptIDFilter},
	{"repeat-of-old-requests", 6, (*faultGenerator).repeatOldRequests},
}

// drawSealCost makes a set hold one, a few or a dozen request IDs.
func (s settings) drawSealCost(seed uint64, options Options) settings {
	const stream, probability = 60, 0.25
	if random := newGenerator(seed, stream); random.drawBool(probability) || options.SealsIDs {
		s.SealCost = drawElement[int64](random, 1, 400, 1500)
	}
	return s
}

func (c *cluster) getSealCost() int64 {
	if c.settings.SealCost == 0 {
		return math.MaxInt64
	}
	return c.settings.SealCost
}

func (c *cluster) checkSealedIDs(n *node, status *replica.Status) {
	if status.SealedIDs.BlockingReadCount > 0 {
		c.reportViolation(CheckBlockingRead, "%v has read %d pages of request IDs on its event loop", n, status.SealedIDs.BlockingReadCount)
	}
	if status.IDPageReadCount > 0 {
		c.countPath(pathIDPageRead)
	}
	if status.SealedIDs.SetCount-status.SealedIDs.UnwrittenCount > 1 {
		c.countPath(pathSeveralIDFiles)
	}
	if status.SealedIDs.UnwrittenCount > 1 {
		c.countPath(pathSeveralUnwritten)
	}
}

func (n *node) listIDFiles() []string {
	return slices.DeleteFunc(n.disk.ListFiles(dataDirectory), func(name string) bool { return !idfile.IsFileName(name) })
}

// listDamagedIDFiles covers damage to pages, which no start finds.
func (n *node) listDamagedIDFiles() []string {
	if !n.isDamaged {
		return nil
	}
	return slices.DeleteFunc(n.listIDFiles(), func(name string) bool {
		var id idfile.ID
		_, err := fmt.Sscanf(name, "ids-%x-%x", &id.Time, &id.Hash)
		return err == nil && id.VisitRecords(n.disk.GetContents(dataDirectory, name), 0, func(idfile.Record) error { return nil }) == nil
	})
}

// exposeIDFileDamage lets the next start find what would otherwise end a later process.
func (n *node) exposeIDFileDamage() {
	for _, name := range n.listDamagedIDFiles() {
		n.disk.RemoveFile(dataDirectory, name)
	}
}

// listOldRequests returns the executed commands with a request ID that outlasts the run, in the order of the log.
func (i *faultGenerator) listOldRequests() (requests []*write) {
	for _, request := range i.writes {
		if request.firstVersion > i.committed[0].version && len(request.command.RequestID) > 0 && request.command.Retention == requestIDRetention {
			requests = append(requests, request)
		}
	}
	slices.SortFunc(requests, func(left, right *write) int { return int(left.firstVersion) - int(right.firstVersion) })
	return requests
}

// repeatOldRequests resends requests whose IDs are most likely sealed.
func (i *faultGenerator) repeatOldRequests(_ *node, duration time.Duration) bool {
	if len(i.committed) == 0 {
		return false
	}
	requests := drawPermutation(i.random, i.listOldRequests())
	for _, request := range requests[:min(len(requests), 6)] {
		i.scheduleRepeat(request, duration)
	}
	return len(requests) > 0
}

func (i *faultGenerator) scheduleRepeat(request *write, span time.Duration) {
	i.scheduleRequest(i.random.drawUniform(0, span), func() { i.sendWrite(&writeAttempt{write: request, node: i.pickServer()}) })
}

func (p *process) hasUnwrittenIDs() bool {
	return p.replica.IsLoaded() && p.replica.GetState().GetSealedStatistics().UnwrittenCount > 0
}

func (p *process) takeSealDelay() (delay time.Duration) {
	if p.sealDelay > 0 && p.hasUnwrittenIDs() {
		delay, p.sealDelay = p.sealDelay, 0
	}
	return delay
}

// crashWhileSealing stops the disk of target within the write of a file or the snapshot that follows, or ends
// target when that snapshot has had the time to overtake the file.
func (i *faultGenerator) crashWhileSealing(target *node, duration time.Duration) bool {
	p, isFileSlow := target.process, i.random.drawBool(0.5)
	if !target.isLoaded() {
		return false
	} else if isFileSlow {
		p.sealDelay = i.scaleTimeout(0.3)
	}
	i.scheduleWrites(8, i.scaleTimeout(0.1))
	if !i.runUntil(i.scaleTimeout(0.15), func() bool { return target.process == p && p.hasUnwrittenIDs() }) {
		p.sealDelay = 0
		return false
	}
	target.postTask(func() { p.replica.RequestSnapshot(p.replica.GetStatus().AppliedIndex) })
	if !isFileSlow {
		target.disk.StopAtOperation(1 + i.random.IntN(40))
		i.expectDiskFault(target, duration)
	} else if i.runFor(i.scaleTimeout(0.2)); target.process == p {
		target.endProcess(drawElement(i.random, exitKill, exitPowerLoss), i.drawDowntime(duration))
	}
	return true
}

// damageIDFile removes, truncates, corrupts or exchanges files, of a running node or before its start.
func (i *faultGenerator) damageIDFile(target *node, duration time.Duration) bool {
	if len(target.listIDFiles()) == 0 || !i.beginDamage(target) {
		return false
	}
	if i.random.drawBool(0.4) {
		target.endProcess(exitKill, i.drawDowntime(duration))
	}
	names := drawPermutation(i.random, target.listIDFiles())
	name, contents := names[0], target.disk.GetContents(dataDirectory, names[0])
	i.writeTrace("%v has damage in %s", target, name)
	switch choice := i.random.IntN(6); {
	case choice >= 4: // The first page of every file, so that a lookup finds the damage before a scrub.
		for _, name := range names {
			if size := len(target.disk.GetContents(dataDirectory, name)); size > 0 {
				i.flipBit(target, name, min(size, vfs.SectorSize))
			}
		}
	case len(contents) == 0 || choice == 0:
		target.disk.RemoveFile(dataDirectory, name)
	case choice == 1:
		target.disk.TruncateFile(dataDirectory, name, i.random.IntN(len(contents)))
	case choice == 2 && len(names) > 1:
		for _, other := range names[1:] {
			target.overwriteFile(other, contents)
		}
	default:
		i.flipBit(target, name, drawElement(i.random, len(contents), len(contents)/3+1))
	}
	i.expectDiskFault(target, duration)
	i.repeatOldRequests(target, duration)
	return true
}

// overwriteFile gives a file the first bytes of contents, in place.
func (n *node) overwriteFile(name string, contents []byte) {
	previous := slices.Clone(n.disk.GetContents(dataDirectory, name))
	for bit := range 8 * min(len(previous), len(contents)) {
		if (previous[bit/8]^contents[bit/8])>>(bit%8)&1 != 0 {
			n.disk.FlipBit(dataDirectory, name, bit)
		}
	}
}

// corruptIDFilter flips a bit of the memory by which target finds a sealed request ID, and then repeats that request.
func (i *faultGenerator) corruptIDFilter(target *node, duration time.Duration) bool {
	if !target.isLoaded() || len(i.committed) == 0 {
		return false
	}
	requests := i.listOldRequests()
	if len(requests) == 0 {
		return false
	}
	request := drawElement(i.random, requests...)
	cells := target.process.replica.GetState().ListFilterMemory(request.command.Keys[0], request.command.RequestID)
	// A second flip could restore the parity of a probe.
	if len(cells) == 0 || target.hasDiskFault {
		return false
	}
	i.flipRandomBit(drawElement(i.random, cells...))
	i.expectDiskFault(target, duration)
	i.scheduleRepeat(request, i.scaleTimeout(0.01))
	return true
}
