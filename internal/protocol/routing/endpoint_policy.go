package routing

import (
	"errors"
	"time"
)

// An endpoint carries only the reads of a shard that works normally. After any sign of a fault, they move to
// a connection to the node itself, which shows whether the node or the endpoint is at fault. Writes always go to
// the node, so that the loss of an endpoint leaves no outcome unknown (journal/client-endpoints.md).

const (
	// bypassDuration is the time for which a shard avoids endpoints after it has left one.
	bypassDuration = time.Second
	// maxLinkedReplySize is the size above which a reply would noticeably delay the other shards of a link.
	maxLinkedReplySize = 64 << 10
)

var errEndpointBypassed = errors.New("the machine's endpoint did not answer the reads")

// endpointPolicy is the state of a router's use of endpoints.
type endpointPolicy[P any] struct {
	findEndpoint func(nodeAddress string) *Endpoint[P]
	shardIndex   int
	// connection is the active connection that shares a link, or nil.
	connection    *Connection[P]
	bypassEndTime time.Duration
}

// UseEndpoints makes the router prefer the endpoint that findEndpoint returns for the leader, unless that is nil.
// An endpoint keeps one lease mode for a shard, so this has no effect unless the reads have one connection.
func (r *Router[P]) UseEndpoints(shardIndex int, findEndpoint func(nodeAddress string) *Endpoint[P]) {
	if r.reads.ConnectionCount == 1 && r.emulation == EmulateNone {
		r.endpoints = endpointPolicy[P]{findEndpoint: findEndpoint, shardIndex: shardIndex}
	}
}

// CheckEndpoint moves the reads from a link that has failed, or to one that has become usable.
func (r *Router[P]) CheckEndpoint() {
	for index := len(r.connections) - 1; index >= 0; index = min(index, len(r.connections)) - 1 {
		switch c := r.connections[index]; {
		case c.link != nil:
			c.link.endpoint.host.Lock()
			isAnswering := c.link.isAnswering()
			c.link.endpoint.host.Unlock()
			if !isAnswering || c.isActive && r.reads.replica != nil {
				c.HandleClose(errEndpointBypassed)
			}
		case c.isActive && c.pipeline == &r.reads && r.fallback.detector.stallCount == 0 && r.findLink(c.address) != nil:
			c.retireConnection()
			r.reads.dispatchRequests()
		}
	}
}

func (r *Router[P]) findLink(leader string) *Link[P] {
	e := &r.endpoints
	if _, isUsable := r.locator.GetLeader(); e.findEndpoint == nil || r.reads.replica != nil || !isUsable {
		return nil
	}
	if endpoint := e.findEndpoint(leader); endpoint != nil && r.host.ReadClock() >= e.bypassEndTime {
		return endpoint.findReadyLink()
	}
	return nil
}

// connectToLeader returns a connection that shares a link, which is open at once, or else starts a dial.
func (p *pipeline[P]) connectToLeader(leader string) *Connection[P] {
	r := p.router
	if p == &r.reads {
		if link := r.findLink(leader); link != nil {
			c := &Connection[P]{router: r, address: leader, link: link, isOpen: true}
			c.socket, c.lease.support, c.deferred.isRequested = &linkedSocket[P]{link, c}, leaseSupported, true
			r.connections, r.endpoints.connection = append(r.connections, c), c
			return c
		}
	}
	return r.openConnection(leader)
}

func (r *Router[P]) beginBypass() { r.endpoints.bypassEndTime = r.host.ReadClock() + bypassDuration }

// bypassStalledEndpoint follows a check interval without a result. It acts one check before the reads
// are overdue, so that a stalled endpoint moves no reads to the followers. A placeholder shows that the endpoint runs.
func (r *Router[P]) bypassStalledEndpoint() (isStalled bool) {
	c := r.endpoints.connection
	if isStalled = c != nil && c.answeredCount < c.wait.sentCounts[1]; isStalled {
		c.HandleClose(errEndpointBypassed)
	}
	return isStalled
}

// handleLargeReply gives the shard a connection of its own while such replies continue.
func (r *Router[P]) handleLargeReply() {
	if r.beginBypass(); r.endpoints.connection != nil {
		r.endpoints.connection.retireConnection()
	}
}
