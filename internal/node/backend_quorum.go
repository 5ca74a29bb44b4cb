package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// quorumTimeout covers the four iterations that a probe needs on an event loop that lags by 1 s.
	quorumTimeout      = 4 * time.Second
	quorumPollInterval = 5 * time.Millisecond
	// stopReservationTimeout covers the command's last status queries and maxStopTimeout.
	stopReservationTimeout = 10 * time.Second
)

// stopReservation is a leader's latest permission to stop a node. Until endTime, a sync by that
// node does not show that it will keep running.
type stopReservation struct {
	node    raft.NodeID
	endTime time.Time
}

// quorumCheck is one adminapi.QuorumRequest in progress. Heartbeats cannot replace it: they show no
// stalled disk of an idle shard, and may precede a crash.
type quorumCheck struct {
	adminapi.QuorumRequest
	startTime time.Time
	probe     raft.Position
}

func (b adminBackend) VerifyQuorum(ctx context.Context, request adminapi.QuorumRequest) error {
	return b.runWithQuorum(ctx, request, func() error {
		if request.StoppingNode != raft.None {
			b.node.stopReservation = stopReservation{node: request.StoppingNode, endTime: time.Now().Add(stopReservationTimeout)}
		}
		return nil
	})
}

func (b adminBackend) ReleaseStop(ctx context.Context, request adminapi.ReleaseStopRequest) error {
	return b.node.loop.Call(ctx, func() {
		if reservation := &b.node.stopReservation; reservation.node == request.Node && time.Now().Before(reservation.endTime) {
			reservation.endTime = time.Now()
		}
	})
}

// runWithQuorum calls action on the loop, in the same iteration in which request is found satisfied.
func (b adminBackend) runWithQuorum(ctx context.Context, request adminapi.QuorumRequest, action func() error) error {
	check := quorumCheck{QuorumRequest: request, startTime: time.Now()}
	for {
		isSatisfied, err := fetchResult(ctx, b, func(done func(bool, error)) {
			isSatisfied, err := check.advanceCheck(b.node)
			if isSatisfied {
				err = action()
			}
			done(isSatisfied, err)
		})
		if isSatisfied || err != nil {
			return err
		}
		if !clock.SleepUntilDone(ctx, quorumPollInterval) {
			return context.Cause(ctx)
		}
	}
}

func (c *quorumCheck) advanceCheck(n *node) (isSatisfied bool, err error) {
	switch revision := n.members.logged.Revision.Number; {
	case n.stopper != nil:
		return false, fmt.Errorf("leader %d is stopping", n.self.ID)
	case c.startTime.Before(n.stopReservation.endTime):
		return false, fmt.Errorf("a command is restarting node %d", n.stopReservation.node)
	case revision > c.Revision:
		return false, fmt.Errorf("revision %d is already in the log", revision)
	}
	if _, isCommitted := n.replica.GetMembership(); !isCommitted {
		return false, fmt.Errorf("%w: the previous change is not committed", raft.ErrMembershipNotReady)
	}
	if c.probe.Index == 0 {
		if c.probe, err = n.replica.AppendSyncProbe(); err != nil {
			return false, err
		}
		c.startTime = time.Now()
	}
	synced, err := n.replica.ListSyncedNodes(c.probe)
	if err != nil {
		return false, err
	}
	synced = slices.DeleteFunc(synced, func(id raft.NodeID) bool { return !slices.Contains(c.Voters, id) })
	if len(synced) < c.RequiredCount && time.Since(c.startTime) > quorumTimeout {
		return false, fmt.Errorf("%d of the nodes %v must sync a new entry within %v, but only %v did", c.RequiredCount, c.Voters, quorumTimeout, synced)
	}
	return len(synced) >= c.RequiredCount, nil
}
