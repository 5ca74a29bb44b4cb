package eventloop

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Handlers bound the bytes that their connections hold. This file bounds the capacity beyond those
// bytes, and reports the bytes that have moved on to the kernel.

const (
	// maxIdleBufferSize is the capacity that a connection keeps however long it is unused.
	maxIdleBufferSize = 1 << 10
	trimInterval      = time.Second
	// maxSpareSize bounds the total capacity of the client buffers that are less than half full.
	maxSpareSize = 64 << 20
	// scarceReadSize bounds the first read of a request while memory is scarce.
	scarceReadSize = 4 << 10
	// minSendQueueSize is the precision of MeasureSendQueue, and the output between two of its system calls.
	minSendQueueSize = 16 << 10
)

// getSpareSize returns the capacity of a large buffer that is less than half full, and otherwise 0.
func getSpareSize(buffer []byte) int {
	if cap(buffer) <= max(maxIdleBufferSize, 2*len(buffer)) {
		return 0
	}
	return cap(buffer)
}

// appendWithDoubling copies the bytes of a growing buffer twice in total, where append copies them five times.
func appendWithDoubling(buffer, data []byte) []byte {
	if len(buffer)+len(data) > cap(buffer) {
		buffer = append(make([]byte, 0, 2*len(buffer)+len(data)), buffer...)
	}
	return append(buffer, data...)
}

func shrinkBuffer(buffer *[]byte) {
	if getSpareSize(*buffer) > 0 {
		*buffer = append([]byte(nil), *buffer...)
	}
}

// trackBuffers records a use of the connection's buffers. It keeps their contents and lengths.
func (c *Conn) trackBuffers() {
	c.wasUsedSinceTrimmed = true
	if !c.isInLargeConns {
		if !c.hasLargeBuffer() {
			return
		}
		c.isInLargeConns = true
		c.loop.largeConns = append(c.loop.largeConns, c)
		c.loop.scheduleTrim()
	}
	if c.updateSpareSize(); c.spareSize > 0 && c.loop.spareSize > maxSpareSize {
		c.shrinkBuffers()
	}
}

func (c *Conn) hasLargeBuffer() bool {
	return max(cap(c.Output), cap(c.keptInput)) > maxIdleBufferSize || c.hasTLSSession() && cap(c.tls.output) > maxIdleBufferSize
}

// updateSpareSize updates the connection's share of Loop.spareSize.
func (c *Conn) updateSpareSize() {
	if c.priority != PriorityClient {
		return
	}
	size := getSpareSize(c.Output) + getSpareSize(c.keptInput)
	if c.hasTLSSession() {
		size += getSpareSize(c.tls.output)
	}
	c.loop.spareSize += size - c.spareSize
	c.spareSize = size
}

func (c *Conn) shrinkBuffers() {
	shrinkBuffer(&c.Output)
	shrinkBuffer(&c.keptInput)
	if c.hasTLSSession() {
		shrinkBuffer(&c.tls.output)
	}
	c.updateSpareSize()
}

// freeBuffers is called when the socket is released.
func (c *Conn) freeBuffers() {
	c.Output, c.sentSize, c.keptInput, c.sendQueueSize = nil, 0, nil, 0
	if c.hasTLSSession() {
		c.tls.output = nil
	}
	c.updateSpareSize()
}

func (l *Loop) scheduleTrim() {
	if !l.trimTimer.IsScheduled() {
		l.trimTimer.Reset(trimInterval)
	}
}

// trimBuffers shrinks the buffers of the connections that were unused for trimInterval. Near
// maxSpareSize it shrinks all, so that the capacity goes to the connections that still need it.
func (l *Loop) trimBuffers() {
	l.preparedBuffer = nil
	isNearLimit := l.spareSize > maxSpareSize/2
	l.largeConns = slices.DeleteFunc(l.largeConns, func(c *Conn) bool {
		if !c.wasUsedSinceTrimmed || isNearLimit && c.spareSize > 0 {
			c.shrinkBuffers()
		}
		c.wasUsedSinceTrimmed, c.isInLargeConns = false, c.hasLargeBuffer()
		return !c.isInLargeConns
	})
	if len(l.largeConns) > 0 {
		l.trimTimer.Reset(trimInterval)
	}
}

// MeasureSendQueue returns the bytes that the socket has accepted but could not transmit yet, or 0 if
// they are fewer than 16 KiB.
func (c *Conn) MeasureSendQueue() int {
	if c.sendQueueSize >= minSendQueueSize {
		c.sendQueueSize = readSendQueueSize(c.fd)
	}
	if c.sendQueueSize < minSendQueueSize {
		return 0
	}
	return c.sendQueueSize
}

// HasUntransmitted is an exact CountUntransmitted() > 0.
func (c *Conn) HasUntransmitted() bool {
	return c.CountUnsent() > 0 || c.sendQueueSize > 0 && readSendQueueSize(c.fd) > 0
}

// CountUntransmitted is CountUnsent plus MeasureSendQueue. It shows the progress of a slow reader, whereas the
// socket accepts more output only when a third of its buffer is free.
func (c *Conn) CountUntransmitted() int { return c.CountUnsent() + c.MeasureSendQueue() }

// SetMemoryScarce sets whether client input is read in small parts, so that a paused connection keeps little of it.
func (l *Loop) SetMemoryScarce(isScarce bool) { l.isMemoryScarce = isScarce }

// Abort is Close with a reset, which also makes the kernel discard the send queue.
func (c *Conn) Abort() {
	if c.state != stateClosed {
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // It fails only for an invalid descriptor.
		c.Close()
	}
}
