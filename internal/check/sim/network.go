package sim

import (
	"bytes"
	"container/heap"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// network carries the encoded messages of a cluster.
type network struct {
	// links is indexed by the IDs of the sender and the receiver.
	links       [maxNodeCount + 1][maxNodeCount + 1]link
	buffer      []byte
	fingerprint uint64
	// interceptMessage, if not nil, sees each message first, and returns true to take it over.
	interceptMessage func(message *raft.Message, encoded []byte) bool
	// interceptServiceMessage, if not nil, receives a message between services, and the Raft message that is equivalent to it.
	interceptServiceMessage func(equivalent *raft.Message, delivered input) (isTaken bool)
	// reserveLink is nil before limitLinks, and then returns the delay of a message.
	reserveLink func(from, to raft.NodeID, size int) time.Duration
	// damageEntries, if not nil, may change the entries of a message, and so the sender's log, before they are encoded.
	damageEntries func(sender *node, entries []raft.Entry) (isDamaged bool)
}

// link is one direction between two nodes. Each fault lasts until a true time.
type link struct {
	// lastArrival keeps messages in order, unless the link is unreliable.
	lastArrival time.Duration
	cutUntil    time.Duration
	// heldUntil is the earliest arrival, as on a TCP connection that loses packets.
	heldUntil time.Duration
	// Until delayedUntil, each message takes delay longer.
	delay, delayedUntil time.Duration
	// Each byte occupies the link for byteDuration, and those sent so far do until busyUntil. A message that
	// would wait for more than maxQueueDelay is dropped, like one beyond the send queue of a connection.
	byteDuration, busyUntil, maxQueueDelay time.Duration
	// corruptingUntil ends the bit flips in frames.
	corruptingUntil time.Duration

	filteredUntil time.Duration
	isDropped     func(*raft.Message) bool

	unreliableUntil time.Duration
	unreliability
}

// unreliability describes a link that loses, duplicates and reorders messages.
type unreliability struct {
	lossProbability, duplicationProbability float64
	maxDelay                                time.Duration
}

// Send implements replica.Network.
func (n *node) Send(message *raft.Message) {
	c := n.cluster
	isDamaged := c.damageEntries != nil && c.damageEntries(n, message.Entries)
	c.buffer = raft.AppendMessage(c.buffer[:0], message)
	c.fingerprint = (c.fingerprint+uint64(c.now))*0x9e3779b97f4a7c15 ^ xxhash.Sum64(c.buffer)
	c.checkCommitReport(n, message)
	c.checkServiceClaims(n, message)
	c.checkSharedReads(n.process)
	n.maxSentTerm = max(n.maxSentTerm, message.Term)
	n.maxSentIndex = max(n.maxSentIndex, findMaxIndex(message))
	if message.Type == raft.MessageSnapshot && message.Snapshot.Sequence > 1 {
		c.countPath(pathSnapshotOfSeveralChunks)
	}
	route := &c.links[n.id][message.To]
	// A receiver drops a message that it cannot decode.
	if c.isMessageLost(route, message) || isDamaged && !isDecodable(c.buffer) {
		if c.options.Trace != nil {
			c.writeTrace("lost %v", message)
		}
		return
	}
	encoded := bytes.Clone(c.buffer)
	if c.now < route.corruptingUntil && c.random.drawBool(frameFlipProbability) {
		c.writeTrace("bit flip in %v", message)
		if encoded = c.corruptFrame(encoded); encoded == nil {
			return
		}
	}
	if c.interceptMessage != nil && c.interceptMessage(message, encoded) {
		return
	}
	c.transmitMessage(route, c.nodes[message.To-1], encoded)
	if duplicate := c.findDuplicate(message.To); duplicate != nil {
		c.transmitMessage(route, duplicate, encoded)
	}
	if c.now < route.unreliableUntil && c.random.drawBool(route.duplicationProbability) {
		c.transmitMessage(route, c.nodes[message.To-1], encoded)
	}
}

// findMaxIndex returns the highest index that message shows to exist in a log.
func findMaxIndex(message *raft.Message) raft.Index {
	index := message.GetPosition().Index + raft.Index(len(message.Entries))
	switch message.Type {
	case raft.MessageAppend:
		return max(index, message.Append.Match)
	case raft.MessageAppendResponse:
		return max(index, message.AppendResponse.Match)
	}
	return index
}

func isDecodable(encoded []byte) bool {
	_, err := new(raft.MessageDecoder).DecodeMessage(encoded)
	return err == nil
}

func (c *cluster) isMessageLost(route *link, message *raft.Message) bool {
	return c.now < route.cutUntil || c.now < route.filteredUntil && route.isDropped(message) ||
		c.now < route.unreliableUntil && c.random.drawBool(route.lossProbability)
}

func (c *cluster) transmitMessage(route *link, receiver *node, encoded []byte) {
	c.transmitInput(route, receiver, input{message: encoded})
}

// transmitInput delivers to whichever process runs at the arrival, even after a restart.
func (c *cluster) transmitInput(route *link, receiver *node, delivered input) {
	if route.busyUntil > c.now+route.maxQueueDelay {
		return
	}
	route.busyUntil = max(c.now, route.busyUntil) + time.Duration(len(delivered.message))*route.byteDuration
	arrival := max(route.busyUntil, route.heldUntil) + c.drawLatency(c.settings.LinkLatency)
	if c.now < route.delayedUntil {
		arrival += route.delay
	}
	if c.now < route.unreliableUntil {
		arrival += c.random.drawUniform(0, route.maxDelay)
	} else {
		arrival = max(arrival, route.lastArrival)
		route.lastArrival = arrival
	}
	c.pushEvent(&event{input: delivered, receiver: receiver, time: arrival})
}

// forEachLink calls visit for both directions between all nodes.
func (c *cluster) forEachLink(visit func(from, to *node, route *link)) {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if from != to {
				visit(from, to, &c.links[from.id][to.id])
			}
		}
	}
}

// cutLinks cuts the links that isCut selects. A cut in progress is never shortened.
func (c *cluster) cutLinks(duration time.Duration, isCut func(from, to *node) bool) {
	c.forEachLink(func(from, to *node, route *link) {
		if isCut(from, to) {
			route.cutUntil = max(route.cutUntil, c.now+duration)
		}
	})
}

// partitionSide cuts the links between side and the other nodes.
func (c *cluster) partitionSide(side []*node, duration time.Duration) {
	c.cutLinks(duration, func(from, to *node) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

// healLinks ends every link fault. The delayed messages all arrive now.
func (c *cluster) healLinks() {
	c.forEachLink(func(_, _ *node, route *link) { *route = link{} })
	for _, pending := range c.events {
		if pending.receiver != nil {
			pending.time = c.now
		}
	}
	heap.Init(&c.events)
}

// reportConnections tells n and its peers about their new connections.
func (c *cluster) reportConnections(n *node) {
	c.forEachLink(func(from, to *node, route *link) {
		if (from == n || to == n) && to.process != nil && c.now >= route.cutUntil {
			from.postTask(func() { from.process.replica.ReportConnected(to.id) })
		}
	})
}

// reportDisconnections tells the peers of n that its kernel has reset their connections.
func (c *cluster) reportDisconnections(n *node) {
	c.forEachLink(func(from, to *node, route *link) {
		if from == n && c.now >= route.cutUntil {
			to.postTask(func() { to.process.replica.ReportDisconnected(n.id) })
		}
	})
}
