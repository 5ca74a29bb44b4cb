package eventloop

import (
	"encoding/binary"
	"io"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// StreamWindowSize bounds the bytes of a stream that its receiver has not presented to a handler.
	StreamWindowSize = 128 << 10
	// From maxCarrierBacklog unsent bytes, streams keep their output, and try again after carrierRetryDelay.
	maxCarrierBacklog = 1 << 20
	carrierRetryDelay = time.Millisecond
	// A frame has a kind (1 byte), a stream ID (8), a size (4) and the stallStartTime of its sender's loop (8).
	// Only frameData has a payload.
	frameHeaderSize = 21
)

// hostTimeOffset converts a result of readMonotonic to a time that all processes share.
var hostTimeOffset = func() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano()) - readMonotonic()
}()

type frameKind uint8

const (
	frameOpen frameKind = iota
	frameData
	// frameCredit lets the other side send size more bytes.
	frameCredit
	frameClose
	// framePing is answered with frameEmpty.
	framePing
	frameEmpty
)

// StreamCloseHandler is an optional extension of the Handler of a stream.
type StreamCloseHandler interface {
	// HandleStreamClose reports the other side's Close before any input that it has sent since, on any stream.
	HandleStreamClose()
}

// MultiplexerOptions holds the callbacks of a Multiplexer.
type MultiplexerOptions struct {
	// Accept is that of Listen, for the streams of the other side. It is nil on the side that opens streams.
	Accept func(*Conn) Handler
	// OnInput runs after any input, and OnClose once the socket and its streams are closed.
	OnInput, OnClose func()
}

// Multiplexer carries streams over one socket to another process of this program. Each stream is a Conn with
// its own flow control, and all of them share one system call and one wake-up in an iteration.
type Multiplexer struct {
	options MultiplexerOptions
	carrier *Conn
	streams map[uint64]*Conn
	lastID  uint64
	// stallStartTime is that of the last frame.
	stallStartTime time.Duration
	// retryTimer is scheduled while a stream waits for the carrier.
	retryTimer *Timer
}

// stream is the part of a Conn that takes the place of a socket.
type stream struct {
	multiplexer *Multiplexer
	id          uint64
	// credit is what may still be sent, and uncreditedSize what has arrived since the last frameCredit.
	credit, uncreditedSize int
}

// NewMultiplexer takes the ownership of fd, a connected non-blocking stream socket, also if it fails.
func (l *Loop) NewMultiplexer(fd int, options MultiplexerOptions) (*Multiplexer, error) {
	m := &Multiplexer{options: options, streams: map[uint64]*Conn{}}
	m.retryTimer = l.NewTimer(func() {
		for _, c := range m.streams {
			c.unblockStream()
		}
	})
	return m, l.adoptSocket(fd, PriorityClient, netip.AddrPort{}, func(carrier *Conn) Handler {
		m.carrier, carrier.usesBudgets = carrier, false
		return carrierHandler{m}
	})
}

// OpenStream returns a connection to the Accept function of the other side.
func (m *Multiplexer) OpenStream(handler Handler) *Conn {
	m.lastID++
	m.sendFrame(frameOpen, m.lastID, 0, nil)
	c := m.addStream(m.lastID)
	c.setHandler(handler)
	return c
}

// addStream gives the stream PriorityPeer, so that its output reaches the carrier before that is written.
// It has no half-closed state, which hasEndedInput skips.
func (m *Multiplexer) addStream(id uint64) *Conn {
	m.streams[id] = &Conn{loop: m.carrier.loop, fd: -1, priority: PriorityPeer, hasEndedInput: true, stream: &stream{multiplexer: m, id: id, credit: StreamWindowSize}}
	return m.streams[id]
}

// SendPing makes the other side call SendEmptyFrame.
func (m *Multiplexer) SendPing() { m.sendFrame(framePing, 0, 0, nil) }

// SendEmptyFrame makes the other side call OnInput.
func (m *Multiplexer) SendEmptyFrame() { m.sendFrame(frameEmpty, 0, 0, nil) }

// GetCarrier returns the socket, for pausing or closing it.
func (m *Multiplexer) GetCarrier() *Conn { return m.carrier }

func (m *Multiplexer) sendFrame(kind frameKind, id uint64, size int, payload []byte) {
	header := [frameHeaderSize]byte{byte(kind)}
	binary.LittleEndian.PutUint64(header[1:], id)
	binary.LittleEndian.PutUint32(header[9:], uint32(size))
	binary.LittleEndian.PutUint64(header[13:], uint64(m.carrier.loop.stallStartTime+hostTimeOffset))
	m.carrier.SendBytes(header[:])
	m.carrier.SendBytes(payload)
}

// SendBytes appends data to Output, and calls MarkDirty.
func (c *Conn) SendBytes(data []byte) {
	c.Output = append(c.Output, data...)
	c.MarkDirty()
}

// GetStallDuration is that of the loop. For a stream it includes the time that the input has waited in the other process.
func (c *Conn) GetStallDuration() time.Duration {
	if c.stream == nil {
		return c.loop.GetStallDuration()
	}
	return readMonotonic() - min(c.loop.stallStartTime, c.stream.multiplexer.stallStartTime)
}

type carrierHandler struct{ *Multiplexer }

// HandleInput implements Handler.
func (m carrierHandler) HandleInput(input []byte) (consumed int) {
	for rest := input; len(rest) >= frameHeaderSize; rest = input[consumed:] {
		kind, id, size := frameKind(rest[0]), binary.LittleEndian.Uint64(rest[1:]), int(binary.LittleEndian.Uint32(rest[9:]))
		frameSize := frameHeaderSize
		if kind == frameData {
			frameSize += size
		}
		if len(rest) < frameSize {
			break
		}
		m.stallStartTime = time.Duration(binary.LittleEndian.Uint64(rest[13:])) - hostTimeOffset
		m.handleFrame(kind, id, size, rest[frameHeaderSize:frameSize])
		consumed += frameSize
	}
	m.options.OnInput()
	return consumed
}

func (m *Multiplexer) handleFrame(kind frameKind, id uint64, size int, payload []byte) {
	switch c := m.streams[id]; {
	case kind == framePing:
		m.SendEmptyFrame()
	case kind == frameOpen:
		c = m.addStream(id)
		c.setHandler(m.options.Accept(c))
	case c == nil: // This side has closed the stream.
	case kind == frameClose:
		c.closeWithCause(io.EOF)
		if handler, ok := c.handler.(StreamCloseHandler); ok {
			handler.HandleStreamClose()
		}
	case kind == frameCredit:
		c.stream.credit += size
		c.unblockStream()
	case c.state == stateOpen:
		c.receiveStreamInput(payload)
	}
}

// HandleClose implements Handler.
func (m carrierHandler) HandleClose(error) {
	m.retryTimer.Stop()
	for _, c := range m.streams {
		c.closeWithCause(io.EOF)
	}
	m.options.OnClose()
}

func (c *Conn) receiveStreamInput(input []byte) {
	if c.stream.uncreditedSize += len(input); c.isPaused || c.isResumed {
		c.keptInput = appendWithDoubling(c.keptInput, input)
		return
	}
	c.acceptInput(input)
	c.sendCredit()
}

func (c *Conn) sendCredit() {
	if s := c.stream; !c.isPaused && !c.isResumed && s.uncreditedSize >= StreamWindowSize/2 {
		s.multiplexer.sendFrame(frameCredit, s.id, s.uncreditedSize, nil)
		s.uncreditedSize = 0
	}
}

func (c *Conn) sendStreamOutput() sendResult {
	s, m := c.stream, c.stream.multiplexer
	size := min(c.CountUnsent(), s.credit)
	if size > 0 && m.carrier.CountUnsent() < maxCarrierBacklog {
		m.sendFrame(frameData, s.id, size, c.Output[c.sentSize:][:size])
		s.credit, c.sentSize = s.credit-size, c.sentSize+size
	} else if size > 0 && !m.retryTimer.IsScheduled() {
		m.retryTimer.Reset(carrierRetryDelay)
	}
	if c.CountUnsent() > 0 {
		return sendBlocked
	}
	return sendFinished
}

func (c *Conn) unblockStream() {
	if c.isWriteBlocked {
		c.isWriteBlocked = false
		c.MarkDirty()
	}
}

func (s *stream) sendClose() { s.multiplexer.sendFrame(frameClose, s.id, 0, nil) }

func (s *stream) releaseStream() { delete(s.multiplexer.streams, s.id) }
