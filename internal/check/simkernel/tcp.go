package simkernel

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// These are the defaults of Linux.
const (
	minRetransmitDelay = 200 * time.Millisecond
	minConnectDelay    = time.Second
	defaultUserTimeout = 15 * time.Minute
	loopbackLatency    = 5 * time.Microsecond
)

// transmission delivers the segments of a TCP socket in order. A segment is acknowledged at the instant of its arrival.
type transmission struct {
	// destination is nil if no machine has the remote address.
	destination        *Machine
	link               *link
	inFlight           []segment
	unacknowledgedSize int
	transmitTimer      timer
	// retransmitCount counts the losses of the first segment in flight, the first of which was at lossTime.
	retransmitCount int
	lossTime        time.Duration
}

func (s *socket) startTransmission(destination *Machine) {
	s.destination, s.link, s.transmitTimer.callback = destination, s.machine.getLink(cmp.Or(destination, s.machine)), s.deliverSegments
	s.machine.connections = append(s.machine.connections, s)
}

func (s *socket) drawLatency() time.Duration {
	k := s.machine.kernel
	if s.destination == s.machine {
		return k.drawLatency(loopbackLatency)
	}
	return k.drawLatency(k.options.LinkLatency) + s.link.delay
}

func (s *socket) transmitSegment(next segment) {
	latency := s.drawLatency()
	next.arrivalTime = GetTime() + latency
	s.inFlight, s.unacknowledgedSize = append(s.inFlight, next), s.unacknowledgedSize+len(next.data)
	if len(s.inFlight) == 1 {
		s.machine.kernel.resetTimer(&s.transmitTimer, latency)
	}
}

func (s *socket) deliverSegments() {
	if s.destination == nil || s.destination.isDown || s.link.cutCount > 0 {
		s.handleLoss()
		return
	}
	wasBlocked := s.isConnected && s.getFreeSize() < windowSize/4
	for s.retransmitCount = 0; len(s.inFlight) > 0 && s.inFlight[0].arrivalTime <= GetTime(); {
		next := s.inFlight[0]
		s.inFlight, s.unacknowledgedSize = slices.Delete(s.inFlight, 0, 1), s.unacknowledgedSize-len(next.data)
		switch {
		case next.kind == segmentOpen:
			s.finishConnect()
		case next.kind == segmentReset:
			s.peer.receiveSegment(next)
			s.endConnection(0)
		case s.peer.isEnded || s.peer.isClosed && next.kind == segmentData:
			s.peer.endConnection(0)
			s.machine.kernel.ScheduleTask(s.drawLatency(), func() { s.endConnection(unix.ECONNRESET) })
		default:
			s.peer.receiveSegment(next)
		}
	}
	switch {
	case len(s.inFlight) > 0:
		s.machine.kernel.resetTimer(&s.transmitTimer, s.inFlight[0].arrivalTime-GetTime())
	case s.isClosed && s.hasEndedInput:
		s.endConnection(0)
	}
	if wasBlocked {
		s.notifyWatchers()
	}
}

// handleLoss retransmits with exponential backoff, except for a reset.
func (s *socket) handleLoss() {
	if s.retransmitCount == 0 {
		s.lossTime = GetTime()
	}
	remainingTime := s.lossTime + cmp.Or(s.userTimeout, defaultUserTimeout) - GetTime()
	if remainingTime <= 0 || s.inFlight[len(s.inFlight)-1].kind == segmentReset {
		s.endConnection(unix.ETIMEDOUT)
		s.peer.scheduleKeepAlive()
		return
	}
	delay := minRetransmitDelay << min(s.retransmitCount, 9)
	if kind := s.inFlight[0].kind; kind == segmentOpen || kind == segmentProbe {
		delay = minConnectDelay
	}
	s.retransmitCount++
	s.machine.kernel.resetTimer(&s.transmitTimer, min(delay, remainingTime))
}

// scheduleKeepAlive follows a fault, because a probe has no effect without one. s may be nil.
func (s *socket) scheduleKeepAlive() {
	if s == nil || !s.hasKeepAlive || s.isEnded {
		return
	}
	s.machine.kernel.ScheduleTask(s.keepAliveIdleTimeout, func() {
		if !s.isEnded && len(s.inFlight) == 0 {
			s.transmitSegment(segment{kind: segmentProbe})
		}
	})
}

func formatPortName(port uint16) string { return strconv.Itoa(int(port)) }

func (m *Machine) allocatePort() uint16 {
	m.lastPort = max(m.lastPort+1, 32768)
	return m.lastPort
}

func (s *socket) startConnect(address netip.AddrPort) {
	m := s.machine
	s.localAddress, s.remoteAddress = netip.AddrPortFrom(m.Address, m.allocatePort()), address
	if address.Addr().IsLoopback() {
		s.startTransmission(m)
	} else {
		s.startTransmission(m.kernel.machines[address.Addr()])
	}
	s.transmitSegment(segment{kind: segmentOpen})
	s.inFlight[0].arrivalTime += s.drawLatency()
}

// finishConnect runs one round trip after the connect.
func (s *socket) finishConnect() {
	listener := s.destination.listeners[formatPortName(s.remoteAddress.Port())]
	if listener == nil || !listener.isListening {
		s.endConnection(unix.ECONNREFUSED)
		return
	}
	accepted := listener.acceptPeer(s)
	accepted.localAddress, accepted.remoteAddress = s.remoteAddress, s.localAddress
	accepted.startTransmission(s.machine)
	s.notifyWatchers()
}

func (s *socket) acceptPeer(peer *socket) *socket {
	accepted := &socket{machine: s.machine, processID: s.processID, isTCP: s.isTCP, keepsBoundaries: s.keepsBoundaries, socketOptions: s.socketOptions}
	connectPair(accepted, peer)
	s.backlog = append(s.backlog, accepted)
	s.notifyWatchers()
	return accepted
}

// ResetConnections ends the TCP connections between m and other, as a firewall that loses its state does.
func (m *Machine) ResetConnections(other *Machine) {
	for _, s := range slices.Clone(m.connections) {
		if s.peer != nil && s.destination == other {
			s.endConnection(unix.ECONNRESET)
			s.peer.endConnection(unix.ECONNRESET)
		}
	}
}
