package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (i *faultGenerator) isolateNode(target *node, duration time.Duration) bool {
	i.partitionSide([]*node{target}, duration)
	if i.random.drawBool(0.5) {
		i.scheduleTask(duration, func() { i.reportConnections(target) })
	}
	return true
}

func (i *faultGenerator) cutOneDirection(target *node, duration time.Duration) bool {
	isOutbound := i.random.drawBool(0.5)
	i.cutLinks(duration, func(from, to *node) bool { return isOutbound && from == target || !isOutbound && to == target })
	return true
}

func (i *faultGenerator) partitionNodes(target *node, duration time.Duration) bool {
	side := append(drawPermutation(i.random, i.nodes)[:i.random.IntN(len(i.nodes)/2+1)], target)
	i.partitionSide(side, duration)
	return true
}

func (i *faultGenerator) cutRandomLinks(_ *node, duration time.Duration) bool {
	probability := drawElement(i.random, 0.15, 0.3, 0.5)
	i.cutLinks(duration, func(_, _ *node) bool { return i.random.drawBool(probability) })
	return true
}

// forRandomLinks calls visit for the links from target, those to it, both, all links, or half of them.
func (i *faultGenerator) forRandomLinks(target *node, visit func(*link)) {
	choice := i.random.IntN(5)
	i.forEachLink(func(from, to *node, route *link) {
		if [...]bool{from == target, to == target, from == target || to == target, true, i.random.drawBool(0.5)}[choice] {
			visit(route)
		}
	})
}

func (i *faultGenerator) holdMessages(target *node, duration time.Duration) bool {
	i.forRandomLinks(target, func(route *link) { route.heldUntil = i.now + duration })
	return true
}

func (i *faultGenerator) degradeLinks(target *node, duration time.Duration) bool {
	degraded := unreliability{
		lossProbability:        drawElement(i.random, 0, 0.1, 0.5),
		duplicationProbability: drawElement(i.random, 0, 0.1, 0.5),
		maxDelay:               i.random.drawLogUniform(i.settings.LinkLatency, i.scaleTimeout(2)),
	}
	i.forRandomLinks(target, func(route *link) { route.unreliableUntil, route.unreliability = i.now+2*duration, degraded })
	return true
}

// dropMessageType drops one type of message, or all appends with entries, while others pass.
func (i *faultGenerator) dropMessageType(target *node, duration time.Duration) bool {
	droppedType := raft.MessageType(i.random.IntN(int(raft.MessageQueryResponse) + 1))
	isDropped := drawElement(i.random,
		func(message *raft.Message) bool { return message.Type == droppedType },
		func(message *raft.Message) bool { return message.Type == raft.MessageAppend },
		func(message *raft.Message) bool { return len(message.Entries) > 0 })
	i.forRandomLinks(target, func(route *link) { route.filteredUntil, route.isDropped = i.now+duration, isDropped })
	return true
}

// switchMajority lets the leader work with a bare majority. Then one member of it, the only one
// that the next majority shares, suffers a fault and changes sides.
func (i *faultGenerator) switchMajority(_ *node, duration time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	followers := slices.DeleteFunc(drawPermutation(i.random, i.nodes), func(n *node) bool { return n == leader })
	minoritySize := (len(i.nodes) - 1) / 2
	duration = drawElement(i.random, duration, i.scaleTimeout(1.05))
	i.partitionSide(followers[:minoritySize], duration)
	i.scheduleWrites(drawElement(i.random, 0, 3), duration)
	i.runFor(duration)
	i.partitionSide(followers[:minoritySize+1], i.scaleTimeout(1.5))
	inject := drawElement(i.random, (*faultGenerator).killProcess, (*faultGenerator).cutPower, (*faultGenerator).wipeDisk, (*faultGenerator).restoreCopy, (*faultGenerator).damageFile)
	inject(i, followers[minoritySize], i.settings.DiskLatency)
	i.scheduleWrites(2, i.scaleTimeout(1.3))
	return true
}
