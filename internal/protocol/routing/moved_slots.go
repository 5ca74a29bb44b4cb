package routing

import (
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// ErrSlotMoved is the cause with which a router returns a request that belongs to another shard. The host submits it
// there, with its StartTime and IsUncertain.
var ErrSlotMoved = errors.New("the slot has moved to another shard")

// WholeShard is the Request.Slot of a request without a key.
const WholeShard = slot.Count

// A redirect to a node that the slot map does not list for the shard means either a new member or a moved slot. A router
// follows it only if no new slot map has explained it within slotMapTimeout, and forgets it after redirectLifetime.
const slotMapTimeout, redirectLifetime = MonitorInterval, time.Second

// ownership is a router's knowledge of its shard's slots.
type ownership struct {
	Shard
	// hasLostSlots is false while every request is known to be in Slots.
	hasLostSlots   bool
	requestSlotMap func(address string) // may be nil
	// hasRedirect is true if a redirect to an unlisted node has been unexplained since redirectTime.
	hasRedirect  bool
	redirectTime time.Duration
}

func (o *ownership) isMoved(slotNumber uint16) bool {
	return o.hasLostSlots && (len(o.Slots) == 0 || slotNumber != WholeShard && !o.Slots.Contains(int(slotNumber)))
}

// AdoptTable takes a newer slot map. The router keeps its connections. It returns the requests for the slots that
// its shard has lost with ErrSlotMoved: at once, or else instead of their next attempt.
func (r *Router[P]) AdoptTable(table *Table) {
	previousSlots := r.shard.Slots
	if index, isListed := table.FindShardByNumber(r.shard.Number); isListed {
		r.shard.Shard = table.Shards[index]
		r.locator.SetMembers(r.shard.Addresses)
	} else {
		r.shard.Slots, r.isEager = nil, false
	}
	if r.shard.Slots.ContainsAll(previousSlots) {
		return
	}
	r.shard.hasLostSlots, r.shard.hasRedirect = true, false
	for _, p := range r.getPipelines() {
		p.returnMovedRequests(&p.retries)
		p.returnMovedRequests(&p.unsent)
		p.backlog.trimQueues(p.returnMovedRequests)
		p.isBackingOff, p.refusalCount = false, 0
		p.dispatchRequests()
	}
}

func (p *pipeline[P]) returnMovedRequests(queue *fifo.Queue[Request[P]]) {
	for range queue.GetLength() {
		if request := queue.Pop(); p.router.shard.isMoved(request.Slot) {
			p.failRequest(request, ErrSlotMoved)
		} else {
			queue.Push(request)
		}
	}
}

// IsObsolete reports whether the shard has lost all slots, and the router holds no request.
func (r *Router[P]) IsObsolete() bool {
	reads, writes := r.links.channel, r.writeLinks.channel
	return r.shard.isMoved(WholeShard) && r.reads.pendingCount+r.scans.pendingCount+r.writes.pendingCount == 0 &&
		(reads == nil || reads.inFlight.GetLength() == 0) && (writes == nil || writes.inFlight.GetLength() == 0)
}

// mayFollowRedirect reports whether redirect, which the node of c has named, should be probed as the shard's leader.
func (c *Connection[P]) mayFollowRedirect(redirect string) bool {
	if !c.reportUnlistedRedirect(redirect) {
		return true
	}
	o, now := &c.router.shard, c.router.host.ReadClock()
	if !o.hasRedirect || now-o.redirectTime >= redirectLifetime {
		o.hasRedirect, o.redirectTime = true, now
	}
	return now-o.redirectTime >= slotMapTimeout
}

// reportUnlistedRedirect asks for the slot map of the node of c, unless redirect is empty or a known member.
func (c *Connection[P]) reportUnlistedRedirect(redirect string) (isReported bool) {
	o := &c.router.shard
	if o.requestSlotMap == nil || redirect == "" || slices.Contains(o.Addresses, redirect) {
		return false
	}
	o.requestSlotMap(c.address)
	return true
}

// requestSlotReports precedes each read of a whole shard.
func (c *Connection[P]) requestSlotReports() {
	if !c.hasSlotReports {
		c.hasSlotReports = true
		c.sendCommand(func(resp.Reply) {}, "CLIENT", "SLOTREPORT")
	}
}

// A slot report begins with SlotTableLabel if its shard has a slot table, and otherwise with InitialSlotsLabel.
const (
	SlotTableLabel    = "slots"
	InitialSlotsLabel = "initial-slots"
)

// HasSlotTable reports whether a reply to SCAN or DBSIZE is from a shard whose slots may have moved.
func HasSlotTable(reply resp.Reply) bool {
	return isSlotReport(reply) && string(reply.PopElement().Bytes) == SlotTableLabel
}

func isSlotReport(reply resp.Reply) bool {
	const reportLength = 3
	return reply.Kind == resp.KindArray && reply.Count == reportLength
}

// SplitSlotReport takes the reply to SCAN or DBSIZE, and returns its standard form and the slots that it covers.
// Those are assumedSlots if the node has stated none.
func SplitSlotReport(reply resp.Reply, assumedSlots slot.Set) (result resp.Reply, slots slot.Set) {
	if !isSlotReport(reply) {
		return reply, assumedSlots
	}
	_, text := reply.PopElement(), reply.PopElement()
	slots, _ = slot.ParseSet(string(text.Bytes)) // An invalid report covers nothing.
	return reply.PopElement(), slots
}

// SumKeyCounts takes the reply to DBSIZE of each of t.Shards. Unless each shard has counted exactly its slots, the
// sum is not complete, and requestSlotMap gets a node that has a newer map.
func (t *Table) SumKeyCounts(replies []resp.Reply, requestSlotMap func(address string)) (keyCount int64, isComplete bool) {
	for index, shard := range t.Shards {
		reply, slots := SplitSlotReport(replies[index], shard.Slots)
		if !slices.Equal(slots, shard.Slots) {
			shard.RequestSlotMaps(requestSlotMap)
			return 0, false
		}
		keyCount += reply.Integer
	}
	return keyCount, true
}

// RequestSlotMaps passes two nodes of the shard to requestSlotMap, because the presumed leader may have failed.
func (s *Shard) RequestSlotMaps(requestSlotMap func(address string)) {
	for _, address := range s.Addresses[:min(len(s.Addresses), 2)] {
		requestSlotMap(address)
	}
}
