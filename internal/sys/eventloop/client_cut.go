package eventloop

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// SetClientsCut injects or ends a network failure between this loop and all its clients. The kernel
// drops their packets without a reset, also those of new connections, and the loop holds further replies.
func (l *Loop) SetClientsCut(areCut bool) {
	if l.areClientsCut == areCut {
		return
	}
	l.areClientsCut = areCut
	for fd, source := range l.sources {
		if source.applyCut != nil {
			source.applyCut()
		} else if source.priority == PriorityClient {
			setPacketsDropped(fd, areCut)
		}
	}
}

// setPacketsDropped requires the highest TTL, which is above the default of every sender. Unlike a
// firewall rule, that needs no privilege.
func setPacketsDropped(fd int, areDropped bool) {
	minTTL := 0
	if areDropped {
		minTTL = 255
	}
	// These fail only for a socket of the other address family.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, minTTL)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, minTTL)
}

// CutRemotes drops the packets that remotes send on the present connections, or no longer does.
func (l *Loop) CutRemotes(remotes []netip.AddrPort, areCut bool) {
	for fd := 0; fd < len(l.sources) && len(remotes) > 0; fd++ {
		if l.sources[fd].handleEvent == nil {
			continue
		}
		if address, err := unix.Getpeername(fd); err == nil && slices.Contains(remotes, convertSocketAddress(address)) {
			setPacketsDropped(fd, areCut || l.areClientsCut)
		}
	}
}
