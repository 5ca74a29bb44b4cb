package node

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// sharedWakeUp starts the periodic checks that block together with another disk job, usually the check of the node's
// files. In an idle process each job wakes three threads about nine times in all (journal/node-cost.md).
// The checks keep their own timers, which expire only without such a job.
type sharedWakeUp struct {
	node     *node
	lastTime time.Time
}

func (w *sharedWakeUp) runPeriodicChecks() {
	const minInterval = security.ReloadInterval * 9 / 10
	now := time.Now()
	if now.Sub(w.lastTime) < minInterval {
		return
	}
	w.lastTime = now
	if w.node.security != nil {
		w.node.security.RequestReload()
	}
	w.node.diskMonitor.startTestEarly(now, diskTestInterval-2*minInterval)
}
