package bench

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// route is one loopDriver's path to the leader of one shard.
type route struct {
	driver    *loopDriver
	locator   *routing.Locator
	pipelines [operationCount]*pipeline

	probeKey   string
	probeTimer *eventloop.Timer
	idleProbes map[string]*respconn.Conn // by address
	createTime time.Time
}

func newRoute(d *loopDriver, shard routing.Shard, weight float64, connections *apportioner) *route {
	r := &route{
		driver: d, locator: routing.NewLocator(shard.Addresses),
		probeKey: shard.ProbeKey, idleProbes: map[string]*respconn.Conn{}, createTime: time.Now(),
	}
	r.probeTimer = d.loop.NewTimer(r.searchLeader)
	readFraction := readConnectionFraction
	if d.options.ReadRate == 0 {
		readFraction = 0
	} else if !d.options.hasWrites() {
		readFraction = 1
	}
	for op, fraction := range [operationCount]float64{readFraction, 1 - readFraction} {
		connectionCount := 0
		if fraction > 0 {
			connectionCount = max(connections.takeShare(weight*fraction), 1)
		}
		r.pipelines[op] = newPipeline(r, operation(op), connectionCount, max(int(weight*maxBacklogCount), minBacklogLimit))
	}
	return r
}

func (r *route) isConnected() bool {
	return r.pipelines[opRead].isConnected() && r.pipelines[opWrite].isConnected()
}

// checkTimeouts runs every monitorInterval.
func (r *route) checkTimeouts(now time.Duration) {
	isSuspected := false
	for _, p := range r.pipelines {
		isSuspected = p.checkTimeouts(now) || isSuspected
	}
	r.locator.SetSuspected(isSuspected)
	if r.locator.IsSearching() {
		r.searchLeader()
	} else {
		r.closeProbes()
	}
}

func (r *route) reportFailure(address, redirect string) {
	if leader, isUsable := r.locator.GetLeader(); isUsable && leader == address {
		r.locator.ReportFailure(address, redirect)
		r.searchLeader()
	}
}

// searchLeader sends the probe that is due, if any, from another goroutine.
func (r *route) searchLeader() {
	if !r.locator.IsSearching() {
		return
	}
	address, delay := r.locator.BeginProbe(time.Since(r.createTime))
	r.probeTimer.Reset(delay)
	if address == "" {
		return
	}
	probe := r.idleProbes[address]
	delete(r.idleProbes, address)
	if probe == nil {
		probe = r.driver.options.newConn(address)
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), routing.ReadTimeout)
		defer cancel()
		reply, _ := probe.Execute(ctx, "EXISTS", r.probeKey) // an error leaves reply empty, which proves nothing
		redirect, _ := routing.ParseMoved(reply.Bytes, address)
		if r.driver.loop.Call(context.Background(), func() { r.endProbe(probe, reply.Kind == resp.KindInteger, redirect) }) != nil {
			probe.Close()
		}
	}()
}

func (r *route) endProbe(probe *respconn.Conn, isLeader bool, redirect string) {
	r.idleProbes[probe.Address] = probe
	if r.locator.EndProbe(probe.Address, isLeader, redirect) {
		for _, p := range r.pipelines {
			for _, c := range slices.Backward(p.connections) {
				if c.address != probe.Address {
					c.retireConnection()
				}
			}
			p.dispatchRequests()
		}
	}
	r.searchLeader()
}

func (r *route) closeProbes() {
	for _, probe := range r.idleProbes {
		probe.Close()
	}
	clear(r.idleProbes)
}
