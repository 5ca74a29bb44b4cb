package eventloop

import "golang.org/x/sys/unix"

// WatchSignals calls onSignal after any number of writes to the eventfd fd. It is edge-triggered, so fd is never read.
// The caller keeps the ownership of fd.
func (l *Loop) WatchSignals(fd int, onSignal func()) error {
	return l.registerDescriptor(fd, unix.EPOLLIN|unix.EPOLLET, source{priority: priorityWatch, handleEvent: func(uint32) { onSignal() }})
}

// UnwatchSignals ends a WatchSignals.
func (l *Loop) UnwatchSignals(fd int) { l.unregisterDescriptor(fd) }
