// Package respconn reads RESP replies from a blocking connection, and executes single commands
// on one node without routing or retries.
package respconn

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/resp"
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
	replies  []resp.Reply
}

// ReadReplies reads from source once and returns the replies that this completed, possibly none.
// They are valid until the next call. Replies may accompany an error, which ends the stream.
func (r *Reader) ReadReplies(source io.Reader) ([]resp.Reply, error) {
	if remainder := r.buffer[r.consumed:]; len(remainder) == 0 && cap(r.buffer) > maxRetainedBufferSize {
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
		reply, consumed, err := resp.ParseReply(r.buffer[r.consumed:])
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

func (r *Reader) growBuffer() {
	if 2*len(r.buffer) > maxRetainedBufferSize {
		if pooled, isFound := largeBufferPool.Get().(*[]byte); isFound && cap(*pooled) > len(r.buffer) {
			r.buffer = append(*pooled, r.buffer...)
			return
		}
	}
	r.buffer = slices.Grow(r.buffer, max(initialBufferSize, len(r.buffer)))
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
