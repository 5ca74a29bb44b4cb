package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// rollBackWithinBoot is a block-level rollback that storage must detect alone.
func (i *faultGenerator) rollBackWithinBoot(target *node, _ time.Duration) bool {
	return i.restoreWithoutHolders(target, exitKill, func(image vfs.Image) { target.disk.RollBack(dataDirectory, image) })
}

// overwriteChangedFiles is the restore that leaves the least evidence in the files, after a reboot.
func (i *faultGenerator) overwriteChangedFiles(target *node, _ time.Duration) bool {
	return i.restoreWithoutHolders(target, exitPowerLoss, func(image vfs.Image) {
		target.disk.RestoreCopy(dataDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
	})
}

// restoreWithoutHolders erases writes that target has acknowledged, while their other holders are cut off and
// all other faults continue. The start has no --recover.
func (i *faultGenerator) restoreWithoutHolders(target *node, kind exitKind, restore func(vfs.Image)) bool {
	if !target.isLoaded() || target.isForeign {
		return false
	}
	image, original := target.disk.CaptureImage(dataDirectory), target.process
	if i.settings.ChangesMembership {
		i.changeMembership()
	}
	i.separateFromHolders(target)
	// Another fault may have rebooted the machine meanwhile.
	if target.process != original || !i.beginDamage(target) {
		return false
	}
	target.endProcess(kind, 0)
	restore(image)
	i.runFor(i.scaleTimeout(drawElement(i.random, 0, 1.8)))
	return true
}

// deleteFileWhileRunning may end the process, and must lose no write that it acknowledges afterwards.
func (i *faultGenerator) deleteFileWhileRunning(target *node, duration time.Duration) bool {
	name, size := i.pickFile(target)
	if size == 0 || !i.beginDamage(target) {
		return false
	}
	i.writeTrace("%v loses %s", target, name)
	target.disk.RemoveFile(dataDirectory, name)
	i.expectDiskFault(target, duration)
	return true
}

// changeAttributes runs chmod -R under a running node. The node counts as damaged, because a power loss
// may precede the renewal of its stamps.
func (i *faultGenerator) changeAttributes(target *node, duration time.Duration) bool {
	if !i.beginDamage(target) {
		return false
	}
	target.disk.ChangeAttributes(dataDirectory)
	i.expectDiskFault(target, duration)
	return true
}
