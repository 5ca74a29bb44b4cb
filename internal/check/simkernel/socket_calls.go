package simkernel

import (
	"math/bits"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const socketTypeMask = 0xf

func (p *Process) handleSocketCall(c *call) (uintptr, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_SOCKET:
		if a[0] == unix.AF_INET6 || a[1]&socketTypeMask == unix.SOCK_DGRAM || a[2] == unix.IPPROTO_MPTCP {
			return 0, unix.EAFNOSUPPORT
		}
		return p.openObject(p.newSocket(a[0] == unix.AF_INET, a[1]&socketTypeMask == unix.SOCK_SEQPACKET), a[1]&^socketTypeMask|unix.O_RDWR), 0
	case unix.SYS_SOCKETPAIR:
		*getPointer[[2]int32](a[3]) = p.openPair(a[1]&socketTypeMask == unix.SOCK_SEQPACKET, a[1]&^socketTypeMask)
		return 0, 0
	case unix.SYS_PIPE2:
		*getPointer[[2]int32](a[0]) = p.openPair(false, a[1])
		return 0, 0
	case unix.SYS_SENDTO, unix.SYS_RECVFROM, unix.SYS_SENDMSG, unix.SYS_RECVMSG, unix.SYS_BIND, unix.SYS_LISTEN, unix.SYS_CONNECT, unix.SYS_ACCEPT4,
		unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME, unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKOPT, unix.SYS_SHUTDOWN:
		if s, found := getObject[*socket](p, a[0]); found {
			return convertSize(p.callSocket(p.getFile(a[0]), s, c))
		}
		if p.getFile(a[0]) != nil {
			return 0, unix.ENOTSOCK
		}
		return 0, unix.EBADF
	}
	return p.handleFileCall(c)
}

func (p *Process) openPair(keepsBoundaries bool, flags uintptr) [2]int32 {
	first, second := p.newSocket(false, keepsBoundaries), p.newSocket(false, keepsBoundaries)
	connectPair(first, second)
	return [2]int32{int32(p.openObject(first, flags|unix.O_RDWR)), int32(p.openObject(second, flags|unix.O_RDWR))}
}

func (p *Process) callSocket(f *file, s *socket, c *call) (int, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_SENDTO:
		return f.retryWhileBlocked(a[3], func() (int, syscall.Errno) { return s.writeBytes(getBytes(a[1], a[2])) })
	case unix.SYS_RECVFROM:
		return f.retryWhileBlocked(a[3], func() (int, syscall.Errno) {
			size, _, errno := s.receiveMessage(getBytes(a[1], a[2]), a[3]&unix.MSG_PEEK != 0)
			return size, errno
		})
	case unix.SYS_SENDMSG:
		return f.retryWhileBlocked(a[2], func() (int, syscall.Errno) { return p.sendWithFiles(s, getPointer[unix.Msghdr](a[1])) })
	case unix.SYS_RECVMSG:
		return f.retryWhileBlocked(a[2], func() (int, syscall.Errno) { return p.receiveWithFiles(s, getPointer[unix.Msghdr](a[1])) })
	case unix.SYS_BIND:
		return 0, s.bindAddress(a[1], a[2])
	case unix.SYS_LISTEN:
		s.isListening = true
	case unix.SYS_CONNECT:
		return 0, s.connectAddress(a[1], a[2])
	case unix.SYS_ACCEPT4:
		if len(s.backlog) == 0 {
			return 0, unix.EAGAIN
		}
		accepted := s.backlog[0]
		s.backlog = s.backlog[1:]
		s.storeAddress(accepted.remoteAddress, a[1], a[2])
		return int(p.openObject(accepted, a[3]|unix.O_RDWR)), 0
	case unix.SYS_GETSOCKNAME:
		s.storeAddress(s.localAddress, a[1], a[2])
	case unix.SYS_GETPEERNAME:
		if !s.isConnected || s.isTCP && s.isEnded {
			return 0, unix.ENOTCONN
		}
		s.storeAddress(s.remoteAddress, a[1], a[2])
	case unix.SYS_SETSOCKOPT:
		s.setOption(a[1], a[2], a[3])
	case unix.SYS_GETSOCKOPT:
		s.getOption(a[1], a[2], a[3])
	case unix.SYS_SHUTDOWN:
		s.shutDownOutput()
	}
	return 0, 0
}

func parseInternetAddress(address uintptr) netip.AddrPort {
	raw := getPointer[unix.RawSockaddrInet4](address)
	return netip.AddrPortFrom(netip.AddrFrom4(raw.Addr), bits.ReverseBytes16(raw.Port))
}

// parseUnixAddress supports only abstract names.
func parseUnixAddress(address, size uintptr) string { return string(getBytes(address, size)[2:]) }

func (s *socket) storeAddress(value netip.AddrPort, address, sizeAddress uintptr) {
	switch {
	case address == 0:
	case s.isTCP:
		raw := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: bits.ReverseBytes16(value.Port())}
		copy(raw.Addr[:], value.Addr().AsSlice())
		*getPointer[unix.RawSockaddrInet4](address), *getPointer[uint32](sizeAddress) = raw, unix.SizeofSockaddrInet4
	default:
		*getPointer[uint16](address), *getPointer[uint32](sizeAddress) = unix.AF_UNIX, 2
	}
}

func (s *socket) bindAddress(address, size uintptr) syscall.Errno {
	name := parseUnixAddress(address, size)
	if s.isTCP {
		s.localAddress = parseInternetAddress(address)
		host := s.localAddress.Addr()
		if host != s.machine.Address && !host.IsLoopback() && !host.IsUnspecified() {
			return unix.EADDRNOTAVAIL
		}
		if s.localAddress.Port() == 0 {
			s.localAddress = netip.AddrPortFrom(host, s.machine.allocatePort())
		}
		name = formatPortName(s.localAddress.Port())
	}
	if s.machine.listeners[name] != nil {
		return unix.EADDRINUSE
	}
	s.name, s.machine.listeners[name] = name, s
	return 0
}

func (s *socket) connectAddress(address, size uintptr) syscall.Errno {
	if s.isTCP {
		s.startConnect(parseInternetAddress(address))
		return unix.EINPROGRESS
	}
	listener := s.machine.listeners[parseUnixAddress(address, size)]
	if listener == nil || !listener.isListening {
		return unix.ECONNREFUSED
	}
	listener.acceptPeer(s)
	return 0
}

// setOption ignores the options that change only the speed.
func (s *socket) setOption(level, name, address uintptr) {
	switch [2]uintptr{level, name} {
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_LINGER}:
		s.resetsOnClose = *getPointer[unix.Linger](address) == unix.Linger{Onoff: 1}
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_KEEPALIVE}:
		s.hasKeepAlive = *getPointer[int32](address) != 0
	case [2]uintptr{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}:
		s.keepAliveIdleTimeout = time.Duration(*getPointer[int32](address)) * time.Second
	case [2]uintptr{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT}:
		s.userTimeout = time.Duration(*getPointer[int32](address)) * time.Millisecond
	}
}

func (s *socket) getOption(level, name, address uintptr) {
	switch [2]uintptr{level, name} {
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_ERROR}:
		*getPointer[int32](address) = int32(s.takeError())
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_PROTOCOL}:
		*getPointer[int32](address) = unix.IPPROTO_TCP
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_TYPE}:
		*getPointer[int32](address) = unix.SOCK_STREAM
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_PEERCRED}:
		*getPointer[unix.Ucred](address) = unix.Ucred{Pid: int32(s.peer.processID)}
	case [2]uintptr{unix.IPPROTO_TCP, unix.TCP_INFO}:
		info := unix.TCPInfo{Unacked: uint32(len(s.inFlight) + len(s.backlog)), Retransmits: uint8(s.retransmitCount)}
		if s.retransmitCount > 0 {
			info.Last_ack_recv = uint32((GetTime() - s.lossTime).Milliseconds())
		}
		*getPointer[unix.TCPInfo](address) = info
	default:
		failUnsupported("getsockopt of level %d and option %d", level, name)
	}
}

func (p *Process) sendWithFiles(s *socket, header *unix.Msghdr) (int, syscall.Errno) {
	var files []*file
	messages, _ := unix.ParseSocketControlMessage(unsafe.Slice(header.Control, header.Controllen))
	for index := range messages {
		descriptors, _ := unix.ParseUnixRights(&messages[index])
		for _, fd := range descriptors {
			if files = append(files, p.getFile(uintptr(fd))); files[len(files)-1] == nil {
				return 0, unix.EBADF
			}
		}
	}
	return s.sendMessage(joinVectors(unsafe.Slice(header.Iov, header.Iovlen)), files)
}

func (p *Process) receiveWithFiles(s *socket, header *unix.Msghdr) (int, syscall.Errno) {
	size, files, errno := s.receiveMessage(unsafe.Slice(header.Iov.Base, header.Iov.Len), false)
	if errno != 0 {
		return 0, errno
	}
	var descriptors []int
	for _, f := range files {
		descriptors = append(descriptors, int(p.addDescriptor(f, 0, true)))
	}
	releaseFiles(files)
	control := unsafe.Slice(header.Control, header.Controllen)
	if header.Flags, header.Namelen, header.Controllen = 0, 0, 0; files != nil {
		header.SetControllen(copy(control, unix.UnixRights(descriptors...)))
	}
	return size, 0
}
