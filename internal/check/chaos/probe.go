package chaos

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// leaderProbeInterval applies to a node that has answered within leaderProbeTimeouts election
	// timeouts. The other nodes are probed ten times in each election timeout.
	leaderProbeInterval = 10 * time.Millisecond
	leaderProbeTimeouts = 3
	maxPendingProbes    = 4096
)

// prober reads a sampled key from one node and follows no redirect. It sends without waiting for
// replies: a paused leader's answer is provably stale only if the read was sent after the new
// leader's write, and so during the pause.
type prober struct {
	*shardWorkload
	node topology.Node
	// leaderDeadline is the time until which the node counts as a current or deposed leader.
	leaderDeadline atomic.Int64
	// becameLeader ends a follower's probe interval early, which would otherwise count as a read gap.
	becameLeader chan struct{}
}

// probeNode calls waitForStart after each dial, before it reads the session's clock.
func (w *shardWorkload) probeNode(ctx context.Context, node topology.Node, waitForStart func()) {
	p := &prober{shardWorkload: w, node: node, becameLeader: make(chan struct{}, 1)}
	dial := respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(w.session.cluster))
	for ctx.Err() == nil {
		dialContext, cancel := context.WithTimeout(ctx, routing.ReadTimeout)
		socket, err := dial(dialContext, node.GetClientAddress())
		cancel()
		waitForStart()
		if err == nil {
			p.probeConnection(ctx, socket)
		}
		clock.SleepUntilDone(ctx, p.getInterval())
	}
}

func (p *prober) getInterval() time.Duration {
	if p.session.readClock() < time.Duration(p.leaderDeadline.Load()) {
		return leaderProbeInterval
	}
	return p.session.scaleTimeout(0.1)
}

func (p *prober) probeConnection(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	pending := make(chan history.Operation, maxPendingProbes)
	go p.sendProbes(ctx, socket, pending)
	p.receiveReplies(socket, pending)
	cancel()
	for operation := range pending {
		operation.End, operation.Outcome = p.session.readClock(), history.Unknown
		p.recorder.Record(p.shard, operation)
	}
}

func (p *prober) sendProbes(ctx context.Context, socket net.Conn, pending chan<- history.Operation) {
	defer close(pending)
	for ctx.Err() == nil {
		operation := history.Operation{Command: history.Get, Key: p.getRegister(), Node: p.node.ID}
		operation.Start = p.session.readClock()
		pending <- operation
		if _, err := socket.Write(resp.AppendCommand(nil, "GET", operation.Key)); err != nil {
			return
		}
		select {
		case <-time.After(p.getInterval()):
		case <-p.becameLeader:
		case <-ctx.Done():
		}
	}
}

func (p *prober) extendLeaderDeadline(now time.Duration) {
	if previous := p.leaderDeadline.Swap(int64(now + p.session.scaleTimeout(leaderProbeTimeouts))); time.Duration(previous) <= now {
		select {
		case p.becameLeader <- struct{}{}:
		default:
		}
	}
}

func (p *prober) receiveReplies(socket net.Conn, pending <-chan history.Operation) {
	var reader respconn.Reader
	replyTimeout := p.session.scaleTimeout(leaderProbeTimeouts) + p.session.cluster.RequestTimeout
	for socket.SetReadDeadline(time.Now().Add(replyTimeout)) == nil {
		replies, err := reader.ReadReplies(socket)
		now := p.session.readClock()
		for _, reply := range replies {
			operation, isOpen := <-pending
			if !isOpen {
				return
			}
			operation.End = max(now, operation.Start)
			decodeReply(&operation, reply)
			if operation.Outcome == history.Answered {
				p.extendLeaderDeadline(now)
			}
			p.recorder.Record(p.shard, operation)
		}
		if err != nil {
			return
		}
	}
}
