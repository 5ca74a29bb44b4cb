package routing

import (
	"net"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// probeResult is what a read of Shard.ProbeKey and the following INFO reveal about a node.
type probeResult struct {
	// isLeader means that the node answered the read and states that it leads. The answer alone
	// proves nothing, because followers also answer reads.
	isLeader bool
	// isLinearizable means that a leasekv node answered the read. The replicas of other
	// Redis Cluster servers answer with stale values.
	isLinearizable bool
	redirect       string // the address in a MOVED reply, or empty
	latency        time.Duration
}

// sendProbe probes the node once c is open. handleResult is not called if c closes first.
func (c *Connection[P]) sendProbe(handleResult func(probeResult)) {
	c.runWhenOpen(func() {
		leaseProbe, isAcquiring := c.prepareReads()
		var result probeResult
		isAnswered, sendTime := false, c.router.host.ReadClock()
		c.sendCommand(func(reply resp.Reply) {
			isAnswered = reply.Kind == resp.KindInteger
			result.redirect, _ = ParseMoved(reply.Bytes, c.address)
			c.reportUnlistedRedirect(result.redirect)
		}, "EXISTS", c.router.shard.ProbeKey)
		if isAcquiring {
			c.sendLeaseProbe(leaseProbe)
		}
		c.sendCommand(func(reply resp.Reply) {
			if isAnswered && reply.Kind != resp.KindError {
				role, isLeaseKV := ParseInfoFields(reply.Bytes)["raft_role"]
				result.isLeader, result.isLinearizable = role == "leader" || !isLeaseKV, isLeaseKV
			}
			result.latency = c.router.host.ReadClock() - sendTime
			handleResult(result)
		}, "INFO", "replication")
	})
}

// waitForLeader is sendProbe for a search. A node that does not lead answers without a majority, and only once it
// knows another leader. Another server gets sendProbe instead.
func (c *Connection[P]) waitForLeader(handleResult func(probeResult)) {
	if c.lacksLeaderWait {
		c.sendProbe(handleResult)
		return
	}
	c.runWhenOpen(func() {
		r, sendTime := c.router, c.router.host.ReadClock()
		c.isAwaitingLeader = true
		c.sendCommand(func(reply resp.Reply) {
			c.isAwaitingLeader = false
			text, isError := string(reply.Bytes), reply.Kind == resp.KindError
			_, _, addressErr := net.SplitHostPort(text)
			switch {
			case reply.Kind == resp.KindBulk && addressErr == nil:
				handleResult(probeResult{redirect: text})
			case isError && strings.HasPrefix(text, "TRYAGAIN ") && r.host.ReadClock()-sendTime >= SuspicionTimeout && r.search.isNeeded():
				c.waitForLeader(handleResult) // The node's timeout limits the rate.
			case isError && ClassifyError(reply.Bytes) == Refused:
				handleResult(probeResult{})
			default:
				c.lacksLeaderWait = text != "OK"
				c.sendProbe(handleResult)
			}
		}, "CLUSTER", "WAITLEADER", r.GetLeader())
	})
}

// verifyLeader starts a search if the node redirects a key. It would never redirect a scan, and a cursor that
// alternates between routers with different leaders never ends.
func (c *Connection[P]) verifyLeader() {
	c.sendCommand(func(reply resp.Reply) {
		if redirect, isMoved := ParseMoved(reply.Bytes, c.address); isMoved && c.isActive && c.mayFollowRedirect(redirect) {
			c.router.search.reportFailure(c.address, redirect, nil)
		}
	}, "EXISTS", c.router.shard.ProbeKey)
}
