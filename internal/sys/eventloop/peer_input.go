package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A process can be stopped, with its clocks, between two reads of one iteration. The message that deposes it
// must still be handled before any request that arrived after that message.

// latePeerInput is the state of readLatePeerInput.
type latePeerInput struct {
	descriptors []unix.PollFd
	conns       []*Conn
	// spareBuffer replaces Loop.readBuffer, which holds the client's input.
	spareBuffer []byte
	// wasRead is true if this iteration has read such input.
	wasRead bool
}

// readLatePeerInput handles what peers have sent since the iteration began. It runs between the read of a client's input and its handler.
func (l *Loop) readLatePeerInput() {
	state := &l.latePeerInput
	state.descriptors = state.descriptors[:0]
	for _, conn := range l.peerConns {
		state.descriptors = append(state.descriptors, unix.PollFd{Fd: int32(conn.fd), Events: unix.POLLIN})
	}
	if len(state.descriptors) == 0 || !pollDescriptors(state.descriptors) {
		return
	}
	if state.spareBuffer == nil {
		state.spareBuffer = make([]byte, len(l.readBuffer))
	}
	// A handler may close connections, which changes peerConns.
	state.conns, state.wasRead = append(state.conns[:0], l.peerConns...), true
	l.readBuffer, state.spareBuffer = state.spareBuffer, l.readBuffer
	for index, conn := range state.conns {
		if state.descriptors[index].Revents != 0 {
			conn.readIteration = 0
			conn.readInput()
		}
	}
	l.readBuffer, state.spareBuffer = state.spareBuffer, l.readBuffer
	clear(state.conns)
}

// pollDescriptors reports whether any of descriptors is ready, without waiting and without the Go scheduler.
func pollDescriptors(descriptors []unix.PollFd) bool {
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptors[0])), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != unix.EINTR {
			return count != 0
		}
	}
}
