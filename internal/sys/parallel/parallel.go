// Package parallel runs independent tasks on several CPUs. Deterministic code takes a Runner from its caller.
package parallel

import (
	"sync"
	"sync/atomic"
)

// Runner calls task with each index below taskCount, and returns when all calls have. A nil Runner makes them in order.
type Runner func(taskCount int, task func(index int))

// RunTasks calls r.
func (r Runner) RunTasks(taskCount int, task func(index int)) {
	if r != nil && taskCount > 1 {
		r(taskCount, task)
		return
	}
	for index := range taskCount {
		task(index)
	}
}

// RunOnGoroutines is a Runner with at most workerCount goroutines, of which the caller is one.
func RunOnGoroutines(workerCount, taskCount int, task func(index int)) {
	var startedCount atomic.Int64
	runRemaining := func() {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			task(index)
		}
	}
	var group sync.WaitGroup
	for range min(taskCount, workerCount) - 1 {
		group.Go(runRemaining)
	}
	runRemaining()
	group.Wait()
}
