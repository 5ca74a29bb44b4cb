package node

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// selectClockProbe returns replica.Options.IsClockRunning, or nil if the clock source is too coarse
// to tell a stopped clock from a running one. No read may then rely on a lease.
func (n *node) selectClockProbe() func() bool {
	system := clock.System{}
	if !system.IsFineGrained() {
		n.logger.Warn("the kernel's clock source is too coarse for lease reads, so this node confirms every read with a majority; " +
			"select a hardware counter in /sys/devices/system/clocksource and restart the node")
		return nil
	}
	isRunning, detector := system.IsRunning, clock.NewWallStepDetector()
	if n.faults != nil {
		isRunning = n.faults.GetClock().IsRunning
	}
	return func() bool { return !detector.DetectStep() && isRunning() }
}
