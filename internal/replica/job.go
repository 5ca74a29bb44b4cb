package replica

// job runs the blocking steps of one snapshot task, one at a time, and frees the task's
// resources when it ends, but never during a step.
type job struct {
	isBusy, isEnded bool
	// cleanUp may block.
	cleanUp func()
}

// runStep runs work away from the event loop and then, unless the job has ended, done.
func (r *Replica) runStep(task *job, work func() error, done func(error)) {
	task.isBusy = true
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
	if !task.isBusy {
		r.options.Executor.Run(func() error { task.cleanUp(); return nil }, func(error) {})
	}
}
