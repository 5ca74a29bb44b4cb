package raft

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// HandoverPolicy is the part of leadership.Policy that the scenarios use.
type HandoverPolicy interface {
	ApplyRules(now clock.Reading)
	TransferLeadership(now clock.Reading, target NodeID) error
}

// NewHandoverPolicy is set by the external test package, because package leadership imports this one.
var NewHandoverPolicy func(*Core, Config) HandoverPolicy

// testNode is a Core with an in-memory disk and clocks.
type testNode struct {
	id     NodeID
	core   *Core
	policy HandoverPolicy
	// rawLoss is the time for which the raw clock has stood still.
	rawLoss  time.Duration
	deadline time.Duration
	lock     LockID
	// Both clocks have gained skewOffset by skewStart, and run at the rate 1+skew from then on.
	skew                  float64
	skewStart, skewOffset time.Duration

	featureVersion FeatureVersion

	state   HardState
	entries []Entry
	write   *Write

	isPaused, isDiskStalled, isApplyStalled bool
}

type link struct{ from, to NodeID }

type linkMode string

const (
	linkCut  linkMode = "cut"
	linkHeld linkMode = "hold"
)

// testNetwork delivers messages and completes writes instantly, unless a script says otherwise.
// It fails the test whenever two nodes hold a lease.
type testNetwork struct {
	t          *testing.T
	timing     Timing
	members    Membership
	nodes      []*testNode
	now        time.Duration
	links      map[link]linkMode
	queue      []Message
	held       []Message
	startCount uint64
	isTracing  bool
	output     strings.Builder
}

func (n *testNetwork) readClock(node *testNode) clock.Reading {
	now := n.now + n.computeSkewOffset(node)
	return clock.Reading{Raw: clock.Instant(now - node.rawLoss), Boot: clock.Instant(now)}
}

func (n *testNetwork) computeSkewOffset(node *testNode) time.Duration {
	return node.skewOffset + time.Duration(node.skew*float64(n.now-node.skewStart))
}

func (n *testNetwork) printLine(format string, arguments ...any) {
	fmt.Fprintf(&n.output, format+"\n", arguments...)
}

func (n *testNetwork) startNode(node *testNode) {
	n.startCount++
	node.write = nil
	node.core = New(Config{
		ID: node.id, Members: n.members, PreferredLeader: 1, Timing: n.timing, Lock: node.lock, EarlierLocks: []LockID{node.lock}, Seed: n.startCount,
		FeatureVersion: node.featureVersion,
		OnEvent: func(event Event) {
			if event.Kind != EventAppendRejected {
				n.printLine("%v n%d %s", n.now.Truncate(time.Millisecond), node.id, event.DescribeEvent())
			}
		},
	}, node.state, n.readClock(node))
	node.policy = NewHandoverPolicy(node.core, node.core.config)
}

func (n *testNetwork) loadNode(node *testNode) {
	node.core.RestoreState(n.readClock(node), node.state, SnapshotMetadata{}, slices.Clone(node.entries), 0)
}

// processNode does what a replica does after an input, and reports whether anything happened.
func (n *testNetwork) processNode(node *testNode) (isActive bool) {
	core, now := node.core, n.readClock(node)
	if write := node.write; write != nil && !node.isDiskStalled {
		if len(write.Entries) > 0 {
			node.entries = append(slices.Clone(node.entries[:write.Entries[0].Index-1]), write.Entries...)
		}
		node.state, node.write, isActive = write.State, nil, true
		core.CompleteWrite()
	}
	for !node.isApplyStalled && core.GetCommitted() != nil {
		core.MarkApplied()
	}
	node.policy.ApplyRules(now)
	deadline := core.AdvanceTimers(now)
	node.deadline = n.now + time.Duration(math.Ceil(float64(min(deadline.Sub(now.Raw), time.Hour))/max(1, 1+node.skew)))
	for _, message := range core.TakeMessages() {
		n.queue = append(n.queue, *transcodeMessage(n.t, &message))
	}
	if write, found := core.TakeWrite(now); found {
		write.Entries = slices.Clone(write.Entries)
		node.write, isActive = &write, true
	}
	return isActive || deadline <= now.Raw || !node.isApplyStalled && core.GetCommitted() != nil
}

func (n *testNetwork) deliverMessage(message *Message) {
	node := n.nodes[message.To-1]
	if node.core == nil || node.isPaused {
		return
	}
	if n.isTracing {
		n.printLine("%v %v", n.now.Truncate(time.Millisecond), message)
	}
	node.core.HandleMessage(n.readClock(node), message)
}

// runUntilIdle runs all nodes without advancing time.
func (n *testNetwork) runUntilIdle() {
	for isActive := true; isActive; {
		isActive = false
		for _, node := range n.nodes {
			if node.core != nil && !node.isPaused && n.processNode(node) {
				isActive = true
			}
		}
		n.checkLeases()
		queue := n.queue
		n.queue, isActive = nil, isActive || len(queue) > 0
		for _, message := range queue {
			switch n.links[link{message.From, message.To}] {
			case linkCut:
			case linkHeld:
				n.held = append(n.held, message)
			default:
				n.deliverMessage(&message)
			}
		}
	}
}

func (n *testNetwork) advanceTime(duration time.Duration) {
	for end := n.now + duration; n.now < end; {
		next := end
		for _, node := range n.nodes {
			if node.core != nil && !node.isPaused {
				next = min(next, node.deadline)
			}
		}
		n.now = next
		n.runUntilIdle()
	}
}

func (n *testNetwork) checkLeases() {
	var holders []NodeID
	for _, node := range n.nodes {
		if node.core != nil && node.core.GetLeaseRemaining(n.readClock(node)) > 0 {
			holders = append(holders, node.id)
		}
	}
	if len(holders) > 1 {
		n.t.Fatalf("nodes %v all hold a lease at %v\n%s", holders, n.now, &n.output)
	}
}

func (n *testNetwork) printStatus(node *testNode) {
	core, now := node.core, n.readClock(node)
	status := core.GetStatus()
	text := fmt.Sprintf("n%d %s term=%d last=%d commit=%d", node.id, status.Role, status.Term, status.LastIndex, status.CommitIndex)
	if core.IsLeader() {
		text += fmt.Sprintf(" lease=%v", core.GetLeaseRemaining(now).Truncate(time.Millisecond))
	} else if now.Raw < core.promise.until {
		text += fmt.Sprintf(" promise=n%d/%v", core.promise.leader, core.promise.until.Sub(now.Raw).Truncate(time.Millisecond))
	}
	if status.IsRecovering {
		text += " recovering"
	}
	if core.IsCutOff() {
		text += " cut-off"
	}
	n.printLine("%s", text)
}
