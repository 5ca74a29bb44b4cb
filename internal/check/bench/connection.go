package bench

import (
	"bytes"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// Each request up to the first byte of its key.
const (
	getHeader    = "*2\r\n$3\r\nGET\r\n$16\r\n"
	setHeader    = "*3\r\n$3\r\nSET\r\n$16\r\n"
	debitHeader  = "*4\r\n$5\r\nDEBIT\r\n$16\r\n"
	decrbyHeader = "*3\r\n$6\r\nDECRBY\r\n$16\r\n"
	// debitAmount follows the key.
	debitAmount = "$1\r\n1\r\n"
)

// maxUnsentSize bounds the bytes of one write, so that a burst of large values does not delay the reads.
const maxUnsentSize = 32 << 10

// dialTimeout only ends a dial that the router has abandoned.
const dialTimeout = routing.DefaultRetryTimeout

// connection implements routing.Socket on the event loop.
type connection struct {
	driver *loopDriver
	route  *routing.Connection[request]
	socket *eventloop.Conn // nil while dialing
	// sendTimes has one element for each unanswered write.
	sendTimes fifo.Queue[time.Duration]

	isDeferred bool // is in driver.deferred
	isClosed   bool
	// isAuthenticating lasts until the reply to AUTH.
	isAuthenticating bool
}

func (r *route) OpenSocket(routed *routing.Connection[request]) routing.Socket[request] {
	c := &connection{driver: r.driver, route: routed}
	if len(r.driver.options.Gateways) > 0 {
		routed.SkipLease()
	}
	r.driver.loop.Dial(routed.GetAddress(), dialTimeout, eventloop.PriorityClient, c.finishDial)
	return c
}

func (c *connection) finishDial(socket *eventloop.Conn, err error) eventloop.Handler {
	if err != nil {
		c.route.HandleClose(err)
	}
	if c.isClosed {
		return nil
	}
	c.socket = socket
	if c.driver.options.GetCredentials != nil {
		c.route.HandleDialEnd()
		c.isAuthenticating = true
		if err := c.driver.options.beginAuthentication(socket, c.route.GetAddress()); err != nil {
			c.route.HandleClose(err)
		}
	} else {
		c.route.HandleOpen()
	}
	return c
}

// CanSend also arranges that sending resumes after the loop's next write.
func (c *connection) CanSend() bool {
	isFull := c.socket.CountUnsent() >= maxUnsentSize
	if isFull && !c.isDeferred {
		c.isDeferred = true
		c.driver.deferred.Push(c)
	}
	return !isFull
}

func (c *connection) Close() {
	if c.isClosed = true; c.socket != nil {
		c.socket.Close()
	}
}

func (c *connection) SendCommand(arguments ...string) {
	c.socket.Output = resp.AppendCommand(c.socket.Output, arguments...)
	c.socket.MarkDirty()
}

func (c *connection) SendRequest(routed *routedRequest) {
	c.socket.Output = c.driver.appendAttempt(c.socket.Output, routed)
	c.socket.MarkDirty()
	if routed.Payload.op == opWrite {
		c.sendTimes.Push(c.driver.load.getTime())
	}
}

func (d *loopDriver) appendAttempt(output []byte, routed *routedRequest) []byte {
	routed.Payload.isUncertain = routed.IsUncertain
	return d.appendRequest(output, &routed.Payload)
}

// appendRequest begins an attempt of req, and appends its command.
func (d *loopDriver) appendRequest(output []byte, req *request) []byte {
	d.beginAttempt(req)
	switch {
	case req.op == opRead:
		output = d.appendKey(append(output, getHeader...), req.key)
	case d.options.hasHolds():
		output = resp.AppendCommand(output, d.encoder.buildArguments(d.worker, req)...)
	case d.options.ValueSize > 0:
		d.argument = d.appendArgument(d.argument[:0], req)
		output = resp.AppendBulk(d.appendKey(append(output, setHeader...), req.key), d.argument)
	case d.load.hasRequestIDs:
		d.argument = d.appendArgument(d.argument[:0], req)
		output = resp.AppendBulk(append(d.appendKey(append(output, debitHeader...), req.key), debitAmount...), d.argument)
	default:
		output = append(d.appendKey(append(output, decrbyHeader...), req.key), debitAmount...)
	}
	return output
}

func (d *loopDriver) appendKey(output []byte, key keyID) []byte {
	var name keyName
	d.load.keys.formatName(&name, key)
	return append(append(output, name[:]...), "\r\n"...)
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(input []byte) (consumed int) {
	if c.isAuthenticating {
		return c.handleAuthReply(input)
	}
	now := c.driver.readClock()
	for consumed < len(input) {
		reply, size, err := resp.ParseReply(input[consumed:])
		if err != nil {
			c.route.HandleClose(err)
			return len(input)
		}
		if size == 0 {
			break
		}
		consumed += size
		c.handleReply(&reply, now)
	}
	c.route.HandleProgress()
	return consumed
}

func (c *connection) handleReply(reply *resp.Reply, now time.Duration) {
	d, isError := c.driver, reply.Kind == resp.KindError
	if c.sendTimes.GetLength() > 0 {
		if sendTime := c.sendTimes.Pop(); isError && routing.ClassifyError(reply.Bytes) == routing.Refused {
			d.writeRefusals.Record(now - sendTime)
		}
	}
	if routed, hasResult := c.route.HandleReply(reply); hasResult {
		d.finishRequest(&routed.Payload, reply, c.route.GetAddress(), now)
	}
}

// finishRequest ends req with the reply of the server at address.
func (d *loopDriver) finishRequest(req *request, reply *resp.Reply, address string, now time.Duration) {
	if d.pendingCount--; reply.Kind == resp.KindError {
		d.handleFinalError(req, reply.Bytes, address, now)
	} else if d.completeReply(req, reply, now) {
		d.submitRequest(req, now)
	}
}

func (d *loopDriver) handleFinalError(req *request, text []byte, address string, now time.Duration) {
	switch {
	case bytes.HasPrefix(text, []byte("NOKEY")):
		d.rejectAnswer(req, LostWrite, ErrKeyMissing.Error(), now)
	case bytes.HasPrefix(text, []byte("NOHOLD")):
		d.rejectAnswer(req, LostWrite, errHoldMissing.Error(), now)
	case bytes.HasPrefix(text, []byte("IDCONFLICT")):
		d.rejectAnswer(req, WrongValue, errIDConflict.Error(), now)
	default:
		req.isUncertain = req.op == opWrite // an unknown error promises nothing
		d.recordError(fmt.Errorf("%s replied %.200q", address, text))
		d.failRequest(req, FailureError, now)
	}
}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(err error) { c.route.HandleClose(err) }
