package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// clusterCommands are the script commands that do not begin with a list of nodes.
var clusterCommands = map[string]func(*script, arguments){
	"create":      (*script).prepareData,
	"advance":     (*script).advanceTime,
	"compact":     func(s *script, _ arguments) { s.compactLeaderLog() },
	"omit-offers": func(s *script, _ arguments) { s.state.omitsOffers = true },
	"wait-lease":  (*script).waitForLease,
	"lease":       (*script).printLeaseholder,
	"campaigns":   (*script).printCampaignCount,
	"gap":         (*script).printLongestGap,
	"writes":      (*script).printWriteOutcomes,
	"reached": func(s *script, a arguments) {
		s.printLine("%s: %t", a.positional[0], s.paths[Path(a.positional[0])] > 0)
	},
	"converge": func(s *script, _ arguments) {
		s.state.rules = nil
		s.checkConvergence()
		s.printLine("all members hold the committed state")
	},

	"drop":         func(s *script, a arguments) { s.addRule(a, messageRule{isDropped: true}) },
	"hold":         func(s *script, a arguments) { s.addRule(a, messageRule{isDropped: true, isHeld: true}) },
	"copy":         func(s *script, a arguments) { s.addRule(a, messageRule{isHeld: true}) },
	"omit-entries": func(s *script, a arguments) { s.addRule(a, messageRule{omitsEntries: true}) },
	"partition":    (*script).partitionNodes,
	"heal":         func(s *script, _ arguments) { s.state.rules = nil },
	"deliver":      (*script).deliverHeldMessages,
}

// prepareData leaves n1 as the leader of term 1, with x=1 and limit=100 applied on all nodes.
func (s *script) prepareData(arguments) {
	s.initializeShard()
	s.runFor(time.Second)
	for _, command := range []kv.Command{newSetCommand("x", []byte("1")), newSetCommand("limit", []byte("100"))} {
		s.sendWrite(&writeAttempt{write: s.registerWrite(command), node: s.nodes[0]})
	}
	s.runFor(time.Second)
	s.state.origin, s.state.lastServingTime = s.now, s.now
}

// runAndMeasure is runUntil, and also measures the gaps in which no running node holds a lease.
func (s *script) runAndMeasure(timeout time.Duration, isDone func() bool) bool {
	wasServing := s.findLeaseholder() != nil
	measure := func() bool {
		isServing := s.findLeaseholder() != nil
		if !isServing || !wasServing {
			s.state.longestGap = max(s.state.longestGap, s.now-s.state.lastServingTime)
		}
		if wasServing = isServing; isServing {
			s.state.lastServingTime = s.now
		}
		return isDone()
	}
	defer measure()
	return s.runUntil(timeout, measure)
}

func (s *script) findLeaseholder() *node {
	if index := slices.IndexFunc(s.nodes, (*node).isServing); index >= 0 {
		return s.nodes[index]
	}
	return nil
}

func (s *script) advanceTime(a arguments) {
	var duration time.Duration
	if text, found := a.options["to"]; found {
		if duration = s.state.origin + s.parseDuration(text) - s.now; duration < 0 {
			s.t.Fatalf("advance to=%s is %v in the past", text, -duration)
		}
	} else {
		duration = s.parseDuration(a.positional[0])
	}
	if text, found := a.options["write-interval"]; found {
		for delay := time.Duration(0); delay < duration; delay += s.parseDuration(text) {
			s.scheduleTask(delay, s.sendIncrement)
		}
	}
	s.runAndMeasure(duration, func() bool { return false })
}

func (s *script) sendIncrement() {
	s.state.sentWriteCount++
	if leader := s.findLeader(); leader != nil {
		request := s.registerWrite(kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("counter")}, Amount: int64(len(s.writes))})
		s.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(_ outcome, err error) {
			if err == nil {
				s.state.acknowledgementCount++
			}
		}})
	}
}

// printWriteOutcomes covers the writes of "advance write-interval=" since the last call.
func (s *script) printWriteOutcomes(arguments) {
	s.printLine("%d of %d writes acknowledged", s.state.acknowledgementCount, s.state.sentWriteCount)
	s.state.acknowledgementCount, s.state.sentWriteCount = 0, 0
}

func (s *script) printLongestGap(a arguments) {
	switch gap := s.state.longestGap; {
	case gap == 0:
		s.printLine("no gap in lease reads")
	case gap <= s.parseDuration(a.options["limit"]):
		s.printLine("longest gap in lease reads: within %s", a.options["limit"])
	default:
		s.printLine("longest gap in lease reads: %v", gap)
	}
	s.state.longestGap = 0
}

func (s *script) printCampaignCount(arguments) {
	s.printLine("%v holds the lease after %d campaigns", s.findLeaseholder(), s.paths[getEventPath(raft.EventCampaignStarted)])
}

func (s *script) printLeaseholder(arguments) {
	if holder := s.findLeaseholder(); holder != nil {
		s.printLine("%v holds the lease of term %d", holder, holder.process.wonTerm)
	} else {
		s.printLine("no node holds a lease")
	}
}

// waitForLease waits until a node can serve in a term that had no leader yet.
func (s *script) waitForLease(a arguments) {
	previousTerm := s.newestTerm
	isServing := s.runAndMeasure(s.parseDuration(a.options["within"]), func() bool {
		leader := s.findLeader()
		return leader != nil && leader.process.wonTerm > previousTerm && leader.process.replica.GetStatus().LeaseRemaining > 0
	})
	if isServing {
		s.printLine("a new leader serves within %s", a.options["within"])
	} else {
		s.printLine("no new leader serves within %s", a.options["within"])
	}
}

// messageRule selects messages by sender, receiver and type. The oldest matching rule applies.
type messageRule struct {
	from, to []*node
	// typeName is empty for every message, or "Entries" for an append that is not a heartbeat.
	typeName          string
	isDropped, isHeld bool
	// omitsEntries delivers a message without its entries.
	omitsEntries bool
}

func (s *script) addRule(a arguments, rule messageRule) {
	rule.from, rule.to, rule.typeName = s.parseNodes(a.options["from"]), s.parseNodes(a.options["to"]), a.options["type"]
	s.state.rules = append(s.state.rules, rule)
}

// partitionNodes drops the messages between the given nodes and the others.
func (s *script) partitionNodes(a arguments) {
	side := s.parseNodes(a.positional[0])
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(side, n) })
	s.state.rules = append(s.state.rules, messageRule{from: side, to: others, isDropped: true}, messageRule{from: others, to: side, isDropped: true})
}

func (r messageRule) matchesMessage(message *raft.Message, sender, receiver *node) bool {
	hasType := r.typeName == "" || r.typeName == message.Type.String() || r.typeName == "Entries" && len(message.Entries) > 0
	return hasType && slices.Contains(r.from, sender) && slices.Contains(r.to, receiver)
}

// applyServiceRules drops a message whose entries a rule omits.
func (s *script) applyServiceRules(equivalent *raft.Message, delivered input) (isTaken bool) {
	sender, receiver := s.nodes[equivalent.From-1], s.nodes[equivalent.To-1]
	for _, rule := range s.state.rules {
		if rule.matchesMessage(equivalent, sender, receiver) {
			if rule.isHeld {
				s.state.heldMessages = append(s.state.heldMessages, &event{input: delivered, receiver: receiver})
			}
			return rule.isDropped || rule.omitsEntries
		}
	}
	return false
}

func (s *script) applyRules(message *raft.Message, encoded []byte) (isTaken bool) {
	if message.Type == raft.MessageAppend {
		s.state.heartbeatCounts[message.From]++
	}
	sender, receiver := s.nodes[message.From-1], s.nodes[message.To-1]
	for _, rule := range s.state.rules {
		if !rule.matchesMessage(message, sender, receiver) {
			continue
		}
		if rule.omitsEntries {
			stripped := *message
			stripped.Entries = nil
			receiver.receiveMessage(stripped)
			return true
		}
		if rule.isHeld {
			s.state.heldMessages = append(s.state.heldMessages, &event{input: input{message: encoded}, receiver: receiver})
		}
		return rule.isDropped
	}
	if message.Type != raft.MessageAppendResponse || !s.state.omitsOffers {
		return false
	}
	stripped, response := *message, *message.AppendResponse
	stripped.AppendResponse, response.SnapshotIndex = &response, 0
	s.transmitMessage(&s.links[message.From][message.To], receiver, raft.AppendMessage(nil, &stripped))
	return true
}

// deliverHeldMessages delivers every held message now, whatever the rules say.
func (s *script) deliverHeldMessages(a arguments) {
	messages := s.state.heldMessages
	if s.state.heldMessages = nil; len(messages) == 0 {
		panic(fmt.Sprintf("deliver at %v finds no held message", s.now))
	}
	if a.hasFlag("reversed") {
		slices.Reverse(messages)
	}
	if a.hasFlag("twice") {
		messages = slices.Repeat(messages, 2)
	}
	for _, held := range messages {
		held.receiver.postInput(held.input)
		s.runFor(0)
	}
}
