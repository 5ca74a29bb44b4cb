package eventloop

import (
	"slices"

	"golang.org/x/sys/unix"
)

// A process can be stopped, with its clocks, between two reads of one iteration. The message that deposes it
// must still be handled before any request that arrived after that message.

// latePeerInput is the state of readLatePeerInput.
type latePeerInput struct {
	events []unix.EpollEvent
	conns  []*Conn
	// spareBuffer replaces Loop.readBuffer, which holds the client's input.
	spareBuffer []byte
	// wasRead is true if this iteration has read such input.
	wasRead bool
}

// readLatePeerInput handles what peers have sent since the iteration began. It runs between the read of a client's input and its handler.
func (l *Loop) readLatePeerInput() {
	state := &l.latePeerInput
	if len(l.peerConns) == 0 {
		return
	}
	state.events = slices.Grow(state.events[:0], len(l.peerConns))[:len(l.peerConns)]
	// With a timeout of 0, no signal interrupts the call, and it fails only for an invalid argument.
	eventCount, err := waitEpoll(l.poller.peerFD, state.events, 0)
	if err != nil {
		panic(err)
	}
	if eventCount == 0 {
		return
	}
	if state.spareBuffer == nil {
		state.spareBuffer = make([]byte, len(l.readBuffer))
	}
	// A handler may close connections, which changes peerConns.
	state.conns, state.wasRead = append(state.conns[:0], l.peerConns...), true
	l.readBuffer, state.spareBuffer = state.spareBuffer, l.readBuffer
	for _, conn := range state.conns {
		if slices.ContainsFunc(state.events[:eventCount], func(event unix.EpollEvent) bool { return int(event.Fd) == conn.fd }) {
			conn.readIteration = 0
			conn.readInput()
		}
	}
	l.readBuffer, state.spareBuffer = state.spareBuffer, l.readBuffer
	clear(state.conns)
}

func (l *Loop) addPeerConn(conn *Conn) error {
	err := controlEpoll(l.poller.peerFD, unix.EPOLL_CTL_ADD, conn.fd, unix.EPOLLIN)
	if err == nil {
		l.peerConns = append(l.peerConns, conn)
	}
	return err
}

// removePeerConn must precede the close of the descriptor.
func (l *Loop) removePeerConn(conn *Conn) {
	_ = controlEpoll(l.poller.peerFD, unix.EPOLL_CTL_DEL, conn.fd, 0) // fails only if the descriptor is not in the set
	l.peerConns = slices.DeleteFunc(l.peerConns, func(other *Conn) bool { return other == conn })
}

// FlushPeers writes to the peers now instead of at the end of the iteration. Only the process function may call it.
func (l *Loop) FlushPeers() { drainConns(&l.dirtyConns[PriorityPeer], (*Conn).writeOrDeferOutput) }

// PollPeers handles the input of peers that has arrived during this iteration. Only the process function may call it.
func (l *Loop) PollPeers() { l.readLatePeerInput() }
