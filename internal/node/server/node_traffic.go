package server

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// trafficMeter collects the requests that are answered in one iteration of the loop, so that one reading of
// the clock after its writes times them all.
type trafficMeter struct {
	recorder traffic.Recorder
	// immediateReadCount counts the reads of the fast path, which arrived in this iteration.
	immediateReadCount int
	replies            []replyRun
}

// replyRun is a number of answered requests of one kind that arrived together.
type replyRun struct {
	kind         traffic.Kind
	arrivalTime  clock.Instant
	requestCount int
}

func selectTrafficKind(isWrite bool) traffic.Kind {
	if isWrite {
		return traffic.Write
	}
	return traffic.Read
}

// addReply is session.Options.OnReply.
func (m *trafficMeter) addReply(isWrite bool, arrivalTime clock.Instant) {
	kind := selectTrafficKind(isWrite)
	if last := len(m.replies) - 1; last >= 0 && m.replies[last].kind == kind && m.replies[last].arrivalTime == arrivalTime {
		m.replies[last].requestCount++
	} else {
		m.replies = append(m.replies, replyRun{kind, arrivalTime, 1})
	}
}

func (m *trafficMeter) recordKeys(isWrite bool, keys [][]byte) {
	for _, key := range keys {
		m.recorder.RecordKey(selectTrafficKind(isWrite), key)
	}
}

// RecordLatencies must follow the writes of each iteration, with the lag of that iteration.
func (s *NodeServer) RecordLatencies(lag time.Duration) {
	m := &s.traffic
	if m.immediateReadCount > 0 {
		m.recorder.RecordLatency(traffic.Read, lag, m.immediateReadCount)
		m.immediateReadCount = 0
	}
	if len(m.replies) > 0 {
		now := sessionHost{s}.Now()
		for _, run := range m.replies {
			m.recorder.RecordLatency(run.kind, max(lag, now.Sub(run.arrivalTime)), run.requestCount)
		}
		m.replies = m.replies[:0]
	}
}
