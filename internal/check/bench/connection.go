package bench

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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

var errLeaderChanged = errors.New("another node became the leader")

// connection carries requests of one pipeline to one node, and matches replies to them in order.
type connection struct {
	driver   *loopDriver
	pipeline *pipeline
	address  string
	socket   *eventloop.Conn // nil while dialing
	inFlight fifo.Queue[request]
	// sendTimes has one element for each write in inFlight.
	sendTimes fifo.Queue[time.Duration]
	// silence counts monitor intervals and not elapsed time, so a pause of this process adds little.
	silence time.Duration

	isAvailable bool // is in pipeline.available
	isRetired   bool // takes no further request
	isClosed    bool
	// isAuthenticating lasts until the reply to AUTH.
	isAuthenticating bool
}

func openConnection(p *pipeline, address string) {
	c := &connection{driver: p.driver, pipeline: p, address: address}
	p.connections = append(p.connections, c)
	p.activeCount++
	p.dialingCount++
	p.driver.loop.Dial(address, routing.ReadTimeout, eventloop.PriorityClient, c.finishDial)
}

func (c *connection) finishDial(socket *eventloop.Conn, err error) eventloop.Handler {
	c.pipeline.dialingCount--
	if err != nil {
		c.closeConnection(err)
	}
	if c.isClosed {
		return nil
	}
	c.socket = socket
	if c.driver.options.GetCredentials != nil {
		c.beginAuthentication()
	} else {
		c.offerWindow()
	}
	return c
}

func (c *connection) offerWindow() {
	if p := c.pipeline; !c.isAvailable && !c.isRetired && c.inFlight.GetLength() < p.window {
		c.isAvailable = true
		p.available.Push(c)
	}
	c.pipeline.dispatchRequests()
}

func (c *connection) sendRequest(req *request) {
	d := c.driver
	d.beginAttempt(req)
	output := c.socket.Output
	switch {
	case req.op == opRead:
		output = c.appendKey(append(output, getHeader...), req.key)
	case d.options.ValueSize > 0:
		d.argument = d.appendArgument(d.argument[:0], req)
		output = resp.AppendBulk(c.appendKey(append(output, setHeader...), req.key), d.argument)
	case d.load.hasRequestIDs:
		d.argument = d.appendArgument(d.argument[:0], req)
		output = resp.AppendBulk(append(c.appendKey(append(output, debitHeader...), req.key), debitAmount...), d.argument)
	default:
		output = append(c.appendKey(append(output, decrbyHeader...), req.key), debitAmount...)
	}
	c.socket.Output = output
	c.socket.MarkDirty()
	c.inFlight.Push(*req)
	if req.op == opWrite {
		c.sendTimes.Push(d.load.getTime())
	}
}

func (c *connection) appendKey(output []byte, key keyID) []byte {
	var name keyName
	c.driver.load.keys.formatName(&name, key)
	return append(append(output, name[:]...), "\r\n"...)
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(input []byte) (consumed int) {
	if c.isAuthenticating {
		return c.handleAuthReply(input)
	}
	now := c.driver.readClock()
	c.silence = 0
	for consumed < len(input) {
		reply, size, err := resp.ParseReply(input[consumed:])
		if err == nil && size > 0 && c.inFlight.GetLength() == 0 {
			err = fmt.Errorf("%w: the reply %.100q arrived without a request", resp.ErrProtocol, input[consumed:consumed+size])
		}
		if err != nil {
			c.closeConnection(err)
			return len(input)
		}
		if size == 0 {
			break
		}
		consumed += size
		req, sendTime := c.inFlight.Pop(), time.Duration(0)
		if req.op == opWrite {
			sendTime = c.sendTimes.Pop()
		}
		if reply.Kind == resp.KindError {
			c.handleError(&req, reply.Bytes, sendTime, now)
		} else {
			c.handleAnswer(&req, &reply, now)
		}
	}
	if c.isRetired {
		c.retireConnection()
	}
	c.offerWindow()
	return consumed
}

func (c *connection) handleAnswer(req *request, reply *resp.Reply, now time.Duration) {
	c.driver.pendingCount--
	c.pipeline.refusalCount = 0
	if c.driver.completeReply(req, reply, now) {
		c.pipeline.submitRequest(req, now)
	}
}

func (c *connection) handleError(req *request, text []byte, sendTime, now time.Duration) {
	d, p := c.driver, c.pipeline
	switch class := routing.ClassifyError(text); {
	case class != routing.Final:
		if class == routing.Refused && req.op == opWrite {
			d.writeRefusals.Record(now - sendTime)
		}
		p.retryRequest(req, class == routing.Uncertain, now)
		if _, isUsable := p.route.locator.GetLeader(); class == routing.Moved && isUsable && !c.isRetired {
			redirect, _ := routing.ParseMoved(text, c.address)
			p.route.reportFailure(c.address, redirect)
		}
	case bytes.HasPrefix(text, []byte("NOKEY")):
		d.pendingCount--
		d.rejectAnswer(req, LostWrite, ErrKeyMissing.Error(), now)
	case bytes.HasPrefix(text, []byte("IDCONFLICT")):
		d.pendingCount--
		d.rejectAnswer(req, WrongValue, errIDConflict.Error(), now)
	default:
		req.isUncertain = req.op == opWrite // an unknown error promises nothing
		d.recordError(fmt.Errorf("%s replied %.200q", c.address, text))
		p.abandonRequest(req, FailureError, now)
	}
}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(err error) { c.closeConnection(err) }

func (c *connection) isSilent() bool { return c.silence >= routing.SuspicionTimeout }

// checkSilence runs every monitorInterval.
func (c *connection) checkSilence() {
	if c.inFlight.GetLength() == 0 && !c.isAuthenticating {
		return
	}
	c.silence += monitorInterval
	if c.isRetired {
		c.retireConnection()
	} else if c.silence >= [operationCount]time.Duration{routing.ReadTimeout, routing.WriteTimeout}[c.pipeline.op] {
		c.closeConnection(fmt.Errorf("no reply for %v", c.silence))
	}
}

// retireConnection sends no more requests to a former leader, and closes the connection unless replies still arrive.
func (c *connection) retireConnection() {
	if !c.isRetired {
		c.isRetired = true
		c.pipeline.activeCount--
	}
	if c.inFlight.GetLength() == 0 || c.isSilent() {
		c.closeConnection(errLeaderChanged)
	}
}

func (c *connection) closeConnection(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.endAuthentication()
	d, p := c.driver, c.pipeline
	if c.socket != nil {
		c.socket.Close()
	}
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
	for now := d.readClock(); c.inFlight.GetLength() > 0; {
		p.retryRequest(new(c.inFlight.Pop()), true, now)
	}
	if !c.isRetired {
		c.isRetired = true
		p.activeCount--
		d.lastFailure = fmt.Errorf("connection to %s: %w", c.address, cause)
		d.recordError(d.lastFailure)
		p.beginBackOff() // bounds the dial rate if a node answers probes but drops connections
		p.route.reportFailure(c.address, "")
	}
}
