package bench

import (
	"sync"
	"time"
)

// Phase is a stage of a load.
type Phase string

// The phases, in order.
const (
	PhasePreload  Phase = "preload"
	PhaseLoad     Phase = "load"
	PhaseReadBack Phase = "read-back"
)

const progressInterval = 250 * time.Millisecond

// Progress is the state of a running load.
type Progress struct {
	Phase Phase
	// Done and Total count keys, or milliseconds in PhaseLoad. Total is -1 for a load without a Duration.
	Done, Total int64
	// Reads and Writes describe the latest complete interval of PhaseLoad.
	Reads, Writes  Summary
	ViolationCount int64
}

// runPhase calls run, and meanwhile reports the progress of phase.
func (l *Load) runPhase(phase Phase, run func() error) error {
	l.visitedKeyCount.Store(0)
	if l.options.OnProgress == nil {
		return run()
	}
	var reporter sync.WaitGroup
	defer reporter.Wait()
	finished := make(chan struct{})
	defer close(finished)
	reporter.Go(func() {
		for isFinished := false; !isFinished; {
			select {
			case <-finished:
				isFinished = true
			case <-time.After(progressInterval):
			}
			l.options.OnProgress(l.getProgress(phase))
		}
	})
	return run()
}

func (l *Load) getProgress(phase Phase) Progress {
	progress := Progress{Phase: phase, Done: l.visitedKeyCount.Load(), Total: int64(l.keys.keyCount), ViolationCount: l.checker.countViolations()}
	if phase != PhaseLoad {
		return progress
	}
	now := min(l.getTime(), l.getEndTime())
	progress.Done, progress.Total = now.Milliseconds(), -1
	if l.options.Duration > 0 {
		progress.Total = (l.options.WarmUp + l.options.Duration).Milliseconds()
	}
	interval := l.timeline.interval
	end := (now - progressInterval/2).Truncate(interval)
	reads, writes := l.timeline.GetStatistics(nil, end-interval, end)
	progress.Reads, progress.Writes = reads.Summarize(interval), writes.Summarize(interval)
	return progress
}
