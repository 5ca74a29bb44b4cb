package eventloop

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// muteSlack exceeds a usual iteration. One that starts this shortly before the end of the muting handles
// the passive connections, because its process function may already act on that deadline.
const muteSlack = 200 * time.Microsecond

// passiveSet is a second epoll set inside the loop's, so that one system call mutes any number of connections.
type passiveSet struct {
	epollFD int
	isMuted bool
	muteEnd time.Duration
}

// SetPassive subjects the connection to MutePassiveConns, until its input fills a read. Its events then cost one more system call.
func (c *Conn) SetPassive(isPassive bool) {
	if c.state != stateOpen || c.loop.sources[c.fd].isPassive == isPassive {
		return
	}
	c.changeEpollSet(func(source *source) { source.isPassive = isPassive })
}

func (c *Conn) changeEpollSet(selectSet func(*source)) {
	_ = c.loop.controlDescriptor(unix.EPOLL_CTL_DEL, c.fd, 0) // fails only if the descriptor is not in the set
	selectSet(&c.loop.sources[c.fd])
	if err := c.loop.controlDescriptor(unix.EPOLL_CTL_ADD, c.fd, c.interest); err != nil {
		c.closeWithCause(err)
	}
}

// MutePassiveConns leaves the events of passive connections in the kernel for duration, so that they wake
// nobody. It replaces the previous call.
func (l *Loop) MutePassiveConns(duration time.Duration) {
	if l.passive.muteEnd = 0; duration > 0 {
		l.passive.muteEnd = readMonotonic() + duration
	}
}

// openInnerSet returns a new epoll set, whose events wake the loop.
func (l *Loop) openInnerSet() (fd int, err error) {
	if fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return 0, err
	}
	release := func() { closeDescriptor(fd) }
	if err = l.registerDescriptor(fd, unix.EPOLLIN, source{priority: PriorityClient, release: release}); err != nil {
		release()
	}
	return fd, err
}

func (l *Loop) controlDescriptor(operation, fd int, events uint32) error {
	if fd < len(l.sources) && l.sources[fd].isPassive {
		return controlEpoll(l.passive.epollFD, operation, fd, events)
	}
	if fd < len(l.sources) && l.sources[fd].stage != 0 {
		return controlEpoll(l.stages.epollFDs[l.sources[fd].stage], operation, fd, events)
	}
	return l.poller.controlDescriptor(operation, fd, events)
}

// collectEvents waits as poller.waitForEvents does, and fills l.events from both sets.
func (l *Loop) collectEvents(now, deadline time.Duration) (eventCount int, err error) {
	set := &l.passive
	if isMuted := now < set.muteEnd; isMuted != set.isMuted {
		set.isMuted = isMuted
		if err := enableEpoll(l.poller.epollFD, set.epollFD, !isMuted); err != nil {
			return 0, err
		}
	}
	if set.isMuted {
		deadline = min(deadline, set.muteEnd)
	}
	if eventCount, err = l.poller.waitForEvents(l.events[:l.eventLimit], now, deadline); err != nil {
		return 0, err
	}
	isReady := slices.ContainsFunc(l.events[:eventCount], func(event unix.EpollEvent) bool { return int(event.Fd) == set.epollFD })
	if isReady || set.isMuted && readMonotonic() >= set.muteEnd-muteSlack {
		passiveCount, err := waitEpoll(set.epollFD, l.events[eventCount:][:maxEventCount], 0)
		return eventCount + passiveCount, err
	}
	return eventCount, nil
}
