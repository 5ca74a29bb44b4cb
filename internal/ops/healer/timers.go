package healer

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// minStableDuration is the time for which a node must be healthy before its timer ends, so that a crash loop adds up.
// Shorter failures are not stored either.
const minStableDuration = 10 * time.Second

// failureTimer measures the time for which a node has been seen failed. It stands still while the node's condition is uncertain.
type failureTimer struct {
	failedDuration, healthyDuration time.Duration
	condition                       condition
}

type failureTimers map[raft.NodeID]failureTimer

func loadTimers(stored []configuration.FailureTimer) failureTimers {
	timers := failureTimers{}
	for _, timer := range stored {
		timers[timer.Node] = failureTimer{failedDuration: timer.Duration, condition: conditionUncertain}
	}
	return timers
}

// advanceTimers returns the timers of nodes. elapsed counts only if both observations around it agree.
func (t failureTimers) advanceTimers(nodes []observedNode, elapsed, replaceAfter time.Duration) failureTimers {
	next := failureTimers{}
	for _, node := range nodes {
		timer, isRunning := t[node.ID]
		switch {
		case isRunning && node.condition.isFailure() && timer.condition.isFailure():
			timer.failedDuration = min(timer.failedDuration+elapsed, replaceAfter)
		case node.condition == conditionHealthy && timer.condition == conditionHealthy:
			timer.healthyDuration += elapsed
		default:
			timer.healthyDuration = 0
		}
		if timer.condition = node.condition; node.condition.isFailure() || timer.failedDuration > 0 && timer.healthyDuration < minStableDuration {
			next[node.ID] = timer
		}
	}
	return next
}

func (t failureTimers) listStoredTimers() (stored []configuration.FailureTimer) {
	for _, id := range slices.Sorted(maps.Keys(t)) {
		if duration := t[id].failedDuration; duration >= minStableDuration {
			stored = append(stored, configuration.FailureTimer{Node: id, Duration: duration})
		}
	}
	return stored
}
