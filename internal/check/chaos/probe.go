package chaos

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"net"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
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
// leader's write, and so during the pause. INFO follows each GET, for the roleTracker and the counter lease_reads.
type prober struct {
	*shardWorkload
	node topology.Node
	// isReadOnly means that each connection begins with READONLY, after which followers answer too.
	isReadOnly bool
	// leaderDeadline is the time until which the node counts as a current or deposed leader.
	leaderDeadline atomic.Int64
	// becameLeader ends a follower's probe interval early, which would otherwise count as a read gap.
	becameLeader chan struct{}
}

// probeNode calls waitForStart after each dial, before it reads the session's clock.
func (w *shardWorkload) probeNode(ctx context.Context, node topology.Node, isReadOnly bool, waitForStart func()) {
	p := &prober{shardWorkload: w, node: node, isReadOnly: isReadOnly, becameLeader: make(chan struct{}, 1)}
	dial := respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(w.session.cluster))
	for ctx.Err() == nil {
		dialContext, cancel := context.WithTimeout(ctx, p.getReplyTimeout())
		socket, err := dial(dialContext, node.GetClientAddress())
		cancel()
		waitForStart()
		if err == nil {
			p.probeConnection(ctx, socket)
		}
		clock.SleepUntilDone(ctx, p.getInterval())
	}
}

// getReplyTimeout also limits a dial, because TLS and AUTH take four iterations of a lagging node's loop.
func (p *prober) getReplyTimeout() time.Duration {
	return p.session.scaleTimeout(leaderProbeTimeouts) + p.session.cluster.RequestTimeout
}

// getSpacedProbeInterval is the interval of the probes that every member or gateway answers.
func (w *workload) getSpacedProbeInterval() time.Duration {
	return min(max(leaderProbeInterval, time.Duration(len(w.shards))*readOnlyProbeSpacing), w.session.scaleTimeout(0.1))
}

func (p *prober) getInterval() time.Duration {
	if p.isReadOnly {
		return p.getSpacedProbeInterval()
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

func (p *prober) sendProbes(ctx context.Context, socket net.Conn, pending chan<- history.Operation) {
	defer close(pending)
	var requests []byte
	if p.isReadOnly {
		requests = resp.AppendCommand(requests, "READONLY")
	}
	for probeCount := 0; ctx.Err() == nil; probeCount, requests = probeCount+1, requests[:0] {
		operation := history.Operation{Command: history.Get, Key: p.getRegister(), Node: p.node.ID, IsReadOnly: p.isReadOnly}
		if p.stayingKey != "" && probeCount%2 == 0 {
			operation.Key = p.stayingKey
		}
		operation.Start = p.session.readClock()
		pending <- operation
		requests = resp.AppendCommand(resp.AppendCommand(requests, "GET", operation.Key), "INFO", "replication", "stats")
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
		for socket.SetReadDeadline(time.Now().Add(p.getReplyTimeout())) == nil {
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
	if p.isReadOnly {
		readReply() // After an error no follower answers, and the run is inconclusive.
	}
	roles := roleTracker{recordOperation: func(operation history.Operation) { p.recorder.Record(p.shard, operation) }}
	defer roles.flushAnswers()
	var previousCount string
	for reply, now, isOpen := readReply(); isOpen; reply, now, isOpen = readReply() {
		operation, isPending := <-pending
		if !isPending {
			return
		}
		operation.End = max(now, operation.Start)
		decodeReply(&operation, reply)
		info, _, hasInfo := readReply()
		count := findLeaseReadCount(info.Bytes)
		operation.FollowsLeaseRead = previousCount != "" && count != "" && count != previousCount
		previousCount = count
		if operation.Outcome == history.Answered {
			if p.isReadOnly {
				p.readOnlyAnswers.Store(p.node.ID, operation.Start)
			} else {
				p.extendLeaderDeadline(now)
			}
		}
		roles.addProbe(operation, hasInfo && bytes.Contains(info.Bytes, []byte("raft_role:leader\r")))
	}
}

// findLeaseReadCount returns the value of lease_reads in a reply to INFO, or "" if it is missing.
func findLeaseReadCount(info []byte) string {
	_, suffix, _ := bytes.Cut(info, []byte("\nlease_reads:"))
	count, _, _ := bytes.Cut(suffix, []byte("\r"))
	return string(count)
}

// checkReadOnlyAnswer returns an error unless node has answered a READONLY probe that was sent after start.
func (w *workload) checkReadOnlyAnswer(node topology.Node, start time.Duration) error {
	if sendTime, found := w.readOnlyAnswers.Load(node.ID); !found || sendTime.(time.Duration) < start {
		return fmt.Errorf("node %d has answered no READONLY probe since %.3f s", node.ID, start.Seconds())
	}
	return nil
}
