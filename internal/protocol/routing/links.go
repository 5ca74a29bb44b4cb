package routing

import (
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// The delay before another channel doubles from MonitorInterval with each that has had no report, up to this many times.
const maxChannelDelayShift = 7

// LinkHost gives a Router the read links of its Host, whose rules apply.
type LinkHost[P any] interface {
	// OpenChannel adds channel to the link to channel.GetAddress(), which it dials if necessary. The host later calls
	// HandleClose if the link fails.
	OpenChannel(channel LinkChannel[P]) ChannelSocket
	// GetLinkMeters returns the same value to all routers that share the links.
	GetLinkMeters() *LinkMeters
	// EncodeRead returns readlink.OperationNone for a read that must go to the node. command is valid until the next call.
	EncodeRead(payload P) (operation readlink.Operation, command []byte)
}

// LinkChannel is a Channel or a WriteChannel. The host reports the link's events to it. After HandleClose, it ignores them.
type LinkChannel[P any] interface {
	// GetAddress returns the host and port of the gateway.
	GetAddress() string
	// HandleReply takes a frame that had arrived when the host read arrivalTime from Host.ReadClock. If hasResult is true,
	// it has set reply, which aliases frame.Payload and ends request.
	HandleReply(frame *readlink.Reply, arrivalTime time.Duration, reply *resp.Reply) (request Request[P], hasResult bool)
	// HandleClose closes the channel, and returns its requests to the router.
	HandleClose()
}

// ChannelSocket is the sending side of a LinkChannel. No method blocks.
type ChannelSocket interface {
	// SendRequest sets request.Channel, and reports whether it has buffered request. It refuses one if the link is closed or
	// readlink.Request.FitsBehind is false.
	SendRequest(request readlink.Request) bool
	// CloseLink makes the link fail for all its channels.
	CloseLink()
	Close()
}

// gatewayRoute says which gateway answers reads for a node process. Its token is 0 if none does.
type gatewayRoute struct {
	address     string
	token       readlink.ProcessToken
	isRequested bool
}

// requestGateway asks the node of c, an open connection, for its gatewayRoute.
func (c *Connection[P]) requestGateway() {
	c.gateway.isRequested = true
	c.sendCommand(func(reply resp.Reply) {
		fields := ParseInfoFields(reply.Bytes)
		token, _ := strconv.ParseUint(fields["read_link_token"], 10, 64)
		if address, isValid := ParseGatewayAddress(fields, c.address); isValid {
			c.gateway.address, c.gateway.token = address, readlink.ProcessToken(token)
		}
	}, "INFO", "server")
}

// ParseGatewayAddress returns that of a node's machine. fields are those of its INFO server.
func ParseGatewayAddress(fields map[string]string, nodeAddress string) (address string, isValid bool) {
	port, _ := strconv.ParseInt(fields["gateway_port"], 10, 32) // The port 0 is invalid.
	return joinAddress("", port, nodeAddress)
}

// routerLinks opens the Channel of a Router.
type routerLinks[P any] struct {
	host    LinkHost[P] // may be nil
	channel *Channel[P] // may be nil
	// detourInterval is 0, or detourCheckInterval while the leader is reached through a relay.
	detourInterval time.Duration
	// resultCount is the number of reads and writes that channels have ended.
	resultCount int
	channelSchedule
}

// channelSchedule decides when a router opens its next channel of one kind.
type channelSchedule struct {
	// isChannelNeeded is true if a request has found no channel since the last check. None opens until delay has passed.
	isChannelNeeded bool
	delay           time.Duration
	failureCount    int
}

// sendRead reports whether a channel has taken request.
func (l *routerLinks[P]) sendRead(request Request[P]) bool {
	if l.channel == nil {
		l.isChannelNeeded = l.host != nil
		return false
	}
	return l.channel.sendRead(request)
}

// checkChannel runs every MonitorInterval.
func (r *Router[P]) checkChannel() {
	if l := &r.links; l.channel != nil {
		l.channel.checkTimeouts()
	} else if c := r.selectGateway(&l.channelSchedule, &r.reads); c != nil {
		l.channel = &Channel[P]{router: r, connection: c, detector: newOverdueDetector(), meter: r.linkMeters.findMeter(c.gateway.address)}
		l.channel.detector.setMinInterval(max(minCheckInterval, r.links.detourInterval))
		l.channel.lease.Suspension = r.suspension
		l.channel.timer, l.channel.socket = r.host.NewTimer(l.channel.checkReads), l.host.OpenChannel(l.channel)
	}
}

// selectGateway runs every MonitorInterval while p has no channel. It returns the connection of the next one, once that is due.
func (r *Router[P]) selectGateway(schedule *channelSchedule, p *pipeline[P]) *Connection[P] {
	isNeeded := schedule.isChannelNeeded
	if schedule.isChannelNeeded, schedule.delay = false, max(schedule.delay-MonitorInterval, 0); !isNeeded || schedule.delay > 0 {
		return nil
	}
	for _, c := range r.connections {
		if !c.isActive || !c.isOpen || c.pipeline != p || p == &r.reads && (c.lease.support != leaseSupported || c.lease.isDisabled) {
			continue
		}
		if !c.gateway.isRequested {
			c.requestGateway()
		} else if c.gateway.token != 0 {
			return c
		}
		break
	}
	return nil
}

func (l *routerLinks[P]) closeChannel() {
	if l.channel != nil {
		l.channel.HandleClose()
	}
}

func (l *routerLinks[P]) removeChannel() {
	l.channel = nil
	l.postponeChannel()
}

func (s *channelSchedule) postponeChannel() {
	s.delay = MonitorInterval << min(s.failureCount, maxChannelDelayShift)
	s.failureCount++
}
