package chaos

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// This file holds the scenarios that test the lease with links, clocks and pauses.

const (
	// reportedLoopLag is the lag of F1. It does not scale with the election timeout.
	reportedLoopLag = 300 * time.Millisecond
	// briefPauseFactor is the 2 s pause of F2, in default election timeouts.
	briefPauseFactor = 0.2
)

func lagLeader(s *script) {
	s.preventHandover()
	s.holdFault(1.5, lagLoop(reportedLoopLag), s.leader)
	s.holdFault(1, reorderFrames(reportedLoopLag, 0), s.leader)
	s.expectNoElection()
}

// lagLeaderWithIntactLinks is F1 without another fault. The lag lasts long enough for a handover at any election timeout.
func lagLeaderWithIntactLinks(s *script) {
	s.sleepFor(loadGuardDuration)
	s.beginFault(lagLoop(reportedLoopLag), s.leader)
	s.sleepFor(max(s.scaleTimeout(2.5), slowHandoverTimeout/2))
}

func electUnderLag(s *script) {
	s.beginFault(lagLoop(s.scaleTimeout(0.03)), s.cluster.GetShardNodes(s.shard)...)
	cutLeader(s)
}

func cutLeader(s *script) {
	s.beginFault(isolateNodes(), s.leader)
	s.waitForDeposal(s.leader)
}

// applyWorstDrift makes the lease as long, and the promises as short, as the drift bound allows.
func applyWorstDrift(s *script) {
	drift := s.cluster.Timing.MaxClockDrift
	s.beginFault(skewClock(injector.BothClocks, -drift), s.leader)
	s.beginFault(skewClock(injector.BothClocks, drift), s.followers...)
	s.sleepTimeouts(0.1)
}

func pauseBriefly(s *script) {
	applyWorstDrift(s)
	s.holdFault(briefPauseFactor, pauseProcess(), s.leader)
	s.sleepTimeouts(0.3)
	s.holdFault(briefPauseFactor, pauseProcess(), s.followers...)
	s.sleepTimeouts(1.2)
	s.expectNoElection()
}

func cutWithDrift(freezesClocks, pausesProcess bool) func(*script) {
	return func(s *script) {
		applyWorstDrift(s)
		s.beginFault(isolateNodes(), s.leader)
		freeze := s.scaleTimeout(s.cluster.Timing.MaxClockPause.Seconds() / s.cluster.Timing.ElectionTimeout.Seconds())
		var frozen *activeFault
		if freezesClocks {
			frozen = s.beginFault(freezeClocks(freeze), s.leader)
		}
		if pausesProcess {
			s.holdFault(briefPauseFactor, pauseProcess(), s.leader)
		}
		if freezesClocks {
			s.sleepFor(frozen.record.Start + freeze - s.readClock())
			s.endFault(frozen)
		}
		s.waitForDeposal(s.leader)
	}
}

func cutWithStoppedClock(source injector.ClockSource, isHidden bool) func(*script) {
	return func(s *script) {
		s.isolateServingLeader()
		s.beginFault(stopClock(source, isHidden), s.leader)
		s.waitForDeposal(s.leader)
	}
}

// isolateServingLeader repeats a cut that has fallen between a commit and its confirmation.
// The leader would hold the probes' reads of that entry's keys, whatever its lease says.
func (s *script) isolateServingLeader() {
	for s.err == nil && s.ctx.Err() == nil {
		cut := s.beginFault(isolateNodes(), s.leader)
		if status := s.getStatus(s.leader).Replica; status.CommitIndex == status.AppliedIndex {
			return
		}
		s.endFault(cut)
		s.sleepTimeouts(0.2)
		s.findRoles()
	}
}

func slewClocks(s *script) {
	const maxSlew = 1.0 / 12 // chrony's default limit
	s.beginFault(skewClock(injector.BootClock, -maxSlew), s.leader)
	s.beginFault(skewClock(injector.BootClock, maxSlew), s.followers...)
	cutLeader(s)
}

// pauseUntilDeposed resumes the leader with a backlog of probes and no news of its successor.
func pauseUntilDeposed(s *script) {
	s.beginFault(isolateNodes(), s.leader)
	s.holdFault(1.7, pauseProcess(), s.leader)
	s.forbidAnswers(history.P4, 0.5, s.leader)
}

func delayAcknowledgements(s *script) {
	separation := s.preventHandover()
	s.beginFault(delayLinks(faultapi.DirectionIn, s.scaleTimeout(0.5)), s.leader)
	s.sleepTimeouts(0.7)
	s.beginFault(cutLinks(faultapi.DirectionOut), s.leader)
	s.endFault(separation)
	s.waitForDeposal(s.leader)
}

func transferAndCut(s *script) {
	s.holdFault(0.05, receiveLeadership(), s.followers[0])
	s.findRoles()
	s.beginFault(delayLinks(faultapi.DirectionIn, s.scaleTimeout(0.05)), s.leader)
	s.holdFault(0, receiveLeadership(), s.followers[0])
	s.beginFault(isolateNodes(), s.leader)
	s.forbidAnswers(history.P4, 1, s.leader)
}

func cutMinorityFromLeader(s *script) {
	_, others := s.splitFollowers()
	s.holdFault(2.5, cutLinks(faultapi.DirectionBoth, s.leader), others...)
	s.expectNoElection()
}

func cutInbound(s *script) {
	s.beginFault(cutLinks(faultapi.DirectionIn), s.leader)
	s.waitForDeposal(s.leader)
}

// cutLeaderFromMajority leaves the leader one follower short of a majority. That follower is needed
// for any other majority too, because one more follower is down.
func cutLeaderFromMajority(s *script) {
	supporters, others := s.splitFollowers()
	if len(supporters) > 1 {
		s.beginFault(keepDown(), supporters[1:]...)
		s.beginFault(cutLinks(faultapi.DirectionBoth, others...), s.leader)
	} else {
		s.beginFault(isolateNodes(), s.leader)
	}
	s.waitForDeposal(s.leader)
}

// restartSupporter lets the promises of a minority expire, and then moves a node on which the lease
// rests to that minority by a restart. They form a majority while the lease still stands.
func restartSupporter(s *script) {
	supporters, others := s.splitFollowers()
	mover := supporters[0]
	s.beginFault(cutLinks(faultapi.DirectionBoth, s.leader), others...)
	s.sleepTimeouts(1.3)
	s.beginFault(cutLinks(faultapi.DirectionBoth, mover), s.leader)
	s.holdFault(0, killProcess(), mover)
	s.waitForDeposal(s.leader)
}

func cutLeadingMachine(s *script) {
	nodes := s.pickMachine()
	s.holdFault(0.1, receiveLeadership(), nodes...)
	s.beginFault(isolateNodes(), nodes...)
	s.waitForDeposal(nodes...)
}

func (s *script) pickMachine() []topology.Node {
	machine := pickRandom(s.random, s.cluster.Machines).Name
	return slices.DeleteFunc(slices.Clone(s.targetNodes), func(node topology.Node) bool { return node.Machine != machine })
}

// freezeAfterLateAcknowledgements uses up max_clock_pause, so that the default lease ends just before the promises.
// A lease that is timed from the acknowledgements outlasts them by nearly the whole delay.
func freezeAfterLateAcknowledgements(s *script) {
	const delay = 2 * time.Second
	// The wait below also lets the followers' reports show this fault. A leader with late acknowledgements hands over to a fast one.
	separation := s.preventHandover()
	// A pending entry would make the leader release (L6), or block the reads of its key.
	for previous := s.getStatus(s.leader).Replica; s.err == nil && s.ctx.Err() == nil; {
		s.sleepFor(1500 * time.Millisecond)
		current := s.getStatus(s.leader).Replica
		if current.LastIndex == previous.AppliedIndex {
			break
		}
		previous = current
	}
	s.beginFault(delayLinks(faultapi.DirectionIn, delay), s.leader)
	s.sleepFor(2 * s.cluster.Timing.HeartbeatInterval)
	cut := s.beginFault(cutLinks(faultapi.DirectionOut), s.leader)
	s.endFault(separation)
	s.sleepFor(delay)
	s.beginFault(freezeClocks(s.cluster.Timing.MaxClockPause), s.leader)
	s.sleepFor(cut.record.Start + s.scaleTimeout(1) + delay - s.readClock())
}
