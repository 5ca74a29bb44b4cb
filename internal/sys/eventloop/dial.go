package eventloop

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// dialer is one connection attempt.
type dialer struct {
	loop     *Loop
	address  string
	timeout  time.Duration
	priority Priority
	done     func(*Conn, error) Handler // nil once it has been called
	timer    *Timer
	resolved netip.AddrPort
	fd       int // -1 unless a connect is in progress
}

// Dial connects to address, a host and a port. It calls done once, on the loop and never inside
// this call, with a connection or an error. The result of done is treated as in Listen, and is
// ignored after an error.
//
// The name resolution and the connect each have timeout. The next Dial of address uses a resolution that has ended later.
func (l *Loop) Dial(address string, timeout time.Duration, priority Priority, done func(*Conn, error) Handler) {
	d := &dialer{loop: l, address: address, timeout: timeout, priority: priority, done: done, fd: -1}
	d.timer = l.NewTimer(func() { d.finishDial(nil, fmt.Errorf("no answer within %v: %w", timeout, os.ErrDeadlineExceeded)) })
	d.timer.Reset(timeout)
	if resolved, err := netip.ParseAddrPort(address); err == nil {
		l.Post(func() { d.startConnect(resolved) })
		return
	}
	if resolved, found := l.lateResolutions[address]; found {
		delete(l.lateResolutions, address)
		l.Post(func() { d.startConnect(resolved) })
		return
	}
	go func() {
		resolved, err := l.resolveName(address)
		l.Post(func() { d.handleResolution(resolved, err) })
	}()
}

func (d *dialer) handleResolution(resolved netip.AddrPort, err error) {
	switch {
	case err != nil:
		d.finishDial(nil, err)
	case d.done == nil:
		d.loop.lateResolutions[d.address] = resolved
	default:
		d.timer.Reset(d.timeout)
		d.startConnect(resolved)
	}
}

func (d *dialer) startConnect(address netip.AddrPort) {
	if d.done == nil {
		return
	}
	fd, socketAddress, err := openSocket(address)
	if err != nil {
		d.finishDial(nil, err)
		return
	}
	release := func() { closeDescriptor(fd) }
	if err = unix.Connect(fd, socketAddress); err == nil || errors.Is(err, unix.EINPROGRESS) {
		err = d.loop.registerDescriptor(fd, unix.EPOLLOUT, source{priority: PriorityPeer, handleEvent: d.handleEvent, release: release})
	}
	if err != nil {
		release()
		d.finishDial(nil, err)
		return
	}
	d.fd, d.resolved = fd, address
}

func (d *dialer) handleEvent(uint32) {
	if err := getSocketError(d.fd, nil); err != nil {
		d.finishDial(nil, err)
		return
	}
	fd := d.fd
	d.fd = -1
	d.loop.unregisterDescriptor(fd)
	d.finishDial(d.loop.addConn(fd, d.priority, d.resolved))
}

func (d *dialer) finishDial(conn *Conn, err error) {
	done := d.done
	if done == nil {
		return
	}
	d.done = nil
	d.timer.Stop()
	if d.fd >= 0 {
		d.loop.unregisterDescriptor(d.fd)
		closeDescriptor(d.fd)
	}
	if err != nil {
		done(nil, fmt.Errorf("connect to %s: %w", d.address, err))
		return
	}
	conn.setHandler(done(conn, nil))
}
