package sim

import (
	"container/heap"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

const (
	// maxNodeCount bounds the founding members and the nodes that join later.
	maxNodeCount = 8
	// maxStepCount is far above the steps of any run without a busy loop.
	maxStepCount = 3_000_000
)

// cluster is one shard and everything around it.
type cluster struct {
	seed     uint64
	settings settings
	options  Options
	random   generator

	// now is the true time. No node can read it.
	now        time.Duration
	events     eventQueue
	eventCount uint64
	stepCount  int

	// nodes[i] has the ID i+1.
	nodes []*node
	// duplicates holds the machines that still run although another has replaced them in nodes.
	duplicates []*node
	network
	checker
	paths map[Path]int
	// sharedTables holds the last offers of processes whose machines have not rebooted since.
	sharedTables []*sharedTable
	// onEvent, if not nil, observes the events of all nodes.
	onEvent func(*node, raft.Event)
}

func newCluster(seed uint64, settings settings, options Options) *cluster {
	c := &cluster{seed: seed, settings: settings, options: options, random: newGenerator(seed, 1), checker: newChecker(), paths: map[Path]int{}}
	var members raft.Membership
	for index := range settings.NodeCount {
		members = append(members, raft.Member{ID: raft.NodeID(index + 1)})
	}
	for range members {
		// A founding member counts as recovering until it is activated.
		c.addNode(members).isDamaged = true
	}
	return c
}

func (c *cluster) closeNodes() {
	for _, n := range c.listMachines() {
		if n.process != nil {
			n.process.closeReplica()
		}
	}
}

// scaleTimeout returns factor times the election timeout.
func (c *cluster) scaleTimeout(factor float64) time.Duration {
	return scaleDuration(c.settings.Timing.ElectionTimeout, factor)
}

func (c *cluster) drawLatency(minimum time.Duration) time.Duration {
	return scaleDuration(minimum, 1+c.settings.Jitter*c.random.Float64())
}

// runStep runs the next event or event loop iteration, unless that is after deadline. Events
// come first, so that a node handles simultaneous inputs as one batch.
func (c *cluster) runStep(deadline time.Duration) (hasRun bool) {
	var nextNode *node
	nextTime := never
	if len(c.events) > 0 {
		nextTime = c.events[0].time
	}
	for _, n := range c.listMachines() {
		if runTime := max(c.now, n.getRunTime()); runTime < nextTime {
			nextNode, nextTime = n, runTime
		}
	}
	if nextTime > deadline {
		return false
	}
	c.now = nextTime
	if c.stepCount++; c.stepCount > maxStepCount {
		c.reportViolation(CheckProcessFailure, "the run exceeds %d steps", maxStepCount)
	}
	if nextNode != nil {
		nextNode.runIteration()
	} else if next := heap.Pop(&c.events).(*event); next.run == nil {
		next.receiver.postInput(next.input)
	} else {
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

// runUntil runs until isDone, which it calls after every step, or for timeout.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := c.now + timeout
	for !isDone() {
		if !c.runStep(deadline) {
			c.now = deadline
			return false
		}
	}
	return true
}

// pollUntil is runUntil for a condition that is too expensive to evaluate after every step.
func (c *cluster) pollUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := c.now + timeout; !isDone(); c.runFor(c.scaleTimeout(0.02)) {
		if c.now >= deadline {
			return false
		}
	}
	return true
}

// initializeShard performs the steps of leasekv init.
func (c *cluster) initializeShard() {
	if !c.runUntil(c.scaleTimeout(1), func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.isLoaded() }) }) {
		c.reportViolation(CheckLiveness, "the empty nodes have not loaded")
	}
	var ids []storage.DirectoryID
	for _, n := range c.nodes {
		ids = append(ids, n.process.store.GetDirectoryID())
	}
	c.assignOrigin()
	c.runOnAllNodes("prepare", func(p *process, done func(error)) { p.replica.PrepareInit(ids, done) })
	c.runOnAllNodes("activate", func(p *process, done func(error)) { p.replica.ActivateNode(done) })
}

func (c *cluster) runOnAllNodes(name string, call func(p *process, done func(error))) {
	pendingCount := len(c.nodes)
	for _, n := range c.nodes {
		done := func(err error) {
			if pendingCount--; err != nil {
				c.reportViolation(CheckProcessFailure, "%s on %v: %v", name, n, err)
			}
		}
		c.scheduleTask(c.drawLatency(c.settings.LinkLatency), func() { n.postTask(func() { call(n.process, done) }) })
	}
	if !c.runUntil(c.scaleTimeout(1), func() bool { return pendingCount == 0 }) {
		c.reportViolation(CheckLiveness, "%s has not completed on %d nodes", name, pendingCount)
	}
}

// findLeader returns the running node that leads the highest term, or nil.
func (c *cluster) findLeader() *node {
	var leader *node
	for _, n := range c.nodes {
		if n.isLeader() && (leader == nil || n.process.wonTerm > leader.process.wonTerm) {
			leader = n
		}
	}
	return leader
}

func (c *cluster) writeTrace(format string, arguments ...any) {
	if c.options.Trace != nil {
		fmt.Fprintf(c.options.Trace, "%11.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// describeNodes returns the state of every node, for the detail of a violation.
func (c *cluster) describeNodes() string {
	var text string
	for _, n := range c.nodes {
		if n.process == nil {
			text += fmt.Sprintf("\n  %v down", n)
			continue
		}
		status := n.process.replica.GetStatus()
		text += fmt.Sprintf("\n  %v %s term=%d leader=%d last=%d applied=%d recovering=%t",
			n, status.Role, status.Term, status.Leader, status.LastIndex, status.AppliedIndex, status.IsRecovering)
	}
	return text
}
