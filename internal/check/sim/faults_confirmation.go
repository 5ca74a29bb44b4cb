package sim

import "time"

// interruptConfirmation disturbs the network at a random step between the commit of a write and its
// application by the followers, and reads from every node. It may then restart nodes and change the partition.
func (i *injector) interruptConfirmation(_ *node, duration time.Duration) bool {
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
