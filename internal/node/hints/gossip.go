package hints

import (
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// sendInterval is the least time between two rounds of sends. The first change is sent at once,
	// and the changes that follow share one message per link.
	sendInterval = 50 * time.Millisecond
	// retryInterval is the time after which a hint that a peer has not echoed is sent again.
	retryInterval = 400 * time.Millisecond
	// fullDataSize is the size of Hint.Data at which a message takes no further hints.
	fullDataSize = 1 << 20
	noDeadline   = time.Duration(math.MaxInt64)
)

// Options configures a Gossip.
type Options struct {
	// ShardCount is that of the cluster at its init. The table also takes the hints of later shards.
	ShardCount int
	// Send transmits payload to a peer. It copies payload before it returns, and may drop it.
	Send func(peer raft.NodeID, payload []byte)
	// DelaysPublish holds a hint from PublishLeader for one sendInterval. A flood wakes every node, so on
	// a host with many nodes it would delay the elections that other shards hold at the same time.
	// It is off elsewhere, where it would only delay the hint (journal/failover-time.md).
	DelaysPublish bool
	// Now defaults to time.Now. It is not called while there is nothing to send.
	Now func() time.Time
}

// Counters counts hint traffic since the start.
type Counters struct {
	SentMessages     uint64 `json:"sent_messages"`
	SentBytes        uint64 `json:"sent_bytes"`
	ReceivedMessages uint64 `json:"received_messages"`
	ReceivedBytes    uint64 `json:"received_bytes"`
	RetriedMessages  uint64 `json:"retried_messages"`
}

// link is the state of the exchange with one peer. Both lists are indexed like the table.
type link struct {
	peer                           raft.NodeID
	sentVersions, receivedVersions []Version
	retryTime                      time.Time // zero if the peer has echoed every hint
}

func (l *link) extendLists(minLength int) {
	l.sentVersions, l.receivedVersions = extendList(l.sentVersions, minLength), extendList(l.receivedVersions, minLength)
}

// Gossip floods hints. A node sends each new hint once over every link, including the one on which it
// arrived. That echo is the acknowledgement, so lost messages are repaired and an idle cluster sends nothing.
type Gossip struct {
	options  Options
	table    Table
	links    []*link
	counters Counters

	hasChanges bool
	// nextSendTime ends the current sendInterval. nextRetryTime is the earliest retryTime, or zero.
	nextSendTime, nextRetryTime time.Time

	message message
	payload []byte
}

// NewGossip returns a Gossip with an empty table and no links.
func NewGossip(options Options) *Gossip {
	if options.Now == nil {
		options.Now = time.Now
	}
	return &Gossip{options: options, table: Table{hints: make([]Hint, 2*options.ShardCount), initialShardCount: options.ShardCount}}
}

// GetTable returns the table that the Gossip keeps up to date.
func (g *Gossip) GetTable() *Table { return &g.table }

// GetCounters returns the traffic counters.
func (g *Gossip) GetCounters() Counters { return g.counters }

// PublishLeader records that leader won term in shard. It ignores raft.None and terms that are already known.
func (g *Gossip) PublishLeader(shard int, leader raft.NodeID, term raft.Term) {
	hadChanges := g.hasChanges
	g.PublishHint(shard, Hint{Leader: leader, Version: Version(term)})
	if g.options.DelaysPublish && g.hasChanges && !hadChanges {
		g.nextSendTime = g.options.Now().Add(sendInterval)
	}
}

// PublishHint records hint, unless its version or a later one is known.
func (g *Gossip) PublishHint(shard int, hint Hint) { g.storeHint(g.table.getHintIndex(shard), hint) }

func (g *Gossip) storeHint(index int, hint Hint) {
	if g.table.updateHint(index, hint) {
		g.hasChanges = true
	}
}

// HandleConnected starts the exchange of whole tables with peer, which may have restarted. Both ends call
// it for each new connection, to a peer of the same shard or of the overlay.
func (g *Gossip) HandleConnected(peer raft.NodeID) {
	g.HandleDisconnected(peer)
	g.findOrAddLink(peer)
}

// HandleDisconnected stops the sends to peer until it connects again.
func (g *Gossip) HandleDisconnected(peer raft.NodeID) {
	g.links = slices.DeleteFunc(g.links, func(candidate *link) bool { return candidate.peer == peer })
}

func (g *Gossip) findOrAddLink(peer raft.NodeID) *link {
	for _, candidate := range g.links {
		if candidate.peer == peer {
			return candidate
		}
	}
	added := &link{peer: peer}
	g.links = append(g.links, added)
	g.hasChanges = true
	return added
}

// ReceiveMessage handles a payload from peer. A malformed payload changes nothing.
func (g *Gossip) ReceiveMessage(peer raft.NodeID, payload []byte) error {
	if err := decodeMessage(payload, maxHintCount, &g.message); err != nil {
		return err
	}
	g.counters.ReceivedMessages++
	g.counters.ReceivedBytes += uint64(len(payload))
	source := g.findOrAddLink(peer)
	for _, item := range g.message.entries {
		g.storeHint(item.index, item.hint)
		source.extendLists(item.index + 1)
		source.receivedVersions[item.index] = max(source.receivedVersions[item.index], item.hint.Version)
		if g.message.isRetry {
			source.sentVersions[item.index] = 0
			g.hasChanges = true
		}
	}
	return nil
}

// Process sends what is due, and returns the time until it must be called again (math.MaxInt64 if idle).
// Call it after each batch of inputs.
func (g *Gossip) Process() time.Duration {
	if !g.hasChanges && g.nextRetryTime.IsZero() {
		return noDeadline
	}
	now := g.options.Now()
	if !now.Before(g.getDeadline()) {
		g.sendRound(now)
		if g.nextRetryTime.IsZero() {
			return noDeadline
		}
	}
	return g.getDeadline().Sub(now)
}

func (g *Gossip) getDeadline() time.Time {
	if g.hasChanges || g.nextRetryTime.Before(g.nextSendTime) {
		return g.nextSendTime
	}
	return g.nextRetryTime
}

func (g *Gossip) sendRound(now time.Time) {
	g.hasChanges, g.nextRetryTime = false, time.Time{}
	for _, target := range g.links {
		g.updateLink(target, now)
		if !target.retryTime.IsZero() && (g.nextRetryTime.IsZero() || target.retryTime.Before(g.nextRetryTime)) {
			g.nextRetryTime = target.retryTime
		}
	}
}

// updateLink sends the hints that target has not been sent, or has not echoed by its retryTime.
func (g *Gossip) updateLink(target *link, now time.Time) {
	isRetryDue := !target.retryTime.IsZero() && !now.Before(target.retryTime)
	target.extendLists(len(g.table.hints))
	isEchoMissing, dataSize := false, 0
	g.message = message{entries: g.message.entries[:0]}
	for index, hint := range g.table.hints {
		isEchoed := target.receivedVersions[index] >= hint.Version
		isSent := target.sentVersions[index] >= hint.Version
		isRetry := isRetryDue && isSent && !isEchoed
		if !isSent || isRetry {
			g.message.entries = append(g.message.entries, entry{index, hint})
			g.message.isRetry = g.message.isRetry || isRetry
			target.sentVersions[index] = hint.Version
			dataSize += len(hint.Data)
		}
		if dataSize >= fullDataSize {
			g.sendMessage(target.peer)
			g.message, dataSize = message{entries: g.message.entries[:0]}, 0
		}
		isEchoMissing = isEchoMissing || !isEchoed
	}
	if !isEchoMissing {
		target.retryTime = time.Time{}
	} else if isRetryDue || target.retryTime.IsZero() {
		target.retryTime = now.Add(retryInterval)
	}
	if len(g.message.entries) > 0 {
		g.sendMessage(target.peer)
		g.nextSendTime = now.Add(sendInterval)
	}
}

func (g *Gossip) sendMessage(peer raft.NodeID) {
	g.payload = appendMessage(g.payload[:0], &g.message)
	g.counters.SentMessages++
	g.counters.SentBytes += uint64(len(g.payload))
	if g.message.isRetry {
		g.counters.RetriedMessages++
	}
	g.options.Send(peer, g.payload)
}
