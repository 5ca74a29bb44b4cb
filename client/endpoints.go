package client

import (
	"errors"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

var errEndpointRemoved = errors.New("the cluster no longer lists the endpoint")

// endpoint runs the connection to one machine's endpoint, as its routing.EndpointHost. A shard's mutex is
// taken before this one, and neither is held during I/O.
type endpoint struct {
	sync.Mutex
	client *Client
	route  *routing.Endpoint[*request]
}

// endpointSet is immutable.
type endpointSet struct {
	byAddress, byNodeAddress map[string]*endpoint
}

// updateEndpoints connects to the endpoints in addresses, which is indexed by node, and closes all others.
func (c *Client) updateEndpoints(addresses map[string]string) {
	previous, next := c.endpoints.Load(), &endpointSet{map[string]*endpoint{}, map[string]*endpoint{}}
	for nodeAddress, address := range addresses {
		if next.byAddress[address] == nil {
			if next.byAddress[address] = previous.byAddress[address]; next.byAddress[address] == nil {
				next.byAddress[address] = c.startEndpoint(address)
			}
		}
		next.byNodeAddress[nodeAddress] = next.byAddress[address]
	}
	c.endpoints.Store(next)
	for address, e := range previous.byAddress {
		if next.byAddress[address] == nil {
			e.runLocked(func() { e.route.Close(errEndpointRemoved) })
		}
	}
}

func (c *Client) startEndpoint(address string) *endpoint {
	e := &endpoint{client: c}
	e.route = routing.NewEndpoint(e, address, c.verifier)
	e.runLocked(e.route.CheckTimeouts)
	return e
}

func (c *Client) findEndpoint(nodeAddress string) *routing.Endpoint[*request] {
	if e := c.endpoints.Load().byNodeAddress[nodeAddress]; e != nil {
		return e.route
	}
	return nil
}

func (e *endpoint) runLocked(task func()) {
	e.Lock()
	defer e.Unlock()
	task()
}

func (e *endpoint) ReportLinkLoss() {
	e.client.goroutines.Go(func() {
		for _, shard := range e.client.layout.Load().shards {
			shard.runLocked(shard.router.CheckEndpoint)
		}
	})
}

// link implements routing.Socket for a routing.Link.
type link struct {
	socket
	endpoint *endpoint
	route    *routing.Link[*request]
	senders  []*routing.Connection[*request] // scratch space of the reader goroutine
}

func (e *endpoint) OpenLink(route *routing.Link[*request]) routing.Socket[*request] {
	l := &link{endpoint: e, route: route}
	ctx := l.initialize(e)
	e.client.goroutines.Go(func() {
		stream, err := e.client.options.DialConnection(ctx, route.GetAddress())
		if err == nil {
			e.runLocked(route.HandleOpen)
			err = l.runStream(ctx, e.client, stream, l)
		}
		e.runLocked(func() { route.HandleClose(err) })
	})
	return l
}

func (l *link) SendRequest(routed *routedRequest) {
	l.socket.SendRequest(routed)
	l.canWrite.Signal()
}

func (*link) CanSend() bool { return true }

// fillBatch has nothing to do, because the shards append their requests themselves.
func (*link) fillBatch() {}

func (l *link) handleReplies(replies []Reply, completions []completion, isOpen bool) []completion {
	l.senders = l.senders[:0]
	l.endpoint.Lock()
	for index := range replies {
		l.senders = append(l.senders, l.route.MatchReply(&replies[index]))
	}
	l.route.HandleProgress()
	l.endpoint.Unlock()
	start := 0
	for index, sender := range l.senders {
		if end := index + 1; end == len(replies) || l.senders[end] != sender {
			if sender != nil {
				completions = sender.GetHost().(*shard).matchReplies(sender, replies[start:end], completions, isOpen)
			}
			start = end
		}
	}
	return completions
}
