package storage

import "github.com/bellhaven-pay/leasekv/internal/sys/vfs"

// InlineExecutor runs jobs on the goroutine that calls RunJobs.
type InlineExecutor struct{ jobs []func() }

// Run implements Executor.
func (e *InlineExecutor) Run(work func() error, done func(error)) {
	e.jobs = append(e.jobs, func() { done(work()) })
}

// WriteDurably implements Executor.
func (e *InlineExecutor) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	e.Run(func() error { return file.WriteDurably(data, offset) }, done)
}

// RunJobs runs the jobs and their completions, until none is left.
func (e *InlineExecutor) RunJobs() {
	for len(e.jobs) > 0 {
		job := e.jobs[0]
		e.jobs = e.jobs[1:]
		job()
	}
}
