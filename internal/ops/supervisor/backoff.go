package supervisor

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	immediateRestartCount = 3
	// The delay doubles from minRestartDelay to maxRestartDelay. An unfinished load takes disk bandwidth and
	// memory from the other nodes, so its delay doubles from its duration divided by loadDelayFactor to its
	// duration times that factor, if those are longer, and up to maxLoadRestartDelay.
	minRestartDelay     = 100 * time.Millisecond
	maxRestartDelay     = 5 * time.Second
	loadDelayFactor     = 4
	maxLoadRestartDelay = time.Minute
	// minStableUptime is the uptime from which the failure of a loaded node is no part of a crash loop.
	minStableUptime = 10 * time.Second
)

// restartBackoff delays restarts only in a crash loop. Repeated kills of a node that has loaded
// its data, by an operator or a test, cause no delay.
type restartBackoff struct{ failedRunCount int }

func (b *restartBackoff) computeDelay(exit processExit) time.Duration {
	if exit.hasLoaded && (exit.wasSignaled || exit.uptime >= minStableUptime) {
		b.failedRunCount = 0
		return 0
	}
	b.failedRunCount++
	if b.failedRunCount <= immediateRestartCount {
		return 0
	}
	minDelay, maxDelay := minRestartDelay, maxRestartDelay
	if !exit.hasLoaded {
		minDelay = max(minDelay, exit.uptime/loadDelayFactor)
		maxDelay = min(max(maxDelay, exit.uptime*loadDelayFactor), maxLoadRestartDelay)
	}
	const maxShift = 16
	return min(min(minDelay, maxDelay)<<min(b.failedRunCount-immediateRestartCount-1, maxShift), maxDelay)
}

// watchLoad polls node until it has loaded its data. stopWatching reports whether it has.
func (s *supervisor) watchLoad(ctx context.Context, node topology.Node) (stopWatching func() (hasLoaded bool)) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan bool, 1)
	go func() {
		_, err := s.client.WaitForNodes(ctx, []topology.Node{node})
		result <- err == nil
	}()
	return func() bool {
		cancel()
		return <-result
	}
}
