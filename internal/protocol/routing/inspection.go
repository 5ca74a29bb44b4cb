package routing

import (
	"slices"
	"time"
)

// A host that can choose between several paths to a node inspects the connections.

// VisitConnections calls visit for each connection, which it may close or replace.
func (r *Router[P]) VisitConnections(visit func(*Connection[P])) {
	// A close can also remove other connections. One that is skipped is visited in the next call.
	for index := len(r.connections) - 1; index >= 0; index = min(index, len(r.connections)) - 1 {
		visit(r.connections[index])
	}
}

// ListMembers returns the known addresses of the shard.
func (r *Router[P]) ListMembers() []string { return slices.Clone(r.locator.members) }

// GetSocket returns the result of Host.OpenSocket.
func (c *Connection[P]) GetSocket() Socket[P] { return c.socket }

// GetGatewayAddress returns that of the node's machine, or "" if no channel has needed it.
func (c *Connection[P]) GetGatewayAddress() string { return c.gateway.address }

// IsUnresponsive reports whether a dial or a reply is overdue. CLUSTER WAITLEADER may block for less than ReadTimeout.
func (c *Connection[P]) IsUnresponsive() bool {
	return c.isSilent() && (!c.isAwaitingLeader || c.silence >= ReadTimeout)
}

// GetNodeSilence returns for how long c has waited since the last progress of any connection to its node.
func (c *Connection[P]) GetNodeSilence() time.Duration { return c.nodeSilence }

// Replace makes the next requests take a new connection, without losing the reply to a write in flight.
func (c *Connection[P]) Replace() {
	if c.isActive {
		c.Retire()
	} else if !c.isRetired {
		c.HandleClose(errUnused) // It carries only reads and probes, but could become active.
	}
}
