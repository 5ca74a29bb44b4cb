package eventloop

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A loop waits in one of two modes (journal/event-loop-wait.md has the measurements).
//
// A raw epoll_pwait2 is the cheapest, but the Go runtime regards the goroutine as running. Its monitor
// thread cannot fall asleep then, and sends preemption signals. Parking in the runtime's poller costs
// three more system calls, and lets that thread sleep until a Go timer or an ordinary system call.
//
// A raw wait does not wake the monitor thread. So the only loop of a process waits raw at a far lower rate
// of waits, unless it has recently noticed that the thread is awake.

const (
	// A loop waits raw after busyWaitCount waits within one of these windows.
	busyWaitCount  = 32
	busyWindow     = 32 * time.Millisecond
	soleLoopWindow = time.Second
	// parkDuration is long because the monitor thread polls about 60 times whenever it wakes during raw waits.
	parkDuration = time.Second
)

var runningLoopCount atomic.Int32

type waitMode struct {
	// canBlock is false if a raw wait would occupy the runtime's only processor.
	canBlock   bool
	neverParks bool

	isRaw bool
	// window is that of the meter that has chosen the raw mode.
	window                   time.Duration
	busyMeter, soleLoopMeter waitMeter
	// parkEnd is the time before which soleLoopMeter has no effect.
	parkEnd time.Duration
	// networkPollTime is the last time at which the runtime was known to poll the network for other goroutines.
	networkPollTime time.Duration
	// startNetworkPoller is runtime.Gosched, which starts a thread for the idle processor. That finds no work, and
	// blocks in the runtime's poller. The runtime does not promise to keep it there, so each window repeats the call.
	startNetworkPoller func()
	goroutineCount     int
}

type waitMeter struct {
	windowStart time.Duration
	waitCount   int
	isBusy      bool
}

func (m *waitMeter) countWait(now, window time.Duration) (isBusy bool) {
	m.waitCount++
	hasHighRate := m.waitCount >= busyWaitCount
	if m.isBusy = m.isBusy || hasHighRate; now-m.windowStart >= window {
		*m = waitMeter{windowStart: now, isBusy: hasHighRate}
	}
	return m.isBusy
}

// updateMode counts one wait and chooses its mode.
func (p *poller) updateMode(now time.Duration) error {
	isRaw := p.busyMeter.countWait(now, busyWindow) && p.canBlock
	hasNetworkPoller := p.window == soleLoopWindow && now-p.networkPollTime < soleLoopWindow
	p.window = busyWindow
	if p.canBlock && runningLoopCount.Load() == 1 && p.soleLoopMeter.countWait(now, soleLoopWindow) && !p.isMonitorAwake(now) {
		isRaw, p.window = true, soleLoopWindow
		if !hasNetworkPoller {
			p.networkPollTime = now
			p.startNetworkPoller()
		}
	} else if now-p.networkPollTime >= busyWindow {
		// While this goroutine never parks, only the monitor thread may be left to poll the network.
		p.networkPollTime = now
		wakeRuntimeMonitor()
	}
	return p.setRaw(isRaw)
}

// isMonitorAwake expects that a new goroutine makes system calls.
func (p *poller) isMonitorAwake(now time.Duration) bool {
	previousCount := p.goroutineCount
	if p.goroutineCount = runtime.NumGoroutine(); p.goroutineCount > previousCount && previousCount > 0 {
		p.parkEnd = now + parkDuration
	}
	return now < p.parkEnd
}

func (p *poller) setRaw(isRaw bool) error {
	if isRaw == p.isRaw {
		return nil
	}
	p.isRaw = isRaw
	return enableEpoll(p.parkFD, p.epollFD, !isRaw && !p.neverParks)
}

// waitRaw returns no event and no error if a signal interrupts it, so that the runtime can preempt the
// caller. The timeout may be Forever.
func (p *poller) waitRaw(epollFD int, events []unix.EpollEvent, timeout time.Duration) (int, error) {
	count, isInterrupted, err := waitEpoll(epollFD, events, timeout)
	if isInterrupted {
		p.parkEnd = readMonotonic() + parkDuration
	}
	return count, err
}

// DisableParking makes an idle loop block its thread in an ordinary system call. Unlike a parked one, it then
// notices its events at once while another loop of the process waits raw. Call it before Run.
func (l *Loop) DisableParking() { l.poller.neverParks = true }

func (p *poller) waitBlocking(events []unix.EpollEvent) (int, error) {
	count, err := unix.EpollWait(p.epollFD, events, -1)
	if errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return count, os.NewSyscallError("epoll_wait", err)
}
