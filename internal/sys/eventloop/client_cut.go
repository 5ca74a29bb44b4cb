package eventloop

import "golang.org/x/sys/unix"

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
