package raft

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// TestScenarios runs the scripts in testdata. Each line of a "run" block is a command; the
// expected output lists the events and what the commands print. After a change of behaviour,
// regenerate it with -rewrite and review the difference.
//
//	create COUNT [MAX_CLOCK_PAUSE]  start COUNT voters; node 1 wins term 1 at time 0
//	upgrade                         raise the feature version, which takes 1s
//	advance DURATION                let time pass
//	cut|hold|heal FROM TO           set one direction of links; nodes are lists such as 1,2
//	split NODES NODES               cut both directions
//	deliver [reverse]               deliver the held messages
//	inject-vote FROM TO TERM        deliver a vote request with an up-to-date log
//	propose|transfer|request-round|change-membership NODE [ARGUMENTS]
//	trace on|off                    print each delivered message
//
// The commands in nodeCommands take a list of nodes.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		network := &testNetwork{t: t}
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			network.output.Reset()
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				network.runCommand(fields[0], fields[1:])
				network.runUntilIdle()
			}
			return network.output.String()
		})
	})
}

var nodeCommands = map[string]func(*testNetwork, *testNode){
	"status":      (*testNetwork).printStatus,
	"kill":        func(_ *testNetwork, node *testNode) { node.core = nil },
	"start":       (*testNetwork).startNode,
	"load":        (*testNetwork).loadNode,
	"restart":     func(n *testNetwork, node *testNode) { n.startNode(node); n.loadNode(node) },
	"change-boot": func(_ *testNetwork, node *testNode) { node.lock[1]++ },
	"wipe":        func(_ *testNetwork, node *testNode) { node.state, node.entries = HardState{IsRecovering: true}, nil },
	"drop-entry":  func(_ *testNetwork, node *testNode) { node.entries = node.entries[:len(node.entries)-1] },
	"raise-term":  func(_ *testNetwork, node *testNode) { node.state.Term, node.state.Vote = node.state.Term+8, None },
	"pause":       func(_ *testNetwork, node *testNode) { node.isPaused = true },
	"stall-disk":  func(_ *testNetwork, node *testNode) { node.isDiskStalled = true },
	"stall-apply": func(_ *testNetwork, node *testNode) { node.isApplyStalled = true },
	"resume": func(_ *testNetwork, node *testNode) {
		node.isPaused, node.isDiskStalled, node.isApplyStalled = false, false, false
	},
	"show-confirm": func(n *testNetwork, node *testNode) { n.printLine("confirmed round %d", node.core.GetConfirmedRound()) },
}

func (n *testNetwork) runCommand(name string, arguments []string) {
	if command, found := nodeCommands[name]; found {
		for _, node := range n.parseNodes(arguments[0]) {
			command(n, node)
		}
		return
	}
	switch name {
	case "create":
		n.createCluster(arguments)
	case "upgrade":
		for _, node := range n.parseNodes("all") {
			node.featureVersion, node.core.config.FeatureVersion = NewestFeatureVersion, NewestFeatureVersion
		}
		n.advanceTime(time.Second)
		n.output.Reset()
	case "advance":
		n.advanceTime(n.parseDuration(arguments[0]))
	case "suspend":
		node, duration := n.parseNodes(arguments[0])[0], n.parseDuration(arguments[1])
		node.isPaused, node.rawLoss = true, node.rawLoss+duration
		n.advanceTime(duration)
	case "cut", "hold", "heal":
		n.setLinks(arguments[0], arguments[1], linkMode(name))
	case "split":
		n.setLinks(arguments[0], arguments[1], linkCut)
		n.setLinks(arguments[1], arguments[0], linkCut)
	case "deliver":
		if len(arguments) > 0 {
			slices.Reverse(n.held)
		}
		for _, message := range n.held {
			n.deliverMessage(&message)
		}
		n.held = nil
	case "inject-vote":
		n.deliverMessage(&Message{
			Type: MessageVote, From: NodeID(n.parseInteger(arguments[0])), To: NodeID(n.parseInteger(arguments[1])), Term: Term(n.parseInteger(arguments[2])),
			Vote: &VoteRequest{Last: Position{Index: 100, Term: 1}},
		})
	case "trace":
		n.isTracing = arguments[0] == "on"
	default:
		n.runLeaderCommand(name, n.parseNodes(arguments[0])[0], arguments[1:])
	}
}

func (n *testNetwork) runLeaderCommand(name string, node *testNode, arguments []string) {
	var err error
	switch now := n.readClock(node); name {
	case "propose":
		size := 1
		if len(arguments) > 0 {
			size = n.parseInteger(arguments[0])
		}
		_, err = node.core.ProposeEntry(now, make([]byte, size))
	case "transfer":
		err = node.policy.TransferLeadership(now, NodeID(n.parseInteger(arguments[0])))
	case "request-round":
		var round Round
		round, err = node.core.RequestRound()
		n.printLine("requested round %d", round)
	case "change-membership":
		var next Membership
		for listIndex, list := range arguments {
			for _, member := range n.parseNodes(list) {
				next = append(next, Member{ID: member.id, IsLearner: listIndex > 0})
			}
		}
		err = node.core.ChangeMembership(now, next)
	default:
		n.t.Fatalf("unknown command %q", name)
	}
	if err != nil {
		n.printLine("error: %v", err)
	}
}

func (n *testNetwork) createCluster(arguments []string) {
	const spareCount = 2
	voterCount := n.parseInteger(arguments[0])
	n.timing, n.links = NewDefaultTiming(), map[link]linkMode{}
	if len(arguments) > 1 {
		n.timing.MaxClockPause = n.parseDuration(arguments[1])
	}
	n.now, n.nodes, n.members, n.held = 0, nil, nil, nil
	for id := range NodeID(voterCount + spareCount) {
		n.nodes = append(n.nodes, &testNode{id: id + 1, lock: LockID{1}, state: HardState{IsRecovering: true}})
	}
	for _, node := range n.nodes[:voterCount] {
		n.members = append(n.members, Member{ID: node.id})
	}
	for _, node := range n.nodes[:voterCount] {
		n.startNode(node)
		n.loadNode(node)
		node.core.ActivateNode()
	}
	n.runUntilIdle()
	n.output.Reset()
}

func (n *testNetwork) setLinks(sources, destinations string, mode linkMode) {
	for _, from := range n.parseNodes(sources) {
		for _, to := range n.parseNodes(destinations) {
			n.links[link{from.id, to.id}] = mode
		}
	}
}

func (n *testNetwork) parseNodes(list string) []*testNode {
	if list == "all" {
		return n.nodes[:len(n.members)]
	}
	var nodes []*testNode
	for field := range strings.SplitSeq(list, ",") {
		nodes = append(nodes, n.nodes[n.parseInteger(field)-1])
	}
	return nodes
}

func (n *testNetwork) parseInteger(text string) int {
	value, err := strconv.Atoi(text)
	require.NoError(n.t, err)
	return value
}

func (n *testNetwork) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(n.t, err)
	return duration
}
