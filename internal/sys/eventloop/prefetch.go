package eventloop

import (
	"github.com/bellhaven-pay/leasekv/internal/sys/prefetch"
)

// With thousands of connections, each request finds its connection's objects outside the CPU's cache. So the loop
// prefetches those of the next connection while it serves one (journal/gateway-capacity.md).

// prefetchReadCount is the read of a client connection by which it has authenticated, and has allocated its buffers.
const prefetchReadCount = 6

// PrefetchHandler is an optional extension of Handler.
type PrefetchHandler interface {
	// AddRequestObjects adds the objects that each request uses, apart from the handler.
	AddRequestObjects(list *prefetch.List)
}

// countRead follows each read of a client connection.
func (c *Conn) countRead() {
	if c.readCount++; c.readCount < prefetchReadCount || c.requestObjects != nil || c.state != stateOpen || c.isInHandshake() {
		return
	}
	list := new(prefetch.List)
	list.AddObject(c, "Output", "handler", "reachabilityTimer")
	if handler, ok := c.handler.(PrefetchHandler); ok {
		handler.AddRequestObjects(list)
	}
	if c.tls != nil {
		// The names after the first two lead to the keys and the input buffer of crypto/tls.
		list.AddObject(c.tls, "output", "session", "in", "out", "cipher", "aead", "rawInput", "buf")
	}
	c.requestObjects, c.loop.sources[c.fd].requestObjects = list, list
}

// prefetchAfter precedes the handling of the element at index, among count connections whose lists getList returns.
func prefetchAfter(index, count int, getList func(index int) *prefetch.List) {
	if index+2 < count {
		getList(index + 2).LoadList()
	}
	if index+1 < count {
		getList(index + 1).LoadObjects()
	}
}
