package sim

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// freezeClocks stops both clocks. Only with the flag "running" can the process observe that.
func (s *script) freezeClocks(n *node, a arguments) {
	if duration := s.parseDuration(a.positional[0]); a.hasFlag("running") {
		n.clock.freezeObservablyFor(duration)
	} else {
		n.clock.freezeFor(duration)
	}
}

// stepClocks moves both clocks forward or, with the flag "raw", only the raw clock.
func (s *script) stepClocks(n *node, a arguments) {
	step := s.parseDuration(a.positional[0])
	if n.clock.raw.stepForward(step); !a.hasFlag("raw") {
		n.clock.boot.stepForward(step)
	}
}

// measureLogTime writes to n before and after the given duration, and prints the log time in between.
func (s *script) measureLogTime(n *node, a arguments) {
	commitWrite := func() raft.LogTime {
		s.sendWrite(&writeAttempt{write: s.registerWrite(newSetCommand("y", fmt.Append(nil, len(s.writes)))), node: n, onReply: func(outcome, error) {}})
		s.runFor(s.settings.RequestTimeout)
		return s.committed[len(s.committed)-1].Time
	}
	start := commitWrite()
	s.runFor(s.parseDuration(a.positional[0]) - s.settings.RequestTimeout)
	s.printLine("log time advances %v", time.Duration(commitWrite()-start).Round(time.Second))
}
