package eventloop

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

const (
	// maxHandshakeSize bounds the input of a TLS handshake, and with it the memory of a connection that
	// has not authenticated.
	maxHandshakeSize = 32 << 10
	// maxQueuedInputSize bounds the input that waits for StartHandshake. A ClientHello has up to about 2 KiB.
	maxQueuedInputSize = 8 << 10
)

// HandshakeHandler is an optional extension of Handler that decides when the handshake of AcceptTLS
// starts. Without it, the first input does.
type HandshakeHandler interface {
	// HandleHandshakeRequest is called for each input until the handler calls StartHandshake.
	HandleHandshakeRequest()
	// HandleHandshakeStep is called when the handshake has processed its input, unless the connection is closed.
	HandleHandshakeStep()
}

// ErrTLS is wrapped by the cause of a close after a failed handshake, an alert or an invalid record.
var ErrTLS = errors.New("TLS failed")

// handshake runs on a goroutine of its own, because its signatures take too long for the loop. The two
// alternate: while isRunning, the goroutine owns the tlsLayer, and the loop neither reads nor writes.
type handshake struct {
	conn *Conn
	// plaintextRefusal is sent unencrypted to a client that does not speak TLS.
	plaintextRefusal     string
	isStarted, isRunning bool
	inputSize            int
	resumed              chan struct{}
	// aborted is closed when the connection is released.
	aborted chan struct{}
	// hasSlot is used only by the goroutine.
	hasSlot bool
}

// AcceptTLS makes the connection the server side of TLS. It must be called in the accept function.
// The handler sees only plaintext: Output waits for the end of the handshake, whose failure reaches
// HandleClose. The handler provides the timeout.
func (c *Conn) AcceptTLS(config *tls.Config, plaintextRefusal string) {
	c.addTLSLayer(tls.Server, config)
	c.tls.handshake.plaintextRefusal = plaintextRefusal
}

// ConnectTLS is AcceptTLS for the client side. It must be called in the done function of Dial.
func (c *Conn) ConnectTLS(config *tls.Config) {
	c.addTLSLayer(tls.Client, config)
	c.continueHandshake()
}

func (c *Conn) addTLSLayer(newSession func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) {
	c.tls = &tlsLayer{handshake: &handshake{conn: c, resumed: make(chan struct{}, 1), aborted: make(chan struct{})}}
	c.tls.session = newSession(c.tls, config)
}

func (c *Conn) isInHandshake() bool { return c.tls != nil && c.tls.handshake != nil }

func (c *Conn) isHandshakeRunning() bool { return c.isInHandshake() && c.tls.handshake.isRunning }

func (c *Conn) hasTLSSession() bool { return c.tls != nil && c.tls.handshake == nil }

// StartHandshake must be called at most once, during or after HandleHandshakeRequest.
func (c *Conn) StartHandshake() {
	if c.state != stateClosed {
		c.continueHandshake()
	}
}

func (c *Conn) handleHandshakeInput() {
	t, h := c.tls, c.tls.handshake
	handler, hasHandler := c.handler.(HandshakeHandler)
	if h.isStarted || !hasHandler {
		c.continueHandshake()
		return
	}
	switch handler.HandleHandshakeRequest(); {
	case h.isStarted:
	case len(t.input) > maxQueuedInputSize:
		c.closeWithCause(fmt.Errorf("%w: the input of a queued handshake exceeds %d bytes", ErrTLS, maxQueuedInputSize))
	default:
		t.input = bytes.Clone(t.input)
	}
}

func (c *Conn) reportHandshakeStep() {
	if handler, ok := c.handler.(HandshakeHandler); ok {
		handler.HandleHandshakeStep()
	}
}

// continueHandshake passes the tlsLayer, with new input, to the goroutine.
func (c *Conn) continueHandshake() {
	t, h := c.tls, c.tls.handshake
	t.input = bytes.Clone(t.input)
	h.inputSize += len(t.input)
	if h.isRunning = true; h.isStarted {
		h.resumed <- struct{}{}
		return
	}
	h.isStarted = true
	go func() {
		err := net.ErrClosed
		if h.acquireSlot() {
			err = t.session.Handshake()
		}
		h.releaseSlot()
		c.loop.Post(func() { c.finishHandshake(err) })
	}()
}

// acquireSlot lets one handshake of each priority compute at a time, so that a burst of
// clients takes one processor, and delays no peer. It returns false if the connection is closed.
func (h *handshake) acquireSlot() bool {
	select {
	case h.conn.loop.handshakeSlots[h.conn.priority] <- struct{}{}:
		h.hasSlot = true
	case <-h.aborted:
	case <-h.conn.loop.stopped:
	}
	return h.hasSlot
}

func (h *handshake) releaseSlot() {
	if h.hasSlot {
		h.hasSlot = false
		<-h.conn.loop.handshakeSlots[h.conn.priority]
	}
}

// waitForInput passes the tlsLayer back to the loop. It returns false if the connection is closed.
func (h *handshake) waitForInput() bool {
	h.releaseSlot()
	h.conn.loop.Post(h.conn.suspendHandshake)
	select {
	case <-h.resumed:
		return h.acquireSlot()
	case <-h.aborted:
	case <-h.conn.loop.stopped:
	}
	return false
}

func (c *Conn) suspendHandshake() {
	if c.state == stateClosed {
		return
	}
	c.reportHandshakeStep()
	h := c.tls.handshake
	if h.inputSize > maxHandshakeSize {
		c.closeWithCause(fmt.Errorf("%w: the handshake exceeds %d bytes", ErrTLS, maxHandshakeSize))
		return
	}
	h.isRunning = false
	c.updateInterest()
	c.MarkDirty()
}

func (c *Conn) finishHandshake(err error) {
	if c.state == stateClosed {
		return
	}
	c.reportHandshakeStep()
	t, h := c.tls, c.tls.handshake
	t.handshake = nil
	if err == nil {
		t.verifiedChains = t.session.ConnectionState().VerifiedChains
		c.updateInterest()
		c.MarkDirty()
		c.decryptInput(nil)
		return
	}
	if invalid, ok := errors.AsType[tls.RecordHeaderError](err); ok && invalid.Conn != nil {
		t.output = append(t.output, h.plaintextRefusal...)
	}
	// Only the alert is sent, unencrypted or under the keys of the handshake.
	t.hasClosedWrite, c.Output = true, nil
	c.closeCause = fmt.Errorf("%w: %w", ErrTLS, err)
	c.CloseAfterFlush()
}
