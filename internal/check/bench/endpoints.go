package bench

import "github.com/bellhaven-pay/leasekv/internal/protocol/routing"

// endpointSet holds one loopDriver's connections to machine endpoints, as their routing.EndpointHost.
type endpointSet struct {
	driver *loopDriver
	// addresses is indexed by node, and endpoints by its values.
	addresses map[string]string
	endpoints map[string]*routing.Endpoint[request]
	verifier  *routing.IdentityVerifier
}

func newEndpointSet(d *loopDriver, addresses map[string]string) *endpointSet {
	return &endpointSet{driver: d, addresses: addresses, endpoints: map[string]*routing.Endpoint[request]{}, verifier: routing.NewIdentityVerifier("")}
}

// findEndpoint creates an endpoint at its first use, so a driver connects only to the machines that lead its shards.
func (s *endpointSet) findEndpoint(nodeAddress string) *routing.Endpoint[request] {
	address, isFound := s.addresses[nodeAddress]
	if isFound && s.endpoints[address] == nil {
		s.endpoints[address] = routing.NewEndpoint(s, address, s.verifier)
		s.endpoints[address].CheckTimeouts()
	}
	return s.endpoints[address]
}

func (s *endpointSet) checkTimeouts() {
	for _, endpoint := range s.endpoints {
		endpoint.CheckTimeouts()
	}
}

// Lock and Unlock do nothing, because the endpoints and the routers run on one loop.
func (*endpointSet) Lock()   {}
func (*endpointSet) Unlock() {}

func (s *endpointSet) OpenLink(link *routing.Link[request]) routing.Socket[request] {
	c := &connection{driver: s.driver, events: link, link: link}
	c.startDial()
	return c
}

func (s *endpointSet) ReportLinkLoss() {
	s.driver.loop.Post(func() {
		for _, shard := range s.driver.shards {
			s.driver.routes[shard].routers[0].CheckEndpoint()
		}
	})
}
