package bench

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// slotMapFollower passes new slot maps to the loop drivers that send to nodes. Statistics keep the shards of the first map.
type slotMapFollower struct {
	tracker *discovery.Tracker
	table   *routing.Table
	drivers []driver
}

// newSlotMapFollower returns nil if the load has no such drivers.
func (l *Load) newSlotMapFollower(ctx context.Context) (*slotMapFollower, error) {
	if len(l.options.Gateways) > 0 || !l.hasRequestIDs {
		return nil, nil
	}
	tracker, table, err := discovery.DiscoverCluster(ctx, discovery.Options{
		Addresses: l.options.Addresses, DialConnection: respconn.NewSecureDialer(respconn.DialTCP, l.options.GetCredentials),
	})
	return &slotMapFollower{tracker: tracker, table: table}, err
}

// followCluster runs until ctx is done.
func (f *slotMapFollower) followCluster(ctx context.Context, drivers []driver) {
	f.drivers = drivers
	f.AdoptTable(f.table)
	f.tracker.TrackCluster(ctx, f.table, f)
}

func (f *slotMapFollower) GetLeader(shardIndex int) string {
	return f.table.Shards[shardIndex].Addresses[0]
}

// CloseConnections has nothing to do, because the loop drivers verify no identity.
func (*slotMapFollower) CloseConnections(error) {}

func (f *slotMapFollower) AdoptTable(table *routing.Table) {
	f.table = table
	for _, current := range f.drivers {
		d := current.(*loopDriver)
		d.loop.Post(func() { d.adoptTable(table) })
	}
}

// movedRoutes replaces loopDriver.routes once a slot has moved.
type movedRoutes struct {
	table    *routing.Table
	byNumber map[int]*route
}

func (d *loopDriver) adoptTable(table *routing.Table) {
	moved := d.distinctRoutes[0].moved
	if moved == nil && !table.HasSameRanges(d.load.cluster.table) {
		moved = &movedRoutes{byNumber: map[int]*route{}}
		for _, r := range d.distinctRoutes {
			r.moved, moved.byNumber[r.number] = moved, r
		}
	}
	if moved == nil {
		return
	}
	moved.table = table
	for number, r := range moved.byNumber {
		if _, isListed := table.FindShardByNumber(number); !isListed {
			delete(moved.byNumber, number)
		}
		r.routers[0].AdoptTable(table)
	}
}

func (m *movedRoutes) selectRoute(d *loopDriver, slotNumber uint16) *route {
	shard := &m.table.Shards[m.table.FindShardBySlot(int(slotNumber))]
	r := m.byNumber[shard.Number]
	if r == nil {
		r = newRoute(d, *shard, 0, &apportioner{})
		r.moved, m.byNumber[shard.Number], d.distinctRoutes = m, r, append(d.distinctRoutes, r)
	}
	return r
}
