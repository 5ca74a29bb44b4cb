package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// interruptConfirmation disturbs the network at a random step between the commit of a write and its
// application by the followers, and reads from every node. It may then restart nodes and change the partition.
func (i *faultGenerator) interruptConfirmation(_ *node, duration time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	stepTime := 4 * (i.settings.LinkLatency + i.settings.DiskLatency)
	i.scheduleWrites(3, stepTime)
	i.runUntil(i.scaleTimeout(0.1), func() bool {
		return leader.process == nil || leader.process.replica.HasPendingEntries() && i.random.drawBool(0.5)
	})
	for range 1 + i.random.IntN(3) {
		i.runFor(drawElement(i.random, 0, i.random.drawUniform(0, 3*i.settings.LinkLatency)))
		nodes, span := drawPermutation(i.random, i.nodes), drawElement(i.random, stepTime, stepTime, duration)
		i.partitionSide(drawElement(i.random, []*node{leader}, nodes[:len(nodes)/2]), span)
		for _, n := range nodes {
			i.sendReadChain(n, 3)
		}
		i.runFor(min(span, 4*stepTime))
		if i.random.drawBool(0.3) {
			nodes[len(nodes)-1].endProcess(exitPowerLoss, 0)
		}
	}
	return true
}

// computeCommitTime returns a time that usually suffices to commit and confirm an entry, or to restart a node.
func (c *cluster) computeCommitTime() time.Duration {
	return scaleDuration(6*(c.settings.LinkLatency+c.settings.DiskLatency), 1+c.settings.Jitter)
}

// splitFollowers returns the other voters of leader in random order, and the learners and removed nodes.
func (c *cluster) splitFollowers(leader *node) (voters, others []*node) {
	members, _ := leader.process.replica.GetMembership()
	for _, n := range drawPermutation(c.random, c.nodes) {
		switch {
		case n == leader:
		case members.IsVoter(n.id):
			voters = append(voters, n)
		default:
			others = append(others, n)
		}
	}
	return voters, others
}

// writeAndWait runs until leader has answered a new write to a key of the model.
func (i *faultGenerator) writeAndWait(leader *node) {
	isAnswered := false
	request := i.registerWrite(newSetCommand("y", fmt.Appendf(nil, "majority-%d", len(i.writes))))
	i.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(outcome, error) { isAnswered = true }})
	i.runUntil(i.scaleTimeout(0.15), func() bool { return isAnswered })
}

// reconnectSide ends the cuts within side, and cuts it off from the other nodes.
func (i *faultGenerator) reconnectSide(side []*node) {
	i.forEachLink(func(from, to *node, route *link) {
		if slices.Contains(side, from) && slices.Contains(side, to) {
			route.cutUntil = 0
		}
	})
	i.partitionSide(side, i.scaleTimeout(0.3))
}

// readFromMinority reads from the largest minority, and the nodes that are no voters, after they have missed a write.
// One more voter seems to complete their majority: it has forgotten the commit, or its answer to an earlier query is late.
func (i *faultGenerator) readFromMinority(*node, time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	voters, side := i.splitFollowers(leader)
	side = append(side, voters[:len(voters)/2]...)
	reader, extraVoter, span := voters[0], voters[len(voters)/2], i.computeCommitTime()
	readTime := i.now + span + i.scaleTimeout(0.15)
	i.links[extraVoter.id][reader.id].heldUntil = readTime
	i.sendReadChain(reader, 1)
	i.runFor(span)
	i.partitionSide(side, i.scaleTimeout(0.3))
	i.writeAndWait(leader)
	if i.random.drawBool(0.6) {
		i.reconnectSide(append(side, extraVoter))
		drawElement(i.random, (*faultGenerator).cutPower, (*faultGenerator).wipeDisk, (*faultGenerator).rollBackWithRecovery)(i, extraVoter, 0)
	}
	i.runFor(readTime - i.now)
	for _, n := range side {
		i.sendReadChain(n, 2)
	}
	i.runFor(span)
	return true
}

// readFromRemovedNodes removes two voters while a third is cut off. The three are a majority of its outdated membership.
func (i *faultGenerator) readFromRemovedNodes(*node, time.Duration) bool {
	leader := i.findLeader()
	if leader == nil || !i.settings.ChangesMembership {
		return false
	}
	voters, _ := i.splitFollowers(leader)
	if len(voters) <= minVoterCount {
		return false
	}
	i.partitionSide(voters[:1], i.scaleTimeout(0.5))
	for _, removed := range voters[1:3] {
		leader.postTask(func() {
			current, _ := leader.process.replica.GetMembership()
			next := slices.DeleteFunc(slices.Clone(current), func(member raft.Member) bool { return member.ID == removed.id })
			if !i.isStopped && countVoters(next) >= minVoterCount {
				i.requestMembership(leader, next, pathMemberRemoved)
			}
		})
		// The second removal is sometimes requested between the commit and the confirmation of the first.
		isEarly := i.random.drawBool(0.3)
		i.runUntil(i.scaleTimeout(0.15), func() bool { return isEarly && leader.process != nil && leader.process.replica.HasPendingEntries() })
	}
	i.writeAndWait(leader)
	i.reconnectSide(voters[:3])
	i.sendReadChain(voters[0], 2)
	i.runFor(i.computeCommitTime())
	return true
}

// relayToEarlierTerm lets a new leader fail before a confirmation, which then needs voters that have missed its election.
func (i *faultGenerator) relayToEarlierTerm(*node, time.Duration) bool {
	previous := i.findLeader()
	if previous == nil {
		return false
	}
	voters, _ := i.splitFollowers(previous)
	lagging, successor := slices.Clone(voters[:len(voters)/2]), voters[len(voters)/2]
	i.partitionSide(lagging, i.scaleTimeout(0.3))
	// A refused transfer changes nothing.
	previous.postTask(func() { _ = previous.process.replica.TransferLeadership(successor.id) })
	if !i.runUntil(i.scaleTimeout(0.3), func() bool {
		return successor.isLeader() && previous.process != nil && previous.process.replica.HasPendingEntries()
	}) {
		return false
	}
	i.reconnectSide(append(lagging, previous))
	i.sendReadChain(previous, 3)
	i.runFor(i.computeCommitTime())
	return true
}
