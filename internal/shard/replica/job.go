package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// job runs the blocking steps of one snapshot task, one at a time, and frees the task's
// resources when it ends, but never during a step.
type job struct {
	isBusy, isEnded bool
	// stepStart is when the last step began.
	stepStart clock.Instant
	// cleanUp may block.
	cleanUp func()
	// ticket is the task's turn on the host (schedule.go).
	ticket schedule.Ticket
}

// runStep runs work away from the event loop and then, unless the job has ended, done.
func (r *Replica) runStep(task *job, work func() error, done func(error)) {
	task.isBusy, task.stepStart = true, r.options.Clock.Now().Raw
	r.options.Executor.Run(work, func(err error) {
		task.isBusy = false
		if task.isEnded {
			r.endJob(task)
		} else if !r.hasFailed {
			done(err)
		}
	})
}

func (r *Replica) endJob(task *job) {
	task.isEnded = true
	task.ticket.Release()
	if !task.isBusy {
		r.options.Executor.Run(func() error { task.cleanUp(); return nil }, func(error) {})
	}
}
