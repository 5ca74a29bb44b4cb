package routing

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// A leader that lags holds its writes throughout a handover, and refuses them after its successor is known.
// Closing their connection first would leave those without a request ID uncertain.

func (c *Connection[P]) resetNodeSilence() {
	for _, other := range c.router.connections {
		if other.address == c.address {
			other.endNodeSilence()
		}
	}
}

// pingSilentNode tells a node that holds a PlainWrite from one that has failed, through a second connection.
func (c *Connection[P]) pingSilentNode() {
	if c.nodeSilence != SuspicionTimeout || !c.mayAnswerPlainWrite() {
		return
	}
	r := c.router
	index := slices.IndexFunc(r.connections, func(other *Connection[P]) bool { return other.address == c.address && other.pipeline != c.pipeline })
	if index < 0 {
		r.openConnection(c.address) // Its handshake is the ping.
	} else if other := r.connections[index]; !other.isWaiting() {
		other.sendCommand(func(resp.Reply) {}, "PING")
	}
}

// mayAnswerPlainWrite reports whether the node still runs, and has a write that cannot be resent. ReadTimeout is
// below the shortest election timeout, so the writes of a failed leader wait no longer than without this rule.
func (c *Connection[P]) mayAnswerPlainWrite() bool {
	for index := 0; index < c.inFlight.GetLength() && c.nodeSilence < ReadTimeout; index++ {
		if c.inFlight.PeekAt(index).Class == PlainWrite {
			return true
		}
	}
	return false
}
