package sim

import (
	"errors"
	"time"
)

// reportCopy tells target that another process has written more to its directory. A peer sends that report on
// any connection, so it arrives during the load, the restart check, an election or replication.
func (i *faultGenerator) reportCopy(target *node, duration time.Duration) bool {
	if i.random.drawBool(0.7) {
		i.cutPower(drawElement(i.random, target, i.pickTarget()), 0)
		i.runFor(drawElement(i.random, time.Microsecond, duration/100, duration))
	}
	if target.process == nil || !i.beginDamage(target) {
		return true
	}
	target.process.replica.RequireRecovery(errors.New("a peer knows a later batch"))
	return true
}
