package chaos

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// leaderProbeInterval applies to a node that has answered within leaderProbeTimeouts election
	// timeouts. The other nodes are probed ten times in each election timeout.
	leaderProbeInterval = 10 * time.Millisecond
	leaderProbeTimeouts = 3
	// readOnlyProbeSpacing times the shard count is the interval of READONLY probes, if above leaderProbeInterval.
	readOnlyProbeSpacing = time.Millisecond
	maxPendingProbes     = 4096
)

// prober reads a sampled key from one node and follows no redirect. It sends without waiting for
// replies: a paused leader's answer is provably stale only if the read was sent after the new
// leader's write, and so during the pause. INFO follows each GET, for the roleTracker.
type prober struct {
	*shardWorkload
	node topology.Node
	kind probeKind
	// leaderDeadline is the time until which the node counts as a current or deposed leader.
	leaderDeadline atomic.Int64
	// becameLeader ends a follower's probe interval early, which would otherwise count as a read gap.
	becameLeader chan struct{}
}

// probeNode calls waitForStart after each dial, before it reads the session's clock.
func (w *shardWorkload) probeNode(ctx context.Context, node topology.Node, kind probeKind, waitForStart func()) {
	p := &prober{shardWorkload: w, node: node, kind: kind, becameLeader: make(chan struct{}, 1)}
	dial := respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(w.session.cluster))
	for ctx.Err() == nil {
		dialContext, cancel := context.WithTimeout(ctx, routing.ReadTimeout)
		socket, err := dial(dialContext, p.getAddress())
		cancel()
		waitForStart()
		if err == nil {
			p.probeConnection(ctx, socket)
		}
		clock.SleepUntilDone(ctx, p.getInterval())
	}
}

func (p *prober) getInterval() time.Duration {
	if p.kind == probeReadOnly {
		return min(max(leaderProbeInterval, time.Duration(len(p.shards))*readOnlyProbeSpacing), p.session.scaleTimeout(0.1))
	}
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

// getSetupCommand returns the first command of a connection, or nil. A probe accepts lease reads without
// timing the lease, because a client's timer would hide the defects of the leader's.
func (p *prober) getSetupCommand() []string {
	switch {
	case p.kind == probeReadOnly:
		return []string{"READONLY"}
	case p.session.cluster.GetReadMode() == topology.ReadModeClientLease && !p.session.run.HasQuorumProbes:
		arguments := clientlease.Probe{AcceptsLease: true}.ListArguments()
		if p.kind == probeThroughEndpoint {
			return append(arguments, strconv.Itoa(p.node.Shard))
		}
		return arguments
	}
	return nil
}

func (p *prober) sendProbes(ctx context.Context, socket net.Conn, pending chan<- history.Operation) {
	defer close(pending)
	var requests []byte
	if arguments := p.getSetupCommand(); arguments != nil {
		requests = resp.AppendCommand(requests, arguments...)
	}
	for ; ctx.Err() == nil; requests = requests[:0] {
		operation := history.Operation{Command: history.Get, Key: p.getRegister(), Node: p.node.ID, IsReadOnly: p.kind == probeReadOnly, UsesEndpoint: p.kind == probeThroughEndpoint}
		operation.Start = p.session.readClock()
		pending <- operation
		requests = resp.AppendCommand(resp.AppendCommand(requests, "GET", operation.Key), "INFO", "replication")
		if _, err := socket.Write(requests); err != nil {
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

// readReplies yields each reply with the time of its arrival, until the connection fails.
func (p *prober) readReplies(socket net.Conn) iter.Seq2[resp.Reply, time.Duration] {
	return func(yield func(resp.Reply, time.Duration) bool) {
		var reader respconn.Reader
		replyTimeout := p.session.scaleTimeout(leaderProbeTimeouts) + p.session.cluster.RequestTimeout
		for socket.SetReadDeadline(time.Now().Add(replyTimeout)) == nil {
			replies, err := reader.ReadReplies(socket)
			now := p.session.readClock()
			for _, reply := range replies {
				if !yield(reply, now) {
					return
				}
			}
			if err != nil {
				return
			}
		}
	}
}

func (p *prober) receiveReplies(socket net.Conn, pending <-chan history.Operation) {
	readReply, stopReading := iter.Pull2(p.readReplies(socket))
	defer stopReading()
	if p.getSetupCommand() != nil {
		readReply() // After an error the expected answers are missing, and the run is inconclusive.
	}
	roles := roleTracker{recordOperation: func(operation history.Operation) { p.recorder.Record(p.shard, operation) }}
	defer roles.flushAnswers()
	for reply, now, isOpen := readReply(); isOpen; reply, now, isOpen = readReply() {
		operation, isPending := <-pending
		if !isPending {
			return
		}
		operation.End = max(now, operation.Start)
		decodeReply(&operation, reply)
		info, _, hasInfo := readReply()
		if operation.Outcome == history.Answered {
			if p.answerTimes.Store(probeTarget{p.node.ID, p.kind}, operation.Start); p.kind != probeReadOnly {
				p.extendLeaderDeadline(now)
			}
		}
		roles.addProbe(operation, operation.UsesEndpoint || hasInfo && bytes.Contains(info.Bytes, []byte("raft_role:leader\r")))
	}
}

type probeTarget struct {
	id   raft.NodeID
	kind probeKind
}

func (w *workload) hasAnswered(node topology.Node, kind probeKind, start time.Duration) bool {
	sendTime, found := w.answerTimes.Load(probeTarget{node.ID, kind})
	return found && sendTime.(time.Duration) >= start
}

// checkReadOnlyAnswer returns an error unless node has answered a READONLY probe that was sent after start.
func (w *workload) checkReadOnlyAnswer(node topology.Node, start time.Duration) error {
	if !w.hasAnswered(node, probeReadOnly, start) {
		return fmt.Errorf("node %d has answered no READONLY probe since %.3f s", node.ID, start.Seconds())
	}
	return nil
}
