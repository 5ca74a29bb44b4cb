package eventloop

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/prefetch"
)

const (
	// MaxKeptInputSize bounds the unconsumed input of one connection. Handlers enforce lower limits.
	MaxKeptInputSize = 64 << 20
	// closeTimeout is the period after CloseAfterFlush in which some output must be transmitted.
	closeTimeout = 5 * time.Second
)

// ErrInputLimit is the cause of a close when a handler leaves MaxKeptInputSize bytes unconsumed.
var ErrInputLimit = errors.New("unconsumed input exceeds the limit")

// Handler receives the events of one connection.
type Handler interface {
	// HandleInput returns the number of bytes that it consumed. The loop keeps the rest and
	// presents it again with later input. The slice is valid only during the call.
	HandleInput(input []byte) (consumed int)
	// HandleClose is called once, at the end of an iteration and never inside Close. The error
	// is nil after Close or CloseAfterFlush, and io.EOF if the remote side ended its input.
	HandleClose(err error)
}

// DrainHandler is an optional extension of Handler, for back pressure.
type DrainHandler interface {
	// HandleDrain is called when a write empties Output while input is paused.
	HandleDrain()
}

// EndOfInputHandler is an optional extension of Handler. Without it, the end of input has the
// effect of CloseAfterFlush.
type EndOfInputHandler interface {
	// HandleEndOfInput is called once. The handler closes the connection after its last reply.
	HandleEndOfInput()
}

type connState uint8

const (
	stateOpen connState = iota
	// stateFlushing follows CloseAfterFlush. Input is discarded.
	stateFlushing
	// stateLingering discards input until the remote side closes: closing a socket with unread
	// input resets the connection, which can destroy the last reply.
	stateLingering
	stateClosed
)

// Conn is a TCP connection of a Loop. Handlers see only plaintext buffers, also with TLS.
type Conn struct {
	// Output holds the bytes to send. Append to it and call MarkDirty. The loop removes sent bytes
	// at the end of an iteration, so an offset into it is valid only within one iteration.
	Output []byte
	// InputLimit replaces MaxKeptInputSize if it is higher.
	InputLimit int
	// ReadsAfterRemoteClose delays the close after a write that the remote side's close has failed, until the end of the input.
	ReadsAfterRemoteClose bool

	loop          *Loop
	fd            int
	priority      Priority
	remoteAddress netip.AddrPort
	// relayAddress is the local address after MarkRelayed.
	relayAddress      *netip.AddrPort
	handler           Handler
	tls               *tlsLayer  // nil for a plain connection
	diversion         *Diversion // nil after the first input
	keptInput         []byte
	receivedSize      int64  // the bytes that were read from the socket
	inputOffset       int64  // receivedSize before the last read
	sentSize          int    // the prefix of Output that is already in the socket, or encrypted
	sendQueueSize     int    // an upper bound of the bytes that the socket has not transmitted
	spareSize         int    // the share of Loop.spareSize
	interest          uint32 // the events enabled in the epoll set
	readIteration     uint64 // one more than the number of the last iteration that read
	state             connState
	closeCause        error
	closeTimer        *Timer
	abortTimer        *Timer // runs abortIfDelivered
	closingSize       int    // CountUntransmitted when closeTimer was set
	reachabilityTimer *Timer // runs checkReachability
	// requestObjects is nil until readCount reaches prefetchReadCount.
	requestObjects *prefetch.List
	readCount      uint64
	bulkWriteTime  time.Duration // of the last bulk write that sent anything

	isDirty, isWriteBlocked                    bool
	isPaused, isResumed, hasEndedInput         bool
	hasBulkOutput, isLocal                     bool
	usesBudgets, isBulkReader, isInputDeferred bool
	isInLargeConns, wasUsedSinceTrimmed        bool
}

// addConn takes the ownership of fd, also if it fails.
func (l *Loop) addConn(fd int, priority Priority, remoteAddress netip.AddrPort) (*Conn, error) {
	c := &Conn{loop: l, fd: fd, priority: priority, remoteAddress: remoteAddress, interest: unix.EPOLLIN}
	release := func() { closeDescriptor(fd) }
	if err := l.registerDescriptor(fd, c.interest, source{priority: priority, handleEvent: c.handleEvent, release: release}); err != nil {
		release()
		return nil, err
	}
	if priority == PriorityPeer {
		if err := l.addPeerConn(c); err != nil {
			l.unregisterDescriptor(fd)
			release()
			return nil, err
		}
	}
	return c, nil
}

func (c *Conn) setHandler(handler Handler) {
	if c.handler = handler; handler == nil {
		c.CloseAfterFlush()
	}
}

// GetLoop returns the loop that runs the connection.
func (c *Conn) GetLoop() *Loop { return c.loop }

// GetRemoteAddress returns the address of the remote side.
func (c *Conn) GetRemoteAddress() netip.AddrPort { return c.remoteAddress }

// GetLocalAddress returns the address of this side, which is invalid once the connection is closed.
func (c *Conn) GetLocalAddress() netip.AddrPort {
	if c.state == stateClosed {
		return netip.AddrPort{}
	}
	if c.relayAddress != nil {
		return *c.relayAddress
	}
	address, _ := unix.Getsockname(c.fd) // It fails only for an invalid descriptor.
	return convertSocketAddress(address)
}

// HasEndedInput reports whether the remote side has closed the connection, or its sending half.
func (c *Conn) HasEndedInput() bool { return c.hasEndedInput }

// MarkDirty schedules a write of Output. It starts at the end of the iteration, unless it is bulk work.
func (c *Conn) MarkDirty() {
	if !c.isDirty && !c.isWriteBlocked && c.state <= stateFlushing {
		c.isDirty = true
		c.loop.dirtyConns[c.priority] = append(c.loop.dirtyConns[c.priority], c)
	}
}

// CountUnsent returns the number of bytes of Output that the socket has not accepted yet.
func (c *Conn) CountUnsent() int { return len(c.Output) - c.sentSize }

// PauseInput stops the calls of HandleInput. It makes no system call unless more input arrives.
func (c *Conn) PauseInput() { c.isPaused = true }

// ResumeInput ends a pause. The kept bytes are presented again soon, never inside this call.
func (c *Conn) ResumeInput() {
	if !c.isPaused || c.state != stateOpen {
		return
	}
	c.isPaused = false
	if !c.isResumed {
		c.isResumed = true
		c.loop.resumedConns = append(c.loop.resumedConns, c)
	}
}

// CloseAfterFlush stops the calls of HandleInput and closes the connection once Output is sent,
// or after 5 s in which none was transmitted. During a TLS handshake it has the effect of Close.
func (c *Conn) CloseAfterFlush() {
	if c.isInHandshake() {
		c.Close()
	}
	if c.state != stateOpen {
		return
	}
	c.state, c.isPaused, c.keptInput = stateFlushing, false, nil
	c.closeTimer = c.loop.NewTimer(c.closeAfterTimeout)
	c.closeTimer.Reset(closeTimeout)
	c.closingSize = c.CountUntransmitted()
	c.updateInterest()
	c.MarkDirty()
}

func (c *Conn) closeAfterTimeout() {
	if size := c.CountUntransmitted(); size > 0 && size < c.closingSize {
		c.closingSize = size
		c.closeTimer.Reset(closeTimeout)
		return
	}
	if c.state == stateFlushing {
		c.Abort() // The output is incomplete anyway.
	}
	c.Close()
}

// Close closes the connection at the end of the iteration and discards Output. It is idempotent.
func (c *Conn) Close() { c.closeWithCause(nil) }

func (c *Conn) closeWithCause(err error) {
	if c.state == stateClosed {
		return
	}
	if c.state == stateOpen {
		c.closeCause = err
	}
	c.state = stateClosed
	c.loop.closedConns = append(c.loop.closedConns, c)
}

func (c *Conn) handleEvent(events uint32) {
	if events&unix.EPOLLOUT != 0 {
		c.isWriteBlocked = false
		c.MarkDirty()
	}
	switch {
	case events == unix.EPOLLOUT:
	case c.canRead() && c.isBulkReader:
		c.readOrDeferInput()
	case c.canRead():
		c.readInput()
	case events&(unix.EPOLLERR|unix.EPOLLHUP) != 0:
		c.closeWithCause(getSocketError(c.fd, io.EOF))
	default:
		c.updateInterest()
	}
}

func (c *Conn) canRead() bool {
	return !c.isPaused && !c.isInputDeferred && !c.hasEndedInput && !c.isHandshakeRunning() && (!c.isLocal || !c.loop.areClientsCut)
}

func (c *Conn) updateInterest() {
	var interest uint32
	if c.canRead() {
		interest |= unix.EPOLLIN
	}
	if c.isWriteBlocked {
		interest |= unix.EPOLLOUT
	}
	if interest == c.interest || c.state == stateClosed {
		return
	}
	c.interest = interest
	if err := c.loop.controlDescriptor(unix.EPOLL_CTL_MOD, c.fd, interest); err != nil {
		c.closeWithCause(err)
	}
}

// readInput reads at most once in an iteration, except from a peer of a lagging loop. After a pause it lets the handler consume the
// kept bytes first, so that they cannot accumulate.
func (c *Conn) readInput() {
	iteration := c.loop.meter.iterationCount + 1
	if c.state == stateClosed || !c.canRead() || c.readIteration == iteration || (c.isResumed && len(c.keptInput) > 0) {
		return
	}
	if c.diversion != nil && !c.checkPreamble() {
		return
	}
	c.readIteration = iteration
	for c.readSocket() && c.priority == PriorityPeer && c.loop.isLagging && c.loop.budgets.peerInput > 0 && c.state == stateOpen && c.canRead() && !c.isResumed {
		c.loop.budgets.peerInput -= peerReadSize
	}
}

// readSocket reads once, and reports whether that has filled the buffer.
func (c *Conn) readSocket() (isFull bool) {
	buffer := c.loop.readBuffer
	if c.priority == PriorityClient || c.isInHandshake() {
		buffer = buffer[:c.loop.clientReadSize]
	}
	if c.loop.isMemoryScarce && c.usesBudgets {
		buffer = buffer[:min(len(buffer), max(scarceReadSize, len(c.keptInput)))]
	}
	size, errno := receiveBytes(c.fd, buffer)
	if size > 0 && c.priority == PriorityClient {
		c.inputOffset, c.receivedSize = c.receivedSize, c.receivedSize+int64(size)
		c.loop.readLatePeerInput()
	}
	if size == len(buffer) {
		c.loop.hasPendingWork = true // The socket probably holds more.
		c.SetPassive(false)
	}
	switch {
	case isRetryable(errno):
	case errno != 0:
		c.closeWithCause(fmt.Errorf("read: %w", errno))
	case size == 0:
		c.handleEndOfInput()
	case c.state != stateOpen:
	case c.tls != nil:
		c.decryptInput(buffer[:size])
	default:
		c.acceptInput(buffer[:size])
	}
	if size > 0 && c.priority == PriorityClient {
		c.countRead()
	}
	c.isBulkReader = max(size, len(c.keptInput)) >= BulkSize && c.usesBudgets
	return size == len(buffer)
}

func (c *Conn) acceptInput(input []byte) {
	if len(c.keptInput) > 0 {
		c.keptInput = appendWithDoubling(c.keptInput, input)
		input = c.keptInput
	}
	c.presentInput(input)
}

func (c *Conn) presentInput(input []byte) {
	rest := input[c.handler.HandleInput(input):]
	if c.state != stateOpen {
		return
	}
	if len(rest) != len(c.keptInput) || len(rest) != len(input) {
		c.keptInput = append(c.keptInput[:0], rest...)
	}
	if limit := max(MaxKeptInputSize, c.InputLimit); len(rest) > limit {
		c.closeWithCause(fmt.Errorf("%w of %d bytes", ErrInputLimit, limit))
	}
	c.trackBuffers()
}

func (c *Conn) handleEndOfInput() {
	c.hasEndedInput = true
	c.updateInterest()
	handler, hasHandler := c.handler.(EndOfInputHandler)
	switch {
	case c.state == stateLingering:
		c.Close()
	case c.state != stateOpen:
	case hasHandler:
		handler.HandleEndOfInput()
	default:
		c.closeCause = io.EOF
		c.CloseAfterFlush()
	}
}

// sendResult is the reason why a write has ended.
type sendResult uint8

const (
	sendFinished sendResult = iota
	// sendBlocked means that the socket is full.
	sendBlocked
	// sendLimited means that Output exceeds the size that the caller allowed.
	sendLimited
)

// writeOutput sends up to maxSize bytes of Output. With TLS it rounds maxSize up to encryptionChunkSize.
func (c *Conn) writeOutput(maxSize int) sendResult {
	c.isDirty = false
	if c.state > stateFlushing {
		return sendFinished
	}
	hadOutput := c.CountUnsent() > 0 || c.hasTLSSession() && len(c.tls.output) > 0
	if c.usesBudgets && c.relayAddress == nil && !c.isLocal {
		c.watchReachability()
	}
	result, err := c.sendOutput(maxSize)
	if err != nil {
		if c.ReadsAfterRemoteClose && c.state == stateOpen && c.canRead() && (errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET)) {
			c.isWriteBlocked = true
			return sendBlocked
		}
		c.closeWithCause(fmt.Errorf("write: %w", err))
		return sendFinished
	}
	// Compacting only when half is sent keeps the cost of the copies linear. Output that is still
	// draining would be copied in vain, so it waits until four fifths are sent.
	if c.sentSize >= c.CountUnsent() && (result != sendLimited || c.sentSize >= 4*c.CountUnsent()) {
		c.Output, c.sentSize = c.Output[:copy(c.Output, c.Output[c.sentSize:])], 0
	}
	c.trackBuffers()
	if c.hasBulkOutput && result == sendFinished {
		c.hasBulkOutput = false
		c.offerOutputBuffer()
	}
	c.isWriteBlocked = result == sendBlocked
	if c.isWriteBlocked || c.interest&unix.EPOLLOUT != 0 {
		c.updateInterest()
	}
	switch {
	case result != sendFinished || c.state == stateClosed:
	case c.state == stateFlushing && c.hasEndedInput:
		c.Close()
	case c.state == stateFlushing:
		c.state = stateLingering
		shutDownOutput(c.fd)
	case c.isPaused && hadOutput:
		if handler, ok := c.handler.(DrainHandler); ok {
			c.loop.hasPendingWork = true
			handler.HandleDrain()
		}
	}
	return result
}

func (c *Conn) sendOutput(maxSize int) (sendResult, error) {
	if c.tls != nil {
		return c.sendEncrypted(maxSize)
	}
	if c.CountUnsent() == 0 {
		return sendFinished, nil
	}
	size, errno := sendBytes(c.fd, c.Output[c.sentSize:][:min(c.CountUnsent(), maxSize)])
	if isRetryable(errno) {
		return sendBlocked, nil
	} else if errno != 0 {
		return sendFinished, errno
	}
	c.sentSize += size
	c.sendQueueSize += size
	switch {
	case c.CountUnsent() == 0:
		return sendFinished, nil
	case size == maxSize:
		return sendLimited, nil
	}
	return sendBlocked, nil
}

// releaseSocket frees the socket of a closed connection and notifies its handler.
func (c *Conn) releaseSocket() {
	c.loop.unregisterDescriptor(c.fd)
	if c.priority == PriorityPeer {
		c.loop.removePeerConn(c)
	}
	c.closeOrDeferDescriptor()
	for _, timer := range []*Timer{c.closeTimer, c.abortTimer, c.reachabilityTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	if c.isInHandshake() {
		close(c.tls.handshake.aborted)
	}
	c.freeBuffers()
	if c.handler != nil {
		c.handler.HandleClose(c.closeCause)
	}
}
