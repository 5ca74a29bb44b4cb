package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	balanceCheckInterval = 250 * time.Millisecond
	// stableConnectionAge is the time after which a connection no longer suggests a restart.
	stableConnectionAge = time.Second
	// transferRetryInterval is the time for which a transfer runs before it is started again.
	transferRetryInterval = time.Second
	// maxReturnBackoff bounds the factor by which repeated returns lengthen rebalance_delay.
	maxReturnBackoff = 16
)

// returnPolicy decides when leadership returns to the preferred leader.
type returnPolicy struct {
	delay time.Duration
	// readySince is zero unless the preferred leader has been ready at every check since then.
	readySince time.Time
	// currentDelay starts at delay. It doubles with each return that follows the previous one closely,
	// so a preferred leader that keeps losing its leadership receives it ever more rarely.
	currentDelay time.Duration
	returnTime   time.Time
}

// recordCheck takes one observation of the preferred leader, and reports whether a return is due.
func (p *returnPolicy) recordCheck(now time.Time, isReady bool) (isDue bool) {
	if !isReady {
		p.readySince = time.Time{}
		return false
	}
	if p.readySince.IsZero() {
		p.readySince = now
		if p.readySince.Sub(p.returnTime) > 2*p.currentDelay {
			p.currentDelay = p.delay
		}
	}
	if now.Sub(p.readySince) < p.currentDelay {
		return false
	}
	p.readySince, p.returnTime, p.currentDelay = time.Time{}, now, min(2*p.currentDelay, maxReturnBackoff*p.delay)
	return true
}

// balancer moves leadership off a drained node at once, and back to the preferred leader after
// rebalance_delay. Its timer runs only on a leader that is not the preferred one.
type balancer struct {
	node   *node
	timer  *eventloop.Timer
	policy returnPolicy
	// term and preferred are those of the last check.
	term      raft.Term
	preferred raft.NodeID

	// wasLeader is the role at the last route change, and ledTime the last change that found it true.
	wasLeader bool
	ledTime   time.Time

	// These fields describe the last transfer that this node started.
	target       raft.NodeID
	transferTerm raft.Term
	transferTime time.Time
}

func newBalancer(n *node) *balancer {
	b := &balancer{node: n, policy: returnPolicy{delay: n.options.Cluster.RebalanceDelay}}
	b.timer = n.loop.NewTimer(b.checkLeadership)
	return b
}

func (b *balancer) handleRouteChange() {
	if b.wasLeader {
		b.ledTime = time.Now()
	}
	b.wasLeader = b.node.replica.IsLeader()
	b.scheduleCheck()
}

func (b *balancer) scheduleCheck() {
	if b.node.replica.IsLeader() && !b.timer.IsScheduled() {
		b.timer.Reset(0)
	}
}

func (b *balancer) checkLeadership() {
	n := b.node
	layout := n.members.getLayout()
	self := layout.FindNode(n.self.ID)
	if !n.replica.IsLeader() || n.stopper != nil || self == nil || layout.PreferredLeader == self.ID {
		return
	}
	b.timer.Reset(balanceCheckInterval)
	if self.IsDrained {
		_ = b.handOver(func(successor topology.Node) bool { return !successor.IsDrained }) // The next check repeats it.
		return
	}
	now := time.Now()
	if term := n.replica.GetRoute().Term; term != b.term || layout.PreferredLeader != b.preferred {
		b.term, b.preferred = term, layout.PreferredLeader
		b.policy.recordCheck(now, false)
	}
	if b.policy.recordCheck(now, b.isStableSuccessor(b.preferred)) {
		n.logger.Info("returning leadership to the preferred leader", "peer", b.preferred, "error", b.startTransfer(b.preferred))
	}
}

func (b *balancer) isStableSuccessor(id raft.NodeID) bool {
	return b.node.network.getConnectionAge(id) >= stableConnectionAge && slices.Contains(b.node.replica.ListSuccessors(), id)
}

// returnLeadership starts the transfer to the preferred leader without rebalance_delay.
func (b *balancer) returnLeadership() error {
	preferred := b.node.members.getLayout().PreferredLeader
	if preferred == b.node.self.ID {
		return nil
	}
	if !b.isStableSuccessor(preferred) {
		return fmt.Errorf("preferred leader %d is not caught up and stable", preferred)
	}
	return b.startTransfer(preferred)
}

// handOver starts or continues a transfer to the best connected, caught-up voter that isEligible accepts.
func (b *balancer) handOver(isEligible func(successor topology.Node) bool) error {
	n := b.node
	layout := n.members.getLayout()
	successors := slices.DeleteFunc(n.replica.ListSuccessors(), func(id raft.NodeID) bool {
		member := layout.FindNode(id)
		return member == nil || n.network.getConnectionAge(id) == 0 || !isEligible(*member)
	})
	if len(successors) == 0 {
		return errors.New("no other voter is connected and caught up")
	}
	computePenalty := func(id raft.NodeID) int {
		switch {
		case id == b.target && b.isTransferRunning():
			return 0
		case layout.FindNode(id).IsDrained:
			return 3
		case n.network.getConnectionAge(id) < stableConnectionAge:
			return 2
		}
		return 1
	}
	return b.startTransfer(slices.MinFunc(successors, func(x, y raft.NodeID) int { return cmp.Compare(computePenalty(x), computePenalty(y)) }))
}

func (b *balancer) isTransferRunning() bool {
	return b.transferTerm == b.node.replica.GetRoute().Term && time.Since(b.transferTime) < transferRetryInterval
}

func (b *balancer) startTransfer(target raft.NodeID) error {
	if target == b.target && b.isTransferRunning() {
		return nil
	}
	b.target, b.transferTerm, b.transferTime = target, b.node.replica.GetRoute().Term, time.Now()
	return b.node.replica.TransferLeadership(target)
}
