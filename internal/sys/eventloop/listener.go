package eventloop

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// listenBacklog is capped by the kernel at net.core.somaxconn.
	listenBacklog = 1 << 16
	// The kernel's queue is first in, first out, so under a lasting overload every connection would wait in
	// it until its client's timeout. It shrinks to overloadBacklog while it has not been empty for overloadDelay.
	overloadBacklog = 256
	overloadDelay   = 100 * time.Millisecond
	// maxAcceptCount bounds the connections that one listener accepts in one iteration, and with it their
	// delay to established ones. A lagging loop has too few iterations for that.
	maxAcceptCount        = 4
	maxLaggingAcceptCount = 64
	// acceptRetryDelay is the pause after an error such as EMFILE, which leaves the listener readable.
	acceptRetryDelay = 100 * time.Millisecond
	// An accepted connection is closed when its remote host has acknowledged nothing
	// for unreachableTimeout. Keep-alive probes start after keepAliveTimeout without traffic.
	unreachableTimeout = time.Minute
	keepAliveTimeout   = 30 * time.Second
)

// Listener accepts TCP connections on a Loop.
type Listener struct {
	loop       *Loop
	fd         int // -1 after Close
	address    netip.AddrPort
	priority   Priority
	accept     func(*Conn) Handler
	retryTimer *Timer
	isFailing  bool
	backlog    int
	// overloadTime is Forever while the kernel's queue is empty.
	overloadTime time.Duration
}

// Listen binds address, a host and a port, and calls accept for each new connection. If accept
// returns nil, the connection is closed after its Output is sent.
func (l *Loop) Listen(address string, priority Priority, accept func(*Conn) Handler) (*Listener, error) {
	listener := &Listener{loop: l, priority: priority, accept: accept, backlog: listenBacklog, overloadTime: Forever}
	listener.retryTimer = l.NewTimer(func() { listener.setInterest(unix.EPOLLIN) })
	if err := listener.openSocket(address); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	return listener, nil
}

func (s *Listener) openSocket(address string) error {
	resolved, err := resolveAddress(address)
	if err != nil {
		return err
	}
	fd, socketAddress, err := openSocket(resolved)
	if err != nil {
		return err
	}
	if s.address, err = bindSocket(fd, socketAddress); err == nil {
		err = s.loop.registerDescriptor(fd, unix.EPOLLIN, source{priority: s.priority, handleEvent: s.acceptConns, release: s.Close})
	}
	if err != nil {
		closeDescriptor(fd)
		return err
	}
	s.fd = fd
	return nil
}

func bindSocket(fd int, address unix.Sockaddr) (netip.AddrPort, error) {
	if err := setFailureTimeouts(fd, unreachableTimeout, keepAliveTimeout); err != nil {
		return netip.AddrPort{}, err
	}
	if err := unix.Bind(fd, address); err != nil {
		return netip.AddrPort{}, err
	}
	if err := unix.Listen(fd, listenBacklog); err != nil {
		return netip.AddrPort{}, err
	}
	boundAddress, err := unix.Getsockname(fd)
	return convertSocketAddress(boundAddress), err
}

// resolveAddress blocks if the host is a name.
func resolveAddress(address string) (netip.AddrPort, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if resolved.IP == nil {
		return netip.AddrPort{}, errors.New("the address has no host")
	}
	return resolved.AddrPort(), nil
}

// GetAddress returns the bound host and port.
func (s *Listener) GetAddress() string { return s.address.String() }

// Close stops accepting. Accepted connections stay open. It is idempotent.
func (s *Listener) Close() {
	if s.fd < 0 {
		return
	}
	s.retryTimer.Stop()
	s.loop.unregisterDescriptor(s.fd)
	closeDescriptor(s.fd)
	s.fd = -1
}

func (s *Listener) acceptConns(uint32) {
	defer s.updateBacklog()
	acceptCount := maxAcceptCount
	if s.loop.isLagging {
		acceptCount = maxLaggingAcceptCount
	}
	for count := 0; count < acceptCount && s.fd >= 0; count++ {
		err := s.acceptConn()
		switch {
		case err == nil:
			s.isFailing = false
		case errors.Is(err, unix.EAGAIN):
			return
		case errors.Is(err, unix.ECONNABORTED), errors.Is(err, unix.EINTR):
		default:
			if !s.isFailing {
				slog.Warn("cannot accept connections", "address", s.address, "error", err, "retry_delay", acceptRetryDelay)
			}
			s.isFailing = true
			s.setInterest(0)
			s.retryTimer.Reset(acceptRetryDelay)
			return
		}
	}
}

func (s *Listener) updateBacklog() {
	// For a listener, Unacked is the length of the queue. The call fails after Close.
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	backlog, now := listenBacklog, readMonotonic()
	if s.overloadTime = min(s.overloadTime, now+overloadDelay); info.Unacked == 0 {
		s.overloadTime = Forever
	} else if now >= s.overloadTime {
		backlog = overloadBacklog
	}
	if backlog != s.backlog && unix.Listen(s.fd, backlog) == nil {
		s.backlog = backlog
	}
}

// acceptConn accepts one connection, which inherits TCP_NODELAY and the failure timeouts from the listener.
func (s *Listener) acceptConn() error {
	fd, remoteAddress, err := unix.Accept4(s.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	if err != nil {
		return err
	}
	conn, err := s.loop.addConn(fd, s.priority, convertSocketAddress(remoteAddress))
	if err != nil {
		return err
	}
	conn.usesBudgets = s.priority == PriorityClient
	conn.setHandler(s.accept(conn))
	return nil
}

func (s *Listener) setInterest(events uint32) {
	if err := s.loop.poller.controlDescriptor(unix.EPOLL_CTL_MOD, s.fd, events); err != nil {
		panic(fmt.Sprintf("listener %v is not in the epoll set: %v", s.address, err))
	}
}
