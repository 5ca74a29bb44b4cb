// Package respconn reads RESP replies from a blocking connection, and executes single commands
// on one node without routing or retries.
package respconn

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	initialBufferSize     = 16 << 10
	maxRetainedBufferSize = 256 << 10
)

// DialTCP opens a plain TCP connection.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{}).DialContext(ctx, "tcp", address)
}

// largeBufferPool holds *[]byte above maxRetainedBufferSize, so that an idle connection keeps none
// and a busy one does not grow a new one for each large reply.
var largeBufferPool sync.Pool

// Reader splits a stream into replies. The zero value is ready for use.
type Reader struct {
	buffer   []byte
	consumed int
	parser   resp.ReplyParser
	replies  []resp.Reply
	// isTaken means that TakeBytes has given buffer to its caller.
	isTaken bool
}

// ReadReplies reads from source once and returns the replies that this completed, possibly none.
// They are valid until the next call. Replies may accompany an error, which ends the stream.
func (r *Reader) ReadReplies(source io.Reader) ([]resp.Reply, error) {
	clear(r.replies) // they would keep a released buffer reachable
	if remainder := r.buffer[r.consumed:]; r.isTaken {
		r.buffer, r.isTaken = append(make([]byte, 0, initialBufferSize), remainder...), false
	} else if len(remainder) == 0 && cap(r.buffer) > maxRetainedBufferSize {
		released := r.buffer[:0]
		largeBufferPool.Put(&released)
		r.buffer = nil
	} else if r.consumed > 0 {
		r.buffer = append(r.buffer[:0], remainder...)
	}
	if len(r.buffer) == cap(r.buffer) {
		r.growBuffer()
	}
	size, readErr := source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer, r.consumed, r.replies = r.buffer[:len(r.buffer)+size], 0, r.replies[:0]
	for {
		reply, consumed, err := r.parser.ParseReply(r.buffer[r.consumed:])
		if err != nil {
			return r.replies, err
		}
		if consumed == 0 {
			return r.replies, readErr
		}
		r.replies = append(r.replies, reply)
		r.consumed += consumed
	}
}

// TakeBytes returns data, which is the Bytes of a reply of the last ReadReplies, in memory that the
// caller owns. A reply that fills most of a large buffer receives that buffer instead of a copy.
func (r *Reader) TakeBytes(data []byte) []byte {
	if cap(r.buffer) <= maxRetainedBufferSize || len(data) <= cap(r.buffer)/2 {
		return bytes.Clone(data)
	}
	r.isTaken = true
	return slices.Clip(data)
}

// growBuffer allocates space for the whole incomplete reply at once, if its size is predictable.
func (r *Reader) growBuffer() {
	size := max(resp.EstimateReplySize(r.buffer), len(r.buffer)+max(initialBufferSize, len(r.buffer)/2))
	if size > maxRetainedBufferSize {
		if pooled, isFound := largeBufferPool.Get().(*[]byte); isFound && cap(*pooled) >= size {
			r.buffer = append(*pooled, r.buffer...)
			return
		}
	}
	// Unlike slices.Grow, make can be preempted while it clears, so it does not delay a garbage collection.
	r.buffer = append(make([]byte, 0, size), r.buffer...)
}

// Conn executes one command at a time. It connects on first use and after each error.
type Conn struct {
	Address string
	// Dial defaults to DialTCP.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	socket net.Conn
	reader Reader
}

// Execute sends one command and returns its reply, which is valid until the next call.
// An error reply is a reply, not an error.
func (c *Conn) Execute(ctx context.Context, arguments ...string) (resp.Reply, error) {
	if err := c.Connect(ctx); err != nil {
		return resp.Reply{}, err
	}
	socket := c.socket
	stopWatching := context.AfterFunc(ctx, func() { socket.Close() })
	_, err := socket.Write(resp.AppendCommand(nil, arguments...))
	var replies []resp.Reply
	for err == nil && len(replies) == 0 {
		replies, err = c.reader.ReadReplies(socket)
	}
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		c.Close()
	}
	if len(replies) == 0 {
		return resp.Reply{}, err
	}
	return replies[0], nil
}

// Connect opens the connection unless it is open.
func (c *Conn) Connect(ctx context.Context) error {
	if c.socket != nil {
		return nil
	}
	if c.Dial == nil {
		c.Dial = DialTCP
	}
	socket, err := c.Dial(ctx, c.Address)
	if err == nil {
		c.socket, c.reader = socket, Reader{}
	}
	return err
}

// IsOpen reports whether the next Execute uses the socket of the last one.
func (c *Conn) IsOpen() bool { return c.socket != nil }

// DetachSocket hands the open socket, or nil, to the caller. The next Execute dials again.
func (c *Conn) DetachSocket() (socket net.Conn) {
	socket, c.socket = c.socket, nil
	return socket
}

// Close closes the connection if it is open.
func (c *Conn) Close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}
