package sim

import "time"

// rollBackWithRepeatedRecovery starts target with --recover, takes an image once it has recovered,
// and later returns to that image, which holds the earlier ID. The flag stays in place afterwards.
func (i *faultGenerator) rollBackWithRepeatedRecovery(target *node, duration time.Duration) bool {
	if !i.stopForDamage(target, 0) {
		return false
	}
	target.forcesRecovery, target.keepsRecoverFlag = true, true
	i.runUntil(i.scaleTimeout(0.3), func() bool { return !target.isDamaged })
	i.images[target] = target.disk.CaptureImage(dataDirectory)
	i.startTraffic()
	return i.rollBackWithRecovery(target, duration)
}
