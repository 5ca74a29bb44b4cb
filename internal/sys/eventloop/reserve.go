package eventloop

import (
	"os"
	"slices"
)

// A new buffer costs a page fault for every 4 KiB, which can take many times longer than filling it. So large output
// buffers pass from one connection to the next, and new ones are prepared on another goroutine.

// MaxInlineBufferSize is the size up to which Output should simply grow by append.
const MaxInlineBufferSize = 2 << 20

// ReserveOutput reports whether size bytes can be appended to Output without a long allocation. If not, it starts
// preparing a buffer, and the caller repeats the call in a later iteration. It is true in a lagging loop,
// where that iteration would take longer than the allocation.
func (c *Conn) ReserveOutput(size int) bool {
	l := c.loop
	c.reuseOutputBuffer()
	requiredSize := len(c.Output) + size
	if requiredSize <= max(cap(c.Output), MaxInlineBufferSize) || l.isLagging {
		return true
	}
	if cap(l.preparedBuffer) < requiredSize {
		l.prepareBuffer(requiredSize + len(c.Output))
		return false
	}
	c.Output, l.preparedBuffer = append(l.preparedBuffer, c.Output...), nil
	c.trackBuffers()
	return true
}

// reuseOutputBuffer exchanges an empty Output for a larger buffer that another connection has drained.
func (c *Conn) reuseOutputBuffer() {
	for _, other := range c.loop.drainedConns {
		if other != nil && len(c.Output)+len(other.Output) == 0 && cap(other.Output) > cap(c.Output) {
			c.Output, other.Output = other.Output, c.Output
			other.updateSpareSize()
			c.trackBuffers()
		}
	}
}

// offerOutputBuffer is called when the connection has sent all of its bulk output.
func (c *Conn) offerOutputBuffer() {
	if conns := c.loop.drainedConns[:]; !slices.Contains(conns, c) {
		copy(conns[1:], conns)
		conns[0] = c
	}
}

// prepareBuffer does nothing while another buffer is being prepared.
func (l *Loop) prepareBuffer(capacity int) {
	if l.isPreparingBuffer {
		return
	}
	l.isPreparingBuffer = true
	go func() {
		buffer := make([]byte, capacity)
		for offset := 0; offset < capacity; offset += os.Getpagesize() {
			buffer[offset] = 1
		}
		l.Post(func() {
			l.preparedBuffer, l.isPreparingBuffer = buffer[:0], false
			l.scheduleTrim()
		})
	}()
}
