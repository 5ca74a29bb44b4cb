package gateway

import (
	"net"
	"sync"

	"golang.org/x/sync/singleflight"
)

// hostCache keeps the last IP address of each host, so that a change of leader needs no name server. An outdated
// address costs one dial, because the identity of each node is verified.
type hostCache struct {
	lastIPs sync.Map // from a host to a string
	lookups singleflight.Group
}

// resolveAddress starts a lookup of the host of address, and waits for it only if that host is new.
func (h *hostCache) resolveAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || net.ParseIP(host) != nil {
		return address, err
	}
	results := h.lookups.DoChan(host, func() (any, error) {
		ip, err := net.ResolveIPAddr("ip", host)
		if err == nil {
			h.lastIPs.Store(host, ip.String())
		}
		return ip.String(), err
	})
	ip, isKnown := h.lastIPs.Load(host)
	if !isKnown {
		result := <-results
		ip, err = result.Val, result.Err
	}
	return net.JoinHostPort(ip.(string), port), err
}
