package sim

import "time"

// stopCleanly seals target's directory, after which its file attributes change or a copy is restored.
func (i *faultGenerator) stopCleanly(target *node, duration time.Duration) bool {
	if !target.isLoaded() || target.hasDiskFault {
		return false
	}
	if err := target.process.store.SealDirectory(); err != nil {
		i.reportViolation(CheckProcessFailure, "%v cannot seal its directory: %v", target, err)
	}
	target.endProcess(drawElement(i.random, exitKill, exitReboot), i.drawDowntime(duration))
	if _, hasImage := i.images[target]; hasImage && i.random.drawBool(0.4) {
		i.restoreCopy(target, duration)
	}
	target.disk.ChangeAttributes(dataDirectory)
	return true
}
