package eventloop

import "golang.org/x/sys/unix"

// WatchEvent calls onSignal after each write to an eventfd, which never has to be read. The caller keeps
// the ownership of fd, and calls UnwatchEvent before it closes fd.
func (l *Loop) WatchEvent(fd int, onSignal func()) error {
	return l.registerDescriptor(fd, unix.EPOLLIN|unix.EPOLLET, source{priority: priorityWatch, handleEvent: func(uint32) { onSignal() }})
}

// UnwatchEvent reverts WatchEvent.
func (l *Loop) UnwatchEvent(fd int) { l.unregisterDescriptor(fd) }
