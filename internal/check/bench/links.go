package bench

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/looplink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// linkHost implements routing.LinkHost, routing.WriteLinkHost and looplink.Host for one loopDriver.
type linkHost struct {
	*looplink.Pool[request]
	driver  *loopDriver
	command []byte
	// arrivalTime is the load's time at the last ReadClock.
	arrivalTime time.Duration
}

// usesReadLinks reports whether DriverLoop sends reads as the Go client does.
func (o *Options) usesReadLinks() bool {
	return len(o.Gateways) == 0 && o.ConnectionCount == 0 && !o.IsDirect
}

func newLinkHost(d *loopDriver) *linkHost {
	h := &linkHost{driver: d}
	h.Pool = looplink.NewPool[request](h)
	return h
}

func (h *linkHost) EncodeRead(req request) (readlink.Operation, []byte) {
	h.command = h.driver.appendKey(append(h.command[:0], getHeader...), req.key)
	return readlink.OperationGet, h.command
}

func (h *linkHost) BeginWrite(_ *routing.WriteChannel[request], routed *routedRequest) (command []byte, user string) {
	h.command = h.driver.appendAttempt(h.command[:0], routed)
	return h.command, ""
}

func (h *linkHost) ReadClock() time.Duration {
	h.arrivalTime = h.driver.readClock()
	return time.Since(h.driver.createTime)
}

func (h *linkHost) DialServer(address string, finishDial func(*eventloop.Conn, credentials.Credentials, error) eventloop.Handler) {
	h.driver.loop.Dial(address, dialTimeout, eventloop.PriorityClient, func(socket *eventloop.Conn, err error) eventloop.Handler {
		var login credentials.Credentials
		if source := h.driver.options.GetCredentials; source != nil && err == nil {
			login, err = source()
		}
		return finishDial(socket, login, err)
	})
}

func (h *linkHost) FinishRead(channel routing.LinkChannel[request], routed routedRequest, reply *resp.Reply, _ []byte) {
	h.driver.finishRequest(&routed.Payload, reply, channel.GetAddress(), h.arrivalTime)
}
