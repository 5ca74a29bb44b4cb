package chaos

import "github.com/bellhaven-pay/leasekv/internal/check/history"

// roleTracker sets IsFromFollower for the probes of one connection. A node reports the role that it had
// when a probe arrived, but a leader may hold the probe and answer it as a follower. So an answer is a
// leader's only if the node also led at the first probe that was sent after that answer.
type roleTracker struct {
	recordOperation    func(history.Operation)
	unconfirmedAnswers []history.Operation
}

func (t *roleTracker) addProbe(probe history.Operation, isLeader bool) {
	for len(t.unconfirmedAnswers) > 0 && t.unconfirmedAnswers[0].End <= probe.Start {
		t.unconfirmedAnswers[0].IsFromFollower = !isLeader
		t.recordOperation(t.unconfirmedAnswers[0])
		t.unconfirmedAnswers = t.unconfirmedAnswers[1:]
	}
	if isAnswered := probe.Outcome == history.Answered; isAnswered && isLeader {
		t.unconfirmedAnswers = append(t.unconfirmedAnswers, probe)
	} else {
		probe.IsFromFollower = isAnswered
		t.recordOperation(probe)
	}
}

// flushAnswers records the last answers of a connection with the role at their arrival.
func (t *roleTracker) flushAnswers() {
	for _, answer := range t.unconfirmedAnswers {
		t.recordOperation(answer)
	}
}
