package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// Route says where a request for this shard belongs.
type Route struct {
	// Leader is raft.None if it is unknown, and while this node takes over or hands over.
	Leader raft.NodeID
	Term   raft.Term
	// IsCutOff is true if there is no leader and this node cannot reach a majority.
	IsCutOff bool
	// SlotChangeCount grows when this leader has released or activated slots, or has failed to.
	SlotChangeCount uint64
	raft.Outage
}

// GetRoute returns the current route. It can change before OnRouteChange reports that.
func (r *Replica) GetRoute() Route { return r.computeRoute() }

// ListUnreachable returns, while the route has a substitute, the members that take no part in reads, and on a
// leader its failed followers.
func (r *Replica) ListUnreachable() []raft.NodeID { return r.core.ListUnreachable() }

// ReportDisconnected reports the end of the connection to peer, which may be a leader that has failed.
func (r *Replica) ReportDisconnected(peer raft.NodeID) { r.core.ReportDisconnected(peer) }

func (r *Replica) computeRoute() Route {
	route := Route{Leader: r.core.GetLeader(), Term: r.core.GetTerm(), IsCutOff: r.core.IsCutOff(), Outage: r.core.GetOutage(), SlotChangeCount: r.slots.changeCount}
	if r.core.IsLeader() && !r.core.IsAcceptingWrites() {
		route.Leader = raft.None
	}
	return route
}

func (r *Replica) updateRoute() (isChanged bool) {
	r.core.SetHashConfirmed(r.hashes.confirmed.index != 0)
	previous := r.route
	r.route = r.computeRoute()
	if r.route != previous && r.options.OnRouteChange != nil {
		r.options.OnRouteChange()
	}
	return r.route != previous
}
