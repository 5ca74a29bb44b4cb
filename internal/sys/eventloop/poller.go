package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A timeout passed to epoll_pwait2 starts and cancels a kernel timer in every wait. From
	// minTimerFDTimeout on, several waits are likely to share the deadline, so they share the timerfd.
	minTimerFDTimeout = 500 * time.Microsecond
	// timerSlack is the delay by which the timerfd may miss a deadline. It is the kernel's default for epoll.
	timerSlack = 50 * time.Microsecond
)

// poller waits for events, in the mode that wait_mode.go chooses.
type poller struct {
	epollFD int
	// timerFD must be in the set of epollFD, edge-triggered. It does not expire before timerDeadline.
	timerFD       int
	timerDeadline time.Duration
	// parkFD is an epoll set of epollFD, and is itself in the runtime's poller. While
	// the loop waits raw, epollFD is disabled in it, so that events wake no second thread.
	parkFD   int
	parkFile *os.File
	parkConn syscall.RawConn
	waitMode

	// The fields below are the arguments and results of pollParked, which is bound once to
	// pollParkedFunc so that a wait does not allocate.
	pollParkedFunc func(uintptr) bool
	events         []unix.EpollEvent
	hasParked      bool
	eventCount     int
	err            error
}

func newPoller() (*poller, error) {
	p := &poller{epollFD: -1, timerFD: -1, waitMode: waitMode{canBlock: runtime.GOMAXPROCS(0) > 1}}
	p.pollParkedFunc, p.startNetworkPoller = p.pollParked, runtime.Gosched
	if err := p.openDescriptors(); err != nil {
		p.close()
		return nil, fmt.Errorf("create event loop descriptors: %w", err)
	}
	return p, nil
}

func (p *poller) openDescriptors() (err error) {
	if p.epollFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if p.timerFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return err
	}
	if p.parkFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	// os.NewFile adds only a non-blocking descriptor to the runtime's poller.
	nonblockErr := unix.SetNonblock(p.parkFD, true)
	p.parkFile = os.NewFile(uintptr(p.parkFD), "epoll")
	p.parkConn, err = p.parkFile.SyscallConn()
	return errors.Join(nonblockErr, err, controlEpoll(p.parkFD, unix.EPOLL_CTL_ADD, p.epollFD, unix.EPOLLIN))
}

func (p *poller) close() {
	_ = p.parkFile.Close()
	closeDescriptor(p.timerFD)
	closeDescriptor(p.epollFD)
}

func (p *poller) controlDescriptor(operation, fd int, events uint32) error {
	return controlEpoll(p.epollFD, operation, fd, events)
}

// waitForEvents fills events and returns their number. It may return 0 before deadline.
func (p *poller) waitForEvents(events []unix.EpollEvent, now, deadline time.Duration) (int, error) {
	if err := p.updateMode(now); err != nil {
		return 0, err
	}
	timeout := max(deadline-now, 0)
	if p.isRaw {
		timeout = min(timeout, p.window/2) // A loop without events must come to park.
	}
	if timeout == 0 || p.isRaw && timeout < minTimerFDTimeout {
		return p.waitRaw(p.epollFD, events, timeout)
	}
	if err := p.armTimer(now, timeout); err != nil {
		return 0, err
	}
	if p.isRaw {
		return p.waitRaw(p.epollFD, events, Forever)
	}
	if p.neverParks {
		return p.waitBlocking(events)
	}
	p.events, p.hasParked = events, false
	if err := p.parkConn.Read(p.pollParkedFunc); err != nil {
		return 0, fmt.Errorf("park in the runtime's poller: %w", err)
	}
	if p.hasParked {
		p.networkPollTime = readMonotonic()
	}
	return p.eventCount, p.err
}

// armTimer makes timerFD expire within timeout. An expiry in vain costs far more than the system call, so
// it keeps an earlier one only in the second half of timeout, which an event is likely to precede.
func (p *poller) armTimer(now, timeout time.Duration) error {
	if p.isRaw && now+timeout/2 < p.timerDeadline && p.timerDeadline <= now+timeout+timerSlack {
		return nil
	}
	p.timerDeadline = now + timeout
	return setTimerFD(p.timerFD, timeout)
}

// pollParked reports whether the wait is over. The runtime calls it before it parks the
// goroutine and after each wake-up.
func (p *poller) pollParked(uintptr) bool {
	p.eventCount, p.err = p.waitRaw(p.epollFD, p.events, 0)
	if p.eventCount > 0 || p.err != nil {
		return true
	}
	p.hasParked = true
	return false
}
