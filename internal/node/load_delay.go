package node

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// crashDelayDivisor gives, from the election timeout, the time that a crashed leader leaves for
// the election of its successor before it loads its data (journal/failover-time.md).
const crashDelayDivisor = 50

// delayLoad returns the executor for a new replica, whose first job loads the data. On a shared host that job
// competes for CPUs with the election that this node's release starts.
func (n *node) delayLoad(executor storage.Executor) storage.Executor {
	if n.placer == nil || n.store.GetHardState().Promise.Leader != n.self.ID {
		return executor
	}
	return &delayedExecutor{Executor: executor, loop: n.loop, delay: n.options.Cluster.Timing.ElectionTimeout / crashDelayDivisor}
}

// delayedExecutor starts its first job after delay.
type delayedExecutor struct {
	storage.Executor
	loop  *eventloop.Loop
	delay time.Duration
}

// Run implements storage.Executor.
func (e *delayedExecutor) Run(work func() error, done func(error)) {
	if e.delay == 0 {
		e.Executor.Run(work, done)
		return
	}
	e.loop.NewTimer(func() { e.Executor.Run(work, done) }).Reset(e.delay)
	e.delay = 0
}
