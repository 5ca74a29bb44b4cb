package simkernel

import (
	"encoding/binary"
	"math"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// wakeLatency is the least duration of a wait for events, so that a busy loop lets the time advance.
const wakeLatency = 4 * time.Microsecond

// epoll is an epoll set.
type epoll struct {
	notifier
	members map[uintptr]*watch
	// ready holds the watches that may have events, oldest first.
	ready []*watch
}

// watch is one member of an epoll set.
type watch struct {
	set      *epoll
	fd       uintptr
	object   object
	event    unix.EpollEvent
	isQueued bool
}

func (w *watch) getEvents() uint32 {
	return w.object.getEvents() & (w.event.Events | unix.EPOLLERR | unix.EPOLLHUP)
}

func (w *watch) markReady() {
	if w.getEvents() == 0 {
		return
	}
	if !w.isQueued {
		w.isQueued, w.set.ready = true, append(w.set.ready, w)
	}
	w.set.notifyWatchers()
}

func (w *watch) removeWatch() {
	isSelf, n := func(other *watch) bool { return other == w }, w.object.getNotifier()
	w.set.ready, n.watches = slices.DeleteFunc(w.set.ready, isSelf), slices.DeleteFunc(n.watches, isSelf)
	delete(w.set.members, w.fd)
}

func (e *epoll) getEvents() uint32 {
	if slices.ContainsFunc(e.ready, func(w *watch) bool { return w.getEvents() != 0 }) {
		return unix.EPOLLIN
	}
	return 0
}

func (e *epoll) closeObject() {
	for _, w := range e.members {
		w.removeWatch()
	}
}

func (e *epoll) controlMember(operation, fd uintptr, f *file, event *unix.EpollEvent) syscall.Errno {
	w := e.members[fd]
	switch {
	case operation == unix.EPOLL_CTL_ADD && w != nil:
		return unix.EEXIST
	case operation == unix.EPOLL_CTL_ADD:
		w = &watch{set: e, fd: fd, object: f.object}
		n := f.object.getNotifier()
		e.members[fd], n.watches = w, append(n.watches, w)
	case w == nil:
		return unix.ENOENT
	case operation == unix.EPOLL_CTL_DEL:
		w.removeWatch()
		return 0
	}
	w.event = *event
	w.markReady()
	return 0
}

// collectEvents moves each reported level-triggered watch to the end of the queue, as Linux does.
func (e *epoll) collectEvents(events []unix.EpollEvent) (count int) {
	visitedCount := 0
	for limit := len(e.ready); visitedCount < limit && count < len(events); visitedCount++ {
		w := e.ready[visitedCount]
		readyEvents := w.getEvents()
		if readyEvents != 0 {
			events[count] = w.event
			events[count].Events = readyEvents
			count++
		}
		if w.isQueued = readyEvents != 0 && w.event.Events&unix.EPOLLET == 0; w.isQueued {
			e.ready = append(e.ready, w)
		}
	}
	e.ready = slices.Delete(e.ready, 0, visitedCount)
	return count
}

// waitForEvents takes a negative timeout for none.
func (p *Process) waitForEvents(e *epoll, events []unix.EpollEvent, timeout time.Duration) int {
	for deadline := GetTime() + timeout; e.getEvents() == 0 && (timeout < 0 || GetTime() < deadline); {
		if timeout < 0 {
			e.waitForWake()
		} else {
			p.kernel.waitUntilTime(&e.waitQueue, deadline)
		}
	}
	if timeout != 0 || e.getEvents() != 0 {
		p.kernel.sleepFor(p.kernel.drawLatency(wakeLatency) + p.Machine.LoopLag)
	}
	return e.collectEvents(events)
}

// counter is an eventfd or a timerfd.
type counter struct {
	notifier
	value uint64
	// expiry is used only by a timerfd.
	expiry timer
}

func (c *counter) getEvents() uint32 {
	if c.value > 0 {
		return unix.EPOLLIN
	}
	return 0
}

func (c *counter) addValue(increment uint64) {
	c.value += increment
	c.notifyWatchers()
}

func (c *counter) readBytes(buffer []byte) (int, syscall.Errno) {
	if c.value == 0 {
		return 0, unix.EAGAIN
	}
	binary.NativeEndian.PutUint64(buffer, c.value)
	c.value = 0
	return 8, 0
}

func (c *counter) writeBytes(data []byte) (int, syscall.Errno) {
	c.addValue(binary.NativeEndian.Uint64(data))
	return 8, 0
}

func (p *Process) setTimer(c *counter, flags uintptr, setting *unix.ItimerSpec) {
	if flags != 0 || setting.Interval.Nano() != 0 {
		failUnsupported("an absolute or periodic timerfd")
	}
	if c.value = 0; setting.Value.Nano() == 0 {
		p.kernel.stopTimer(&c.expiry)
	} else {
		p.kernel.resetTimer(&c.expiry, time.Duration(setting.Value.Nano()))
	}
}

// pollFiles supports no wait.
func (p *Process) pollFiles(entries []unix.PollFd, timeout *unix.Timespec) (count uintptr) {
	if timeout == nil || timeout.Nano() != 0 {
		failUnsupported("ppoll with a timeout")
	}
	for index := range entries {
		entry := &entries[index]
		if entry.Revents = int16(p.getFile(uintptr(entry.Fd)).object.getEvents()) & (entry.Events | unix.POLLERR | unix.POLLHUP); entry.Revents != 0 {
			count++
		}
	}
	return count
}

func (p *Process) handleEventCall(c *call) (uintptr, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_EPOLL_PWAIT, sysEpollWait:
		e, found := getObject[*epoll](p, a[0])
		if !found {
			return 0, unix.EBADF
		}
		timeout := time.Duration(int32(a[3])) * time.Millisecond
		if c.trap == unix.SYS_EPOLL_PWAIT2 {
			if timeout = -1; a[3] != 0 {
				timeout = time.Duration(getPointer[unix.Timespec](a[3]).Nano())
			}
		}
		return uintptr(p.waitForEvents(e, getSlice[unix.EpollEvent](a[1], a[2]), timeout)), 0
	case unix.SYS_EPOLL_CTL:
		e, found := getObject[*epoll](p, a[0])
		if !found || p.getFile(a[2]) == nil {
			return 0, unix.EBADF
		}
		return 0, e.controlMember(a[1], a[2], p.getFile(a[2]), getPointer[unix.EpollEvent](a[3]))
	case unix.SYS_TIMERFD_SETTIME:
		timerFile, found := getObject[*counter](p, a[0])
		if !found {
			return 0, unix.EBADF
		}
		p.setTimer(timerFile, a[1], getPointer[unix.ItimerSpec](a[2]))
		return 0, 0
	case unix.SYS_EPOLL_CREATE1:
		return p.openObject(&epoll{members: map[uintptr]*watch{}}, a[0]), 0
	case unix.SYS_EVENTFD2:
		return p.openObject(&counter{value: uint64(a[0])}, a[1]), 0
	case unix.SYS_TIMERFD_CREATE:
		timerFile := &counter{}
		timerFile.expiry.callback = func() { timerFile.addValue(1) }
		return p.openObject(timerFile, a[1]), 0
	case unix.SYS_PPOLL:
		return p.pollFiles(getSlice[unix.PollFd](a[0], a[1]), getPointer[unix.Timespec](a[2])), 0
	}
	return p.handleSocketCall(c)
}

// pollHandle is the state of a descriptor in the poller of the Go runtime.
type pollHandle struct {
	object    object
	isClosing bool
	// readDeadline and writeDeadline are true times.
	readDeadline, writeDeadline time.Duration
}

// The results of internal/poll.
const (
	pollSuccess = iota
	pollClosing
	pollTimeout
)

const noDeadline time.Duration = math.MaxInt64

// PollOpen implements syscall.SimulatedKernel, as do the following methods.
func (p *Process) PollOpen(fd uintptr) (handle uintptr, errno int) {
	o := p.getFile(fd).object
	if _, isRegular := o.(*openInode); isRegular {
		return 0, int(unix.EPERM)
	}
	p.kernel.pollHandles = append(p.kernel.pollHandles, &pollHandle{object: o, readDeadline: noDeadline, writeDeadline: noDeadline})
	return uintptr(len(p.kernel.pollHandles) - 1), 0
}

// PollClose frees handle.
func (p *Process) PollClose(handle uintptr) { p.kernel.pollHandles[handle] = nil }

// PollUnblock ends all waits of handle.
func (p *Process) PollUnblock(handle uintptr) {
	h := p.kernel.pollHandles[handle]
	h.isClosing = true
	h.object.getNotifier().wakeAll()
}

// PollSetDeadline takes 0 for no timeout, and the mode 'r', 'w' or their sum.
func (p *Process) PollSetDeadline(handle uintptr, timeout int64, mode int) {
	h, deadline := p.kernel.pollHandles[handle], noDeadline
	if timeout != 0 {
		deadline = GetTime() + min(time.Duration(timeout), noDeadline/2)
	}
	if mode != 'w' {
		h.readDeadline = deadline
	}
	if mode != 'r' {
		h.writeDeadline = deadline
	}
	h.object.getNotifier().wakeAll()
}

func (h *pollHandle) selectMode(mode int) (deadline time.Duration, events uint32) {
	if mode == 'r' {
		return h.readDeadline, unix.EPOLLIN | unix.EPOLLERR | unix.EPOLLHUP
	}
	return h.writeDeadline, unix.EPOLLOUT | unix.EPOLLERR | unix.EPOLLHUP
}

// PollReset returns the error that a wait would return at once.
func (p *Process) PollReset(handle uintptr, mode int) int {
	h := p.kernel.pollHandles[handle]
	if h.isClosing {
		return pollClosing
	}
	if deadline, _ := h.selectMode(mode); GetTime() >= deadline {
		return pollTimeout
	}
	return pollSuccess
}

// PollWait blocks until the descriptor is ready for mode.
func (p *Process) PollWait(handle uintptr, mode int) int {
	for h := p.kernel.pollHandles[handle]; ; {
		deadline, events := h.selectMode(mode)
		if result := p.PollReset(handle, mode); result != pollSuccess || h.object.getEvents()&events != 0 {
			return result
		}
		if queue := &h.object.getNotifier().waitQueue; deadline == noDeadline {
			queue.waitForWake()
		} else {
			p.kernel.waitUntilTime(queue, deadline)
		}
	}
}
