package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// divergenceProbability is the share of the runs that end with the corruption of one member's state.
const divergenceProbability = 0.15

// unreadKey is not among modelKeys. No check can keep a leader from serving a value in the
// moment after a defect has stored it with a valid checksum, so such changes go to a key that the clients do not read.
const unreadKey = "unread"

const (
	pathDivergedLeader          Path = "divergence/leader"
	pathDivergedFollower        Path = "divergence/follower"
	pathDivergedFollowerElected Path = "divergence/follower-elected"
	pathValueBitFlipped         Path = "divergence/bit-flip-in-value"
	pathLookupBitFlipped        Path = "divergence/bit-flip-in-lookup"
	// This is too rare to be required of a short sweep. A test reaches it.
	pathNoMajorityOfHashes Path = "divergence/no-majority"
)

var divergencePaths = []Path{
	pathDivergedLeader, pathDivergedFollower, pathDivergedFollowerElected, pathValueBitFlipped, pathLookupBitFlipped, getEventPath(raft.EventReleaseOnCorruption),
}

// divergence corrupts the state of one voter of a converged shard. That node must serve no wrong
// value and regain the committed state, and no other node may enter recovery.
type divergence struct {
	workload
	leader *node
	// followers holds the other voters, in random order.
	followers []*node
}

func newDivergence(c *cluster) *divergence {
	d := &divergence{workload: workload{cluster: c}}
	d.writeUnreadKey()
	d.checkConvergence()
	d.pollUntil(c.scaleTimeout(1), c.hasConverged)
	d.leader = c.findLeader()
	members, _ := d.leader.process.replica.GetMembership()
	d.followers = slices.DeleteFunc(drawPermutation(c.random, c.nodes), func(n *node) bool { return n == d.leader || !members.IsVoter(n.id) })
	return d
}

func (c *cluster) simulateDivergence() {
	d := newDivergence(c)
	drawElement(c.random, d.divergeLeader, d.divergeFollower, d.electDivergedFollower, d.flipValueBit, d.flipLookupBit)()
	d.checkRepair()
}

func (d *divergence) writeUnreadKey() {
	d.sendToLeader(newSetCommand(unreadKey, fmt.Append(nil, len(d.writes))))
}

func (d *divergence) sendToLeader(command kv.Command) {
	if leader := d.findLeader(); leader != nil {
		d.sendWrite(&writeAttempt{write: d.registerWrite(command), node: leader})
	}
}

// applyOutsideLog has the effect of a defect in the state machine, or of a damaged entry without a checksum.
func (d *divergence) applyOutsideLog(target *node, key string) {
	d.beginCorruption(target)
	command := newSetCommand(key, []byte("-1"))
	if err := target.process.replica.GetState().ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)); err != nil {
		panic(err)
	}
}

func (d *divergence) beginCorruption(target *node) {
	d.writeTrace("FAULT state-corruption on %v", target)
	d.corrupted, target.restartDelay = target, d.random.drawLogUniform(time.Microsecond, d.scaleTimeout(0.3))
}

// runWhileCorrupted is runUntil for the time in which each process of the corrupted node may exit and start recovery.
func (d *divergence) runWhileCorrupted(timeout time.Duration, isDone func() bool) bool {
	return d.runUntil(timeout, func() bool {
		d.corrupted.hasDiskFault, d.corrupted.isDamaged = true, true
		return isDone != nil && isDone()
	})
}

func (d *divergence) divergeLeader() {
	d.countPath(pathDivergedLeader)
	d.applyOutsideLog(d.leader, unreadKey)
	d.scheduleWrites(drawElement(d.random, 0, 10), d.scaleTimeout(0.05))
	if !d.runWhileCorrupted(d.scaleTimeout(0.1), func() bool { return !d.leader.isLeader() }) {
		d.reportViolation(CheckEqualState, "%v still leads with a diverged state", d.leader)
	}
	d.interruptRepair()
}

func (d *divergence) divergeFollower() {
	d.countPath(pathDivergedFollower)
	target := d.followers[0]
	d.applyOutsideLog(target, drawElement(d.random, modelKeys[:]...))
	if d.random.drawBool(0.5) {
		target.loopLag, target.laggingUntil = d.scaleTimeout(0.03), d.now+d.scaleTimeout(1)
	}
	d.scheduleWrites(drawElement(d.random, 0, 20), d.scaleTimeout(0.1))
	d.interruptRepair()
}

// electDivergedFollower corrupts a follower during its campaign, so that it wins before any comparison.
func (d *divergence) electDivergedFollower() {
	target, replica := d.followers[0], d.leader.process.replica
	if replica.TransferLeadership(target.id) == nil {
		d.leader.postTask(func() {})
		d.runUntil(d.scaleTimeout(0.2), func() bool { return target.process.replica.GetStatus().Role == raft.RoleCandidate })
	}
	d.applyOutsideLog(target, drawElement(d.random, modelKeys[:]...))
	d.scheduleReads(10, d.scaleTimeout(0.05))
	d.scheduleWrites(drawElement(d.random, 0, 5), d.scaleTimeout(0.05))
	if d.runWhileCorrupted(d.scaleTimeout(0.1), target.isLeader) {
		d.countPath(pathDivergedFollowerElected)
	}
	d.interruptRepair()
}

// flipValueBit corrupts a value that the clients read and write, which leaves the incremental hash unchanged.
func (d *divergence) flipValueBit() {
	target := drawElement(d.random, d.leader, d.followers[0])
	d.beginCorruption(target)
	key := drawElement(d.random, modelKeys[:]...)
	if value, _ := target.process.replica.GetState().GetValue([]byte(key)); len(value) > 0 {
		d.countPath(pathValueBitFlipped)
		d.flipRandomBit(value)
	}
	d.scheduleReads(drawElement(d.random, 0, 20), d.scaleTimeout(0.1))
	d.scheduleWrites(drawElement(d.random, 0, 20), d.scaleTimeout(0.1))
	d.runWhileCorrupted(d.scaleTimeout(0.15), nil)
	// A node that has not looked the key up yet detects the corruption with this write, whose value the workload never uses.
	d.runWhileCorrupted(d.scaleTimeout(3), d.hasConverged)
	d.sendToLeader(newSetCommand(key, []byte("1000000000000")))
	d.runWhileCorrupted(d.scaleTimeout(0.05), nil)
}

// flipLookupBit corrupts a variable that leads to a key or a request ID, or decides its expiry. The clients then read
// the key and repeat the request.
func (d *divergence) flipLookupBit() {
	credit := newRequestCommand(kv.OpCredit, 1, []byte("repeated"))
	d.sendToLeader(credit)
	d.runFor(d.scaleTimeout(0.1))
	target := drawElement(d.random, d.leader, d.followers[0])
	d.beginCorruption(target)
	process := target.process
	state := process.replica.GetState()
	key := []byte(drawElement(d.random, modelKeys[:]...))
	if variables := drawElement(d.random, state.ListLookupMemory(key, nil), state.ListLookupMemory(credit.Keys[0], credit.RequestID)); len(variables) > 0 {
		d.countPath(pathLookupBitFlipped)
		d.flipRandomBit(drawElement(d.random, variables...))
	}
	d.sendToLeader(credit)
	d.scheduleReads(drawElement(d.random, 0, 20), d.scaleTimeout(0.1))
	d.scheduleWrites(drawElement(d.random, 0, 20), d.scaleTimeout(0.1))
	d.runWhileCorrupted(d.scaleTimeout(0.15), nil)
	d.runWhileCorrupted(d.scaleTimeout(3), d.hasConverged)
	// A flip that no lookup has used yet would end the process after this scenario.
	if target.process == process {
		target.endProcess(exitKill, target.restartDelay)
	}
}

// interruptRepair sometimes cuts the power of the corrupted node, before or after it has recorded the divergence.
func (d *divergence) interruptRepair() {
	d.runWhileCorrupted(d.random.drawLogUniform(d.settings.DiskLatency/2, d.scaleTimeout(0.1)), nil)
	if d.random.drawBool(0.3) {
		d.corrupted.endProcess(exitPowerLoss, d.corrupted.restartDelay)
	}
}

// isRepaired ignores unanswered requests, which a removed node holds for request_timeout. checkConvergence awaits them.
func (d *divergence) isRepaired() bool {
	if !d.haveMembersConverged() {
		return false
	}
	leader, target := d.findLeader().process.replica.GetStatus(), d.corrupted.process
	return len(leader.Divergences) == 0 && target.replica.GetStatus().StateHash == leader.StateHash && !target.replica.HasFailed()
}

// lacksMajorityOfHashes reports whether the leader differs from a follower, and too few intact voters have its log to decide.
func (d *divergence) lacksMajorityOfHashes() bool {
	leader := d.findLeader()
	if leader == nil {
		return false
	}
	status, intactCount := leader.process.replica.GetStatus(), 0
	members, _ := leader.process.replica.GetMembership()
	for _, n := range d.nodes {
		if n != d.corrupted && members.IsVoter(n.id) && n.isLoaded() && n.process.replica.GetStatus().AppliedIndex == status.AppliedIndex {
			intactCount++
		}
	}
	return len(status.Divergences) > 0 && intactCount < members.CountQuorum()
}

func (d *divergence) checkRepair() {
	target := d.corrupted
	// The hashes after the last writes must first reach the leader, which otherwise lists no divergence yet.
	d.runWhileCorrupted(d.scaleTimeout(0.3), nil)
	isRepaired := d.runWhileCorrupted(d.scaleTimeout(3), d.isRepaired)
	if !isRepaired && d.lacksMajorityOfHashes() {
		// The shard waits for an operator, who stops the node whose state is wrong.
		d.countPath(pathNoMajorityOfHashes)
		target.endProcess(exitKill, d.scaleTimeout(2))
		isRepaired = d.runWhileCorrupted(d.scaleTimeout(5), d.isRepaired)
	}
	if !isRepaired {
		d.reportViolation(CheckLiveness, "%v has not replaced its diverged state:%s", target, d.describeNodes())
	}
	d.corrupted, d.isStopped, target.hasDiskFault = nil, true, false
	d.checkConvergence()
}
