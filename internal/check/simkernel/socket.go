package simkernel

import (
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// windowSize bounds the bytes of one direction that are in flight or unread.
const windowSize = 1 << 20

// segment is one write. Only that of a Unix socket has files.
type segment struct {
	data  []byte
	files []*file
	kind  segmentKind
	// arrivalTime is that of the first transmission.
	arrivalTime time.Duration
}

type segmentKind uint8

const (
	segmentData segmentKind = iota
	segmentOpen
	segmentClose
	segmentReset
	segmentProbe
)

// socket is a TCP socket, a Unix socket or one end of a pipe.
type socket struct {
	notifier
	machine   *Machine
	processID int
	isTCP     bool
	// keepsBoundaries is true for SOCK_SEQPACKET.
	keepsBoundaries bool

	// name is the key in Machine.listeners, once the socket is bound.
	name                        string
	localAddress, remoteAddress netip.AddrPort
	isListening                 bool
	backlog                     []*socket

	peer        *socket
	isConnected bool
	received    []segment
	unreadSize  int
	// hasEndedInput follows the peer's shutdown. isEnded follows a reset, a timeout or the end of the closing handshake.
	hasEndedInput, hasEndedOutput, isClosed, isEnded bool
	pendingError                                     syscall.Errno

	socketOptions
	transmission
}

// socketOptions are inherited from a listener.
type socketOptions struct {
	userTimeout, keepAliveIdleTimeout time.Duration
	hasKeepAlive, resetsOnClose       bool
}

func (p *Process) newSocket(isTCP, keepsBoundaries bool) *socket {
	return &socket{machine: p.Machine, processID: p.ID, isTCP: isTCP, keepsBoundaries: keepsBoundaries}
}

func connectPair(a, b *socket) { a.peer, b.peer, a.isConnected, b.isConnected = b, a, true, true }

func (s *socket) getFreeSize() int { return windowSize - s.unacknowledgedSize - s.peer.unreadSize }

func (s *socket) getEvents() (events uint32) {
	if len(s.received) > 0 || len(s.backlog) > 0 {
		events |= unix.EPOLLIN
	}
	if s.hasEndedInput || s.isEnded {
		events |= unix.EPOLLIN | unix.EPOLLRDHUP
	}
	if s.isEnded || s.hasEndedInput && s.hasEndedOutput {
		events |= unix.EPOLLHUP | unix.EPOLLOUT
	}
	if s.pendingError != 0 {
		events |= unix.EPOLLERR
	}
	if s.isConnected && s.getFreeSize() >= windowSize/4 {
		events |= unix.EPOLLOUT
	}
	return events
}

func (s *socket) takeError() (errno syscall.Errno) {
	errno, s.pendingError = s.pendingError, 0
	return errno
}

func (s *socket) readBytes(buffer []byte) (int, syscall.Errno) {
	size, files, errno := s.receiveMessage(buffer, false)
	releaseFiles(files)
	return size, errno
}

func (s *socket) receiveMessage(buffer []byte, isPeek bool) (size int, files []*file, errno syscall.Errno) {
	switch {
	case len(s.received) > 0:
	case s.hasEndedInput || s.isEnded:
		return 0, nil, s.takeError()
	default:
		return 0, nil, unix.EAGAIN
	}
	if isPeek {
		return copy(buffer, s.received[0].data), nil, 0
	}
	wasBlocked, consumedCount := s.peer.getFreeSize() < windowSize/4, 0
	for consumedCount < len(s.received) && size < len(buffer) && files == nil {
		next := &s.received[consumedCount]
		copiedSize := copy(buffer[size:], next.data)
		size, files, next.data, next.files = size+copiedSize, next.files, next.data[copiedSize:], nil
		if len(next.data) == 0 {
			consumedCount++
		}
		if s.keepsBoundaries {
			break
		}
	}
	if s.received, s.unreadSize = slices.Delete(s.received, 0, consumedCount), s.unreadSize-size; wasBlocked {
		s.peer.notifyWatchers()
	}
	return size, files, 0
}

func (s *socket) writeBytes(data []byte) (int, syscall.Errno) { return s.sendMessage(data, nil) }

func (s *socket) sendMessage(data []byte, files []*file) (int, syscall.Errno) {
	switch {
	case s.pendingError != 0:
		return 0, s.takeError()
	case s.isEnded || s.hasEndedOutput:
		return 0, unix.EPIPE
	case !s.isConnected || s.getFreeSize() <= 0:
		return 0, unix.EAGAIN
	case len(data) == 0:
		return 0, 0
	case !s.keepsBoundaries:
		data = data[:min(len(data), s.getFreeSize())]
	}
	for _, f := range files {
		f.referenceCount++
	}
	s.sendSegment(segment{data: slices.Clone(data), files: files})
	return len(data), 0
}

func (s *socket) sendSegment(next segment) {
	if s.isTCP {
		s.transmitSegment(next)
	} else {
		s.peer.receiveSegment(next)
	}
}

func (s *socket) receiveSegment(next segment) {
	switch next.kind {
	case segmentData:
		s.received, s.unreadSize = append(s.received, next), s.unreadSize+len(next.data)
	case segmentClose:
		if s.hasEndedInput = true; s.isClosed && len(s.inFlight) == 0 {
			s.endConnection(0)
		}
	case segmentReset:
		s.endConnection(unix.ECONNRESET)
	default:
		return
	}
	s.notifyWatchers()
}

func (s *socket) shutDownOutput() {
	if s.isConnected && !s.hasEndedOutput && !s.isEnded {
		s.hasEndedOutput = true
		s.sendSegment(segment{kind: segmentClose})
		s.notifyWatchers()
	}
}

// endConnection discards the output. The received data stays readable.
func (s *socket) endConnection(cause syscall.Errno) {
	if s.isEnded {
		return
	}
	s.isEnded, s.pendingError, s.inFlight, s.unacknowledgedSize = true, cause, nil, 0
	s.machine.kernel.stopTimer(&s.transmitTimer)
	s.machine.connections = slices.DeleteFunc(s.machine.connections, func(other *socket) bool { return other == s })
	s.notifyWatchers()
}

func (s *socket) closeObject() {
	if s.isClosed = true; s.machine.listeners[s.name] == s {
		delete(s.machine.listeners, s.name)
	}
	for _, accepted := range s.backlog {
		accepted.resetsOnClose = true
		accepted.closeObject()
	}
	hasUnreadInput := s.unreadSize > 0
	for _, unread := range s.received {
		releaseFiles(unread.files)
	}
	switch s.backlog, s.received, s.unreadSize = nil, nil, 0; {
	case !s.isConnected || s.isEnded:
		s.endConnection(0)
	case !s.isTCP && hasUnreadInput:
		s.peer.endConnection(unix.ECONNRESET)
	case !s.isTCP:
		s.peer.endConnection(0)
	case hasUnreadInput || s.resetsOnClose:
		s.transmitSegment(segment{kind: segmentReset})
	default:
		s.shutDownOutput()
	}
}

func releaseFiles(files []*file) {
	for _, f := range files {
		f.releaseReference()
	}
}

func (s *socket) getQueueSize(request uintptr, size *int32) syscall.Errno {
	switch request {
	case unix.SIOCINQ:
		*size = int32(s.unreadSize)
	case unix.SIOCOUTQ:
		*size = int32(s.unacknowledgedSize)
	case unix.SIOCOUTQNSD:
		*size = 0
	default:
		return unix.ENOTTY
	}
	return 0
}
