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
	// A loop is busy after busyWaitCount waits within busyWindow, or one that returns as many events: a
	// saturated loop waits rarely.
	busyWindow    = 32 * time.Millisecond
	busyWaitCount = 32
	// From frequentWaitCount waits within busyWindow, setting the timerfd for each costs more than its early expiries.
	frequentWaitCount = 4
	// maxBlockDuration bounds a raw wait, so that a loop without events returns to the idle mode.
	maxBlockDuration = 10 * time.Millisecond
	// A timeout passed to epoll_pwait2 starts and cancels a kernel timer in every wait. From
	// minTimerFDTimeout on, several waits are likely to share the deadline, so they share the timerfd.
	minTimerFDTimeout = 500 * time.Microsecond
	// timerSlack is the delay by which the timerfd may miss a deadline. It is the kernel's default for epoll.
	timerSlack = 50 * time.Microsecond
)

// poller waits for events in one of two ways (journal/event-loop-wait.md has the measurements).
//
// A busy loop blocks in a raw epoll_pwait2. That is the cheapest wake-up, but the Go runtime
// regards the goroutine as running, so its monitor thread polls and sends preemption signals.
// An idle loop parks in the runtime's poller, with its timeout in a timerfd. With no Go timer
// and no ordinary system call, the monitor thread stays asleep.
type poller struct {
	epollFD int
	// peerFD is an epoll set of only the peer connections. Polling it touches no idle socket.
	peerFD int
	// timerFD must be in the set of epollFD, edge-triggered. It does not expire before timerDeadline.
	timerFD       int
	timerDeadline time.Duration
	// parkFD is an epoll set of epollFD, and is itself in the runtime's poller. While
	// the loop is busy, epollFD is disabled in it, so that events wake no second thread.
	parkFD   int
	parkFile *os.File
	parkConn syscall.RawConn
	// canBlock is false if a raw wait would occupy the runtime's only processor.
	canBlock bool
	canPark  bool

	isBusy            bool
	windowStart       time.Duration
	windowWaitCount   int
	hasParkedInWindow bool

	// The fields below are the arguments and results of pollParked, which is bound once to
	// pollParkedFunc so that a wait does not allocate.
	pollParkedFunc func(uintptr) bool
	events         []unix.EpollEvent
	eventCount     int
	err            error
}

func newPoller() (*poller, error) {
	p := &poller{epollFD: -1, peerFD: -1, timerFD: -1, canBlock: runtime.GOMAXPROCS(0) > 1, canPark: true}
	p.pollParkedFunc = p.pollParked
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
	if p.peerFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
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
	closeDescriptor(p.peerFD)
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
	eventCount, err := p.waitInMode(events, now, max(deadline-now, 0))
	if eventCount >= busyWaitCount {
		p.windowWaitCount = busyWaitCount
	}
	return eventCount, err
}

func (p *poller) waitInMode(events []unix.EpollEvent, now, timeout time.Duration) (int, error) {
	if p.isBusy {
		timeout = min(timeout, maxBlockDuration)
	}
	if timeout == 0 || p.isBusy && timeout < minTimerFDTimeout {
		return waitEpoll(p.epollFD, events, timeout)
	}
	if err := p.armTimer(now, timeout); err != nil {
		return 0, err
	}
	if p.isBusy {
		return waitEpoll(p.epollFD, events, Forever)
	}
	if !p.canPark {
		return blockInEpoll(p.epollFD, events)
	}
	p.events = events
	if err := p.parkConn.Read(p.pollParkedFunc); err != nil {
		return 0, fmt.Errorf("park in the runtime's poller: %w", err)
	}
	return p.eventCount, p.err
}

// armTimer makes timerFD expire within timeout. A loop that wakes often keeps an earlier expiry, which costs it one more iteration.
func (p *poller) armTimer(now, timeout time.Duration) error {
	if (p.isBusy || p.windowWaitCount >= frequentWaitCount) && now < p.timerDeadline && p.timerDeadline <= now+timeout+timerSlack {
		return nil
	}
	p.timerDeadline = now + timeout
	return setTimerFD(p.timerFD, timeout)
}

// pollParked reports whether the wait is over. The runtime calls it before it parks the
// goroutine and after each wake-up.
func (p *poller) pollParked(uintptr) bool {
	p.eventCount, p.err = waitEpoll(p.epollFD, p.events, 0)
	if p.eventCount > 0 || p.err != nil {
		return true
	}
	p.hasParkedInWindow = true
	return false
}

// updateMode counts one wait and chooses the mode from the rate of waits.
func (p *poller) updateMode(now time.Duration) error {
	p.windowWaitCount++
	hasHighRate := p.windowWaitCount >= busyWaitCount
	if now-p.windowStart < busyWindow {
		return p.setBusy(p.isBusy || hasHighRate)
	}
	if !p.hasParkedInWindow {
		// While this goroutine never parks, only the monitor thread polls the network for the
		// other goroutines, and raw system calls leave that thread asleep for up to a minute.
		wakeRuntimeMonitor()
	}
	p.windowStart, p.windowWaitCount, p.hasParkedInWindow = now, 0, false
	return p.setBusy(hasHighRate)
}

func (p *poller) setBusy(isBusy bool) error {
	if isBusy == p.isBusy || !p.canBlock {
		return nil
	}
	if p.isBusy = isBusy; !p.canPark {
		return nil
	}
	events := uint32(unix.EPOLLIN)
	if isBusy {
		events = 0
	}
	return controlEpoll(p.parkFD, unix.EPOLL_CTL_MOD, p.epollFD, events)
}
