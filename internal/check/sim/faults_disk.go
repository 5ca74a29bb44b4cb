package sim

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func (i *faultGenerator) stallDisk(target *node, duration time.Duration) bool {
	target.stallDiskFor(drawElement(i.random, duration, duration, 5*time.Second))
	i.scheduleWrites(drawElement(i.random, 0, 2), i.scaleTimeout(0.05))
	return true
}

// expectDiskFault lets target's process fail, and sends the writes that lead it to the fault.
func (i *faultGenerator) expectDiskFault(target *node, duration time.Duration) {
	target.hasDiskFault, target.restartDelay = true, i.drawDowntime(duration)
	i.scheduleWrites(drawElement(i.random, 0, 4), i.scaleTimeout(0.05))
}

// crashAtOperation sometimes restarts target first, so that the crash lands in its start-up.
func (i *faultGenerator) crashAtOperation(target *node, duration time.Duration) bool {
	if i.random.drawBool(0.25) {
		i.cutPower(target, 0)
	}
	target.disk.StopAtOperation(1 + i.random.IntN(25))
	i.expectDiskFault(target, duration)
	return true
}

func (i *faultGenerator) failDiskOperation(target *node, duration time.Duration) bool {
	if i.random.drawBool(0.5) {
		target.disk.FailNextSync(syscall.EIO)
	} else {
		target.disk.FailAtOperation(1+i.random.IntN(25), syscall.EIO)
	}
	i.expectDiskFault(target, duration)
	return true
}

func (i *faultGenerator) fillDisk(target *node, duration time.Duration) bool {
	target.setDiskFull(true)
	i.scheduleTask(duration, func() { target.setDiskFull(false) })
	i.expectDiskFault(target, duration)
	return true
}

func (n *node) setDiskFull(isFull bool) {
	n.isDiskFull = isFull
	if isFull {
		n.disk.SetCapacity(n.disk.GetUsedSize())
	} else {
		n.disk.SetCapacity(math.MaxInt64)
	}
}

// countTolerated returns how many nodes may be damaged or unavailable in every membership of the run.
func (c *cluster) countTolerated() int {
	if c.settings.ChangesMembership {
		return (minVoterCount - 1) / 2
	}
	return (c.settings.NodeCount - 1) / 2
}

func (c *cluster) listDamaged() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isDamaged })
}

// beginDamage reports whether a majority would keep its disks without target, and if so counts
// target as damaged.
func (i *faultGenerator) beginDamage(target *node) bool {
	damagedCount := len(i.listDamaged())
	if !target.isDamaged {
		damagedCount++
	}
	if damagedCount > i.countTolerated() {
		return false
	}
	target.isDamaged = true
	return true
}

// stopForDamage is beginDamage for damage that happens while no process runs.
func (i *faultGenerator) stopForDamage(target *node, downtime time.Duration) bool {
	if !i.beginDamage(target) {
		return false
	}
	target.endProcess(drawElement(i.random, exitKill, exitPowerLoss), downtime)
	return true
}

// captureImage records the directory of a random node, which a later fault may restore.
func (i *faultGenerator) captureImage() {
	n := drawElement(i.random, i.nodes...)
	if _, found := i.images[n]; !found || i.random.drawBool(0.3) {
		i.images[n] = n.disk.CaptureImage(dataDirectory)
	}
}

// findImage returns an image of target or, failing that, of another node.
func (i *faultGenerator) findImage(target *node) (*node, vfs.Image) {
	for {
		if image, found := i.images[target]; found {
			return target, image
		}
		target = drawElement(i.random, i.nodes...)
	}
}

func (i *faultGenerator) wipeDisk(target *node, duration time.Duration) bool {
	if !i.stopForDamage(target, i.drawDowntime(duration)) {
		return false
	}
	target.disk.Wipe(dataDirectory)
	return true
}

func (i *faultGenerator) restoreCopy(target *node, duration time.Duration) bool {
	target, image := i.findImage(target)
	if !i.stopForDamage(target, i.drawDowntime(duration)) {
		return false
	}
	target.disk.RestoreCopy(dataDirectory, image, vfs.CopyOptions{IsInPlace: i.random.drawBool(0.5), PreservesTimes: i.random.drawBool(0.5)})
	return true
}

// pickFile returns the name and size of a random file that is not empty, or size 0.
func (i *faultGenerator) pickFile(target *node) (name string, size int) {
	for _, name := range drawPermutation(i.random, target.disk.ListFiles(dataDirectory)) {
		if size := len(target.disk.GetContents(dataDirectory, name)); size > 0 {
			return name, size
		}
	}
	return "", 0
}

// flipBit favors the first sector of a block, where batches and headers begin.
func (i *faultGenerator) flipBit(target *node, name string, size int) {
	offset := i.random.IntN(size)
	if i.random.drawBool(0.7) {
		offset = min(size-1, offset/vfs.BlockSize*vfs.BlockSize+offset%64)
	}
	i.writeTrace("%v has a flipped bit in %s at offset %d", target, name, offset)
	target.disk.FlipBit(dataDirectory, name, 8*offset+i.random.IntN(8))
}

func (i *faultGenerator) damageFile(target *node, duration time.Duration) bool {
	if !i.stopForDamage(target, i.drawDowntime(duration)) {
		return false
	}
	name, size := i.pickFile(target)
	switch choice := i.random.IntN(4); {
	case size == 0:
		return false
	case choice == 0:
		i.writeTrace("%v loses %s", target, name)
		target.disk.RemoveFile(dataDirectory, name)
	case choice == 1:
		i.writeTrace("%v loses the end of %s", target, name)
		target.disk.TruncateFile(dataDirectory, name, i.random.IntN(size))
	default:
		i.flipBit(target, name, size)
	}
	return true
}

// flipBitWhileRunning causes damage that the process may find when it sends a snapshot.
func (i *faultGenerator) flipBitWhileRunning(target *node, duration time.Duration) bool {
	name, size := i.pickFile(target)
	if size == 0 || !i.beginDamage(target) {
		return false
	}
	i.flipBit(target, name, size)
	i.expectDiskFault(target, duration)
	return true
}

func (i *faultGenerator) rollBackWithRecovery(target *node, duration time.Duration) bool {
	target, image := i.findImage(target)
	if !i.stopForDamage(target, i.drawDowntime(duration)) {
		return false
	}
	target.disk.RollBack(dataDirectory, image)
	target.forcesRecovery = true
	return true
}
