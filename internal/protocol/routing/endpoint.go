package routing

import (
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	// maxRedialDelay bounds the delay between dials of an endpoint, which doubles after each failure.
	maxRedialDelay = 5 * time.Second
	// linkTimeout is the silence after which a link is replaced.
	linkTimeout = 5 * time.Second
)

// ListEndpointArguments returns the command whose reply ParseEndpoints decodes.
func ListEndpointArguments() []string { return []string{"CLUSTER", "ENDPOINTS"} }

// ParseEndpoints maps the addresses of nodes to those of their machines' endpoints. Every node also
// answers by itself, so an error reply or an invalid entry only omits endpoints.
func ParseEndpoints(reply resp.Reply) map[string]string {
	addresses := map[string]string{}
	for reply.Count > 0 {
		machine := reply.PopElement()
		address := string(machine.PopElement().Bytes)
		for _, _, err := net.SplitHostPort(address); err == nil && machine.Count > 0; {
			addresses[string(machine.PopElement().Bytes)] = address
		}
	}
	return addresses
}

// EndpointHost performs the I/O of an Endpoint. It holds its lock during every call of the endpoint and
// its links. Routers take the lock too, so the host must not hold it while it calls one.
type EndpointHost[P any] interface {
	sync.Locker
	// OpenLink is Host.OpenSocket for a link. The socket must take requests whatever CanSend returns.
	OpenLink(link *Link[P]) Socket[P]
	// ReportLinkLoss makes the host call Router.CheckEndpoint on all routers soon.
	ReportLinkLoss()
}

// Endpoint keeps a connection to the process that answers reads for all nodes of one machine. The
// routers of all shards that are led there share it, and with it their system calls and wake-ups.
type Endpoint[P any] struct {
	host     EndpointHost[P]
	address  string
	verifier *IdentityVerifier
	link     *Link[P] // nil between dials
	// The next dial starts once closedDuration reaches redialDelay.
	closedDuration, redialDelay time.Duration
	isClosed                    bool
}

// NewEndpoint returns an endpoint that dials at the first CheckTimeouts.
func NewEndpoint[P any](host EndpointHost[P], address string, verifier *IdentityVerifier) *Endpoint[P] {
	return &Endpoint[P]{host: host, address: address, verifier: verifier}
}

// CheckTimeouts must run every MonitorInterval.
func (e *Endpoint[P]) CheckTimeouts() {
	switch link := e.link; {
	case e.isClosed:
	case link == nil:
		if e.closedDuration += MonitorInterval; e.closedDuration >= e.redialDelay {
			e.closedDuration, e.redialDelay = 0, min(2*e.closedDuration, maxRedialDelay)
			e.link = &Link[P]{endpoint: e, deferred: map[resp.Tag]*Connection[P]{}}
			e.link.socket = e.host.OpenLink(e.link)
		}
	case !link.isReady || link.senders.GetLength() > 0:
		if link.silence += MonitorInterval; link.silence >= linkTimeout {
			link.HandleClose(fmt.Errorf("no reply for %v", link.silence))
		}
	}
}

// Close closes the link with cause, and ends the dials.
func (e *Endpoint[P]) Close(cause error) {
	if e.isClosed = true; e.link != nil {
		e.link.HandleClose(cause)
	}
}

// findReadyLink returns nil unless the link should take another shard. It takes the host's lock.
func (e *Endpoint[P]) findReadyLink() *Link[P] {
	e.host.Lock()
	defer e.host.Unlock()
	if link := e.link; link != nil && link.isAnswering() && link.senders.GetLength() < MaxWindow {
		return link
	}
	return nil
}
