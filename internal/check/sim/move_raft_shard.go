package sim

import (
	"iter"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// raftShard is a cluster that runs its own faults, workload and checks as a coroutine of a moveWorld. That workload
// uses the same keys in every shard, so each shard serves all slots that never move.
type raftShard struct {
	workload
	world  *moveWorld
	resume func() (struct{}, bool)
	stop   func()
	// hasFaults is true from startFaults until all faults have ended.
	hasFaults, isConverging, hasEnded bool
}

// errStopped unwinds the coroutine of a raftShard.
var errStopped = &Violation{Check: CheckProcessFailure, Detail: "the run has ended"}

func newRaftShard(w *moveWorld, checker *shardChecker, shared settings) *raftShard {
	c := newCluster(w.random.Uint64(), shared, w.options.Options)
	c.moves = checker
	s := &raftShard{workload: workload{cluster: c}, world: w}
	s.resume, s.stop = iter.Pull(func(yield func(struct{}) bool) {
		var endTick func()
		endTick = func() {
			if c.scheduleTask(w.tick, endTick); !yield(struct{}{}) {
				panic(errStopped)
			}
		}
		c.scheduleTask(w.tick, endTick)
		if violation := c.catchViolation(s.runPhases); violation != nil && violation != errStopped {
			w.reportViolation(violation.Check, "%v: %s", checker, violation.Detail)
		}
	})
	return s
}

func (s *raftShard) runPhases() {
	s.initializeShard()
	s.runUntil(never, func() bool { return s.hasFaults })
	newFaultGenerator(s.cluster).injectFaults()
	s.endFaults()
	s.hasFaults = false
	s.runUntil(never, func() bool { return s.isConverging })
	s.checkConvergence()
	s.hasEnded = true
	s.runFor(never)
}

func (s *raftShard) runTick()       { s.resume() }
func (s *raftShard) startFaults()   { s.hasFaults = true }
func (s *raftShard) isFaulty() bool { return s.hasFaults }

func (*raftShard) getEpoch() raft.Epoch { return 0 }

func (s *raftShard) pollConvergence() bool {
	s.isConverging = true
	return s.hasEnded
}

func (s *raftShard) closeShard() {
	s.stop()
	s.closeNodes()
}

func (s *raftShard) pickReplica() *node {
	if n := drawElement(s.random, s.pickServer(), drawElement(s.random, s.nodes...)); n.isLoaded() && !n.isForeign {
		return n
	}
	return nil
}

func (s *raftShard) pickState() *kv.State {
	if n := s.pickReplica(); n != nil {
		return n.process.replica.GetState()
	}
	return nil
}

func (s *raftShard) proposeStep(step kv.MoveStep, done func(isApplied bool, err error)) {
	if step.Kind == kv.StepRelease && s.world.drawFault(0.3) { // The simulated clients rarely outrun a move.
		s.limitWrites(step.ID, 0)
	}
	n := s.pickServer()
	n.postTask(func() {
		if err := n.process.replica.ProposeMoveStep(step, kv.MaxMemoryUsage, done); err != nil {
			done(false, err)
		}
	})
}

func (s *raftShard) proposeRun(steps []kv.MoveStep, done func(isApplied bool, err error)) {
	w, n := s.world, s.pickServer()
	w.sentSteps[s] = append(w.sentSteps[s], steps...)
	isReplyLost := w.drawFault(0.1)
	n.postTask(func() {
		n.process.replica.ProposeMoveRun(steps, kv.MaxMemoryUsage, func(isApplied bool, err error) {
			if w.recordStep(&steps[len(steps)-1], isApplied, err); isReplyLost {
				isApplied, err = false, errUnreachable
			}
			done(isApplied, err)
		})
	})
}

func (s *raftShard) limitWrites(id kv.MoveID, rate int64) {
	n := s.pickServer()
	n.postTask(func() {
		if n.process.replica.LimitMovingWrites(id, rate) == nil {
			s.world.paths[pathMoveWritesLimited]++
		}
	})
}

func (s *raftShard) hasState(state *kv.State) bool {
	return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isLoaded() && n.process.replica.GetState() == state })
}

func (s *raftShard) sendRequests(requests []*slotRequest) {
	var pipeline []request
	for _, r := range requests {
		pipeline = append(pipeline, r)
	}
	s.sendPipeline(pipeline, s.world.tick)
}

// recordMoveCommit passes a committed entry, which n has applied, to the checker of the moving slots. Another shard
// may act on that entry at once, so no lease may still cover a slot that it has released.
func (c *cluster) recordMoveCommit(n *node, entry *raft.Entry) {
	wasServing := c.moves.isServing
	c.moves.applyEntry(entry, n.process.replica.GetState().GetFeatureVersion(), c.now)
	for _, other := range c.nodes {
		if other.isServingInBounds() {
			c.recordCoveredSlots(other)
		}
	}
	for _, s := range c.moves.world.slots {
		if !c.moves.isServing[s.index] && wasServing[s.index] && c.moves.coveredIndexes[s.index] >= entry.Index {
			c.reportViolation(CheckSingleOwner, "a lease has covered slot %d although the committed index %d releases it", s.number, entry.Index)
		}
	}
}

// recordCoveredSlots takes a node that holds a lease. No node can apply an entry before a follower knows of its commit.
func (c *cluster) recordCoveredSlots(n *node) {
	commitAcks := c.confirmation.commitAcks
	commitAcks[n.id] = 0
	for _, s := range c.moves.world.slots {
		if source := n.process.replica; source.ServesSlot(s.number) && !source.IsKeyPending(s.expiringKey) {
			c.moves.coveredIndexes[s.index] = max(c.moves.coveredIndexes[s.index], slices.Max(commitAcks[:]))
		}
	}
}

// isMoveCommand reports whether the checker of the moving slots is responsible for a command.
func (c *cluster) isMoveCommand(encoded []byte) bool {
	return c.moves != nil && (kv.Op(encoded[0]) == kv.OpMoveStep || c.moves.world.writes[string(encoded)] != nil)
}
