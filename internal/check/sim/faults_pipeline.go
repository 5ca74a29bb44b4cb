package sim

import "time"

// pauseInsidePipeline pauses and isolates a leader that has a write in flight, until a successor has executed
// other writes. The old leader then handles the rest of that pipeline, and next the successor's messages.
func (i *faultGenerator) pauseInsidePipeline(*node, time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	k, stepTime := leader.process.openConnection(), i.settings.LinkLatency+i.settings.DiskLatency
	i.sendInputs(k, i.drawPipeline(1), 0)
	i.runFor(i.random.drawUniform(0, 2*stepTime))
	leader.pauseFor(i.scaleTimeout(1.5))
	i.partitionSide([]*node{leader}, i.scaleTimeout(1.4))
	i.runFor(i.scaleTimeout(1.2))
	if successor := i.findLeader(); successor != nil {
		i.sendInputs(successor.process.openConnection(), i.drawPipeline(2), 0)
	}
	i.runFor(i.scaleTimeout(0.15))
	i.sendInputs(k, append([]request{&read{}}, i.drawPipeline(1)...), 0)
	return true
}

// holdPipelines restarts all nodes, and sends each a pipeline whose first writes time out just before the election.
func (i *faultGenerator) holdPipelines(*node, time.Duration) bool {
	timeout := i.settings.RequestTimeout
	if timeout > i.scaleTimeout(0.5) {
		return false
	}
	for _, n := range i.nodes {
		n.endProcess(exitReboot, 0)
	}
	i.runFor(i.scaleTimeout(1) - timeout)
	for _, n := range i.nodes {
		if n.process != nil {
			k := n.process.openConnection()
			i.sendInputs(k, i.drawPipeline(1), 0)
			i.scheduleRequest(i.random.drawUniform(0, timeout), func() { i.sendInputs(k, i.drawPipeline(1), 0) })
		}
	}
	return true
}

// extendPendingPipeline keeps a leader from confirming the writes of two connections, while the followers
// reveal them. The first connection then sends a read and another write.
func (i *faultGenerator) extendPendingPipeline(*node, time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	k, span := leader.process.openConnection(), 8*(i.settings.LinkLatency+i.settings.DiskLatency)
	i.sendInputs(k, i.drawPipeline(1), 0)
	i.sendInputs(leader.process.openConnection(), i.drawPipeline(1), 0)
	i.runUntil(span, func() bool { return leader.process == nil || leader.process.replica.HasPendingEntries() })
	i.partitionSide([]*node{leader}, span)
	for _, n := range i.nodes {
		i.sendReadChain(n, 3)
	}
	i.runFor(span)
	i.sendInputs(k, append([]request{&read{}}, i.drawPipeline(1)...), 0)
	return true
}

// delayReadConfirmation delays the answers that confirm a read on n, until a write has committed without n and the
// connection has sent another read.
func (i *faultGenerator) delayReadConfirmation(n *node, _ time.Duration) bool {
	if n.process == nil {
		return false
	}
	k, span := n.process.openConnection(), 8*(i.settings.LinkLatency+i.settings.DiskLatency)
	i.cutLinks(span, func(from, to *node) bool { return to == n && from.isLeader() })
	for _, peer := range i.nodes {
		route := &i.links[peer.id][n.id]
		route.heldUntil = max(route.heldUntil, i.now+span)
	}
	i.sendInputs(k, []request{&read{acceptsAnyNode: true}}, 0)
	i.scheduleWrites(2, i.settings.LinkLatency)
	i.runFor(span)
	i.sendInputs(k, []request{&read{acceptsAnyNode: true}}, 0)
	return true
}
