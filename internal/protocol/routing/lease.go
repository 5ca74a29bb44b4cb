package routing

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

var errLateReply = errors.New("the reply to a lease read arrived after the window of the client's lease")

// leaseSupport is what the reply to a connection's first CLIENT LEASE has shown.
type leaseSupport uint8

const (
	leaseSupportUnknown leaseSupport = iota
	leaseSupported
	// leaseUnsupported is that of another server, which the load generator can measure too.
	leaseUnsupported
)

// connectionLease is the client-timed lease of a connection. One to a follower needs it too, because that node may be elected.
type connectionLease struct {
	timer      clientlease.Timer
	support    leaseSupport
	isDisabled bool
	// isQuorumReply is true between the markers that enclose the replies to quorum reads.
	isQuorumReply bool
	// arrivalTime, unless 0, was read after the replies up to the next HandleProgress had arrived.
	arrivalTime time.Duration
}

// SkipLease makes c send no CLIENT LEASE, like a stock client. Call it before HandleOpen.
func (c *Connection[P]) SkipLease() { c.lease.support = leaseUnsupported }

// DisableLease makes all reads of c quorum reads, which rely on no clock. Call it before HandleOpen.
func (c *Connection[P]) DisableLease() { c.lease.isDisabled = true }

// prepareReads tells the node whether it may use its lease for the reads that were submitted before this call.
// isAcquiring is true if it has sent probe without a lease.
func (c *Connection[P]) prepareReads() (probe clientlease.Probe, isAcquiring bool) {
	if c.lease.support == leaseUnsupported {
		return probe, false
	}
	if probe, isDue := c.lease.timer.PrepareRead(c.router.host.ReadClock()); isDue {
		c.sendLeaseProbe(probe)
		return probe, !probe.AcceptsLease
	}
	return probe, false
}

// isReplyInWindow takes the window of a read that accepts the lease, which is 0 if it has stated none.
func (c *Connection[P]) isReplyInWindow(window time.Duration) bool {
	if c.lease.isQuorumReply || window == 0 && c.router.suspension.GetEndTime() == 0 {
		return true
	}
	if c.lease.arrivalTime == 0 {
		c.lease.arrivalTime = c.router.host.ReadClock()
	}
	return c.lease.timer.AcceptReply(window, c.lease.arrivalTime)
}

func (c *Connection[P]) sendLeaseProbe(probe clientlease.Probe) {
	c.sendCommand(func(reply resp.Reply) {
		wasUnknown := c.lease.support == leaseSupportUnknown
		if c.lease.handleReply(probe, reply); wasUnknown && c.lease.support == leaseSupported {
			c.acceptUnorderedReplies() // The server is leasekv, and the connection carries no write.
		}
	}, probe.ListArguments()...)
}

func (l *connectionLease) handleReply(probe clientlease.Probe, reply resp.Reply) {
	if report, isValid := clientlease.ParseReport(reply); isValid {
		l.support = leaseSupported
		if !l.isDisabled {
			l.timer.HandleReport(probe, report)
		}
	} else if l.support == leaseSupportUnknown {
		l.support = leaseUnsupported
	}
}
