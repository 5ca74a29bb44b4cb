package sim

import (
	"bytes"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	pathServiceAck     Path = "service/acknowledgement"
	pathServiceRound   Path = "service/round-answered"
	pathServiceRefusal Path = "service/refusal"
)

// Send implements service.Network. The messages of services use the links of their nodes, with all of their faults.
func (s *serviceProcess) Send(from, to raft.NodeID, data []byte) {
	n, c := s.node, s.node.cluster
	var message grant.Message
	if err := grant.DecodeMessage(data, &message); err != nil {
		c.reportViolation(CheckProcessFailure, "the service of %v sends an invalid message: %v", n, err)
	}
	s.observeMessage(&message)
	equivalent := raft.Message{Type: raft.MessageAppendResponse, From: from, To: to}
	if message.Kind == grant.MessageAppend {
		equivalent.Type = raft.MessageAppend
		equivalent.Entries, _ = grant.ViewEntries(message.EncodedEntries, nil)
	}
	route := &c.links[from][to]
	encoded := bytes.Clone(data)
	isLost := c.isMessageLost(route, &equivalent) || c.interceptServiceMessage != nil &&
		c.interceptServiceMessage(&equivalent, input{run: func() { c.nodes[to-1].receiveServiceMessage(from, encoded, false) }})
	if c.options.Trace != nil {
		c.writeTrace("service n%d->n%d %v lost=%t", from, to, &message, isLost)
	}
	if isLost {
		return
	}
	isCorrupted := c.now < route.corruptingUntil && c.random.drawBool(frameFlipProbability)
	if isCorrupted {
		c.flipRandomBit(encoded)
	}
	receivers := []*node{c.nodes[to-1], c.findDuplicate(to)}
	if c.now < route.unreliableUntil && c.random.drawBool(route.duplicationProbability) {
		receivers = append(receivers, receivers[0])
	}
	transmit := func() {
		for _, receiver := range receivers {
			if receiver != nil {
				c.transmitInput(route, receiver, input{message: encoded, run: func() { receiver.receiveServiceMessage(from, encoded, isCorrupted) }})
			}
		}
	}
	if c.reserveLink != nil {
		c.scheduleTask(c.reserveLink(from, to, len(encoded)), transmit)
	} else {
		transmit()
	}
}

// observeMessage records what the service vouches for as a statement of its node.
func (s *serviceProcess) observeMessage(message *grant.Message) {
	n, c := s.node, s.node.cluster
	if commitAck := &c.confirmation.commitAcks[n.id]; !n.isForeign {
		*commitAck = max(*commitAck, message.CommitAck)
	}
	n.maxSentIndex = max(n.maxSentIndex, message.Match, message.Commit)
	c.checkServiceMessage(n, message)
	s.checkSentEntries(message)
	c.checkSharedReads(nil)
	switch message.Kind {
	case grant.MessageRefusal:
		c.countPath(pathServiceRefusal)
	case grant.MessageAck:
		if c.countPath(pathServiceAck); message.Round != 0 {
			c.countPath(pathServiceRound)
		}
	}
}

// isServiceMessage reports whether message stands for one between services, which have no term.
func isServiceMessage(message *raft.Message) bool {
	return message.Term == 0 && message.Type <= raft.MessageAppendResponse
}

// receiveServiceMessage sometimes reaches a replaced service, as through a connection that it still holds.
func (n *node) receiveServiceMessage(from raft.NodeID, encoded []byte, isCorrupted bool) {
	c, s := n.cluster, n.getService()
	if len(n.services) > 1 && n.process != nil && n.process.service != nil {
		s = n.process.service
	}
	if s == nil || len(s.inputs) >= maxInboxLength {
		return
	}
	s.postInput(func() {
		if err := s.service.ReceiveMessage(from, n.id, encoded); (err != nil) != isCorrupted {
			c.reportViolation(CheckProcessFailure, "the service of %v returns error %v for a message with corrupted=%t", n, err, isCorrupted)
		}
	})
}

// IsConnected implements service.Network. Simulated links fail silently, which is the harder case.
func (*serviceProcess) IsConnected(raft.NodeID) bool { return true }
