package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds the scenarios in which the time to replace a leader depends on its recent round trips.

// repeatPauses stops the process for pause at a time, and lets it run for 20 ms in between.
func repeatPauses(pause time.Duration) faultKind {
	const runDuration = 20 * time.Millisecond
	var stopFunctions sync.Map
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		if err := pauseProcess().begin(ctx, cluster, node); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		result := make(chan error, 1)
		stopFunctions.Store(node.ID, func() error { cancel(); return <-result })
		go func() {
			var err error
			for err == nil {
				clock.SleepUntilDone(ctx, pause)
				if err = cluster.Faults.ResumeNodes([]topology.Node{node}); err != nil || ctx.Err() != nil {
					break
				}
				time.Sleep(runDuration)
				err = cluster.Faults.PauseNodes([]topology.Node{node})
			}
			result <- err
		}()
		return nil
	}
	end := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		if stop, found := stopFunctions.LoadAndDelete(node.ID); found {
			return stop.(func() error)()
		}
		return pauseProcess().end(ctx, cluster, node)
	}
	return faultKind{description: fmt.Sprintf("paused for %v at a time", pause), begin: begin, end: end}
}

// expectReplacement expects a successor as soon after the start of fault as after a failure, plus a second for a loaded host.
func (s *script) expectReplacement(fault *activeFault) {
	limit := s.scaleTimeout(1) + time.Second
	duration := s.measureHandover([]topology.Node{s.leader}, fault.record.Start)
	s.recordExpectation(history.Expectations, duration <= limit, "node %d is replaced within %v; the wait took %s", s.leader.ID, limit, formatTrialDuration(duration))
}

func pauseLeaderRepeatedly(s *script) {
	s.sleepFor(loadGuardDuration)
	s.expectReplacement(s.beginFault(repeatPauses(s.scaleTimeout(0.34)), s.leader))
}

// cutLeaderAfterLag waits until the promises that the lag has lengthened are short again.
func cutLeaderAfterLag(s *script) {
	lagAllNodes(s)
	s.sleepFor(5 * time.Second)
	s.expectReplacement(s.beginFault(isolateNodes(), s.leader))
	s.forbidAnswers(history.P4, 1, s.leader)
}

func cutLeaderDuringLag(s *script) {
	// A fixed election timeout must exceed ten such round trips.
	s.beginFault(lagLoop(min(reportedLoopLag, s.cluster.Timing.ElectionTimeout*3/100)), s.cluster.GetShardNodes(s.shard)...)
	s.sleepFor(10 * reportedLoopLag)
	cutLeader(s)
	s.sleepFor(s.cluster.Timing.ElectionTimeout - s.scaleTimeout(1))
}
