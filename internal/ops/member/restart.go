package member

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

var (
	errStopLost      = errors.New("the stop request has not arrived")
	errGatewayFailed = errors.New("does not start")
)

// restartNode skips a node that another command removes meanwhile.
func (o *Operator) restartNode(ctx context.Context, node topology.Node, mark adminapi.RestartMark, wasRestarted bool) (err error) {
	description := "skip node %d on %s, which an unfinished run of this command has restarted"
	if !wasRestarted {
		description = "restart node %d on %s"
		o.waitForLeaderAge(ctx, node.Shard, session.ComputeMinLeaderAgeForRestart, func(leader topology.Node) bool { return leader.ID == node.ID })
		// Each stop request needs a quorum check of its own.
		err = adminclient.RetryUntilSuccess(ctx, func() error {
			err := o.replaceAndMarkProcess(ctx, node, mark)
			if errors.Is(err, errStopLost) {
				return err
			}
			return adminclient.MarkPermanent(err)
		})
	}
	if err == nil {
		err = o.waitUntilCaughtUp(ctx, node)
	}
	if errors.Is(err, ErrConcurrentChange) {
		o.reportProgress(1, node.Shard, fmt.Sprintf("skip node %d on %s, which has been removed", node.ID, node.Machine))
		return nil
	}
	if err == nil {
		o.reportProgress(1, node.Shard, fmt.Sprintf(description, node.ID, node.Machine))
	}
	return err
}

// waitForGateway waits until the supervisor has given the machine's gateway the binary and the settings of its restarted nodes.
func (o *Operator) waitForGateway(ctx context.Context, machineName string) error {
	if o.GetCluster().GatewayPort == 0 {
		return nil
	}
	status, err := o.getClient().WaitForGatewayUpdate(ctx, machineName)
	switch {
	case ctx.Err() != nil:
		return err
	case err != nil: // A firewall may admit the operator only to the admin ports.
		o.options.OnProgress(fmt.Sprintf("cannot check the gateway of machine %s: %v", machineName, err))
	case status != nil && status.UpdateError != "":
		return fmt.Errorf("the new gateway of machine %s %w: %s", machineName, errGatewayFailed, status.UpdateError)
	}
	return nil
}

func (o *Operator) replaceAndMarkProcess(ctx context.Context, node topology.Node, mark adminapi.RestartMark) error {
	health, err := o.reserveStop(ctx, node)
	if err != nil {
		return err
	}
	defer o.releaseStop(ctx, health, node)
	if err = o.replaceProcess(ctx, health, node); err == nil {
		o.setRestartMarks(ctx, []topology.Node{node}, mark)
	}
	return err
}

func (o *Operator) findMarkedNodes(ctx context.Context, nodes []topology.Node, expected adminapi.RestartMark) map[raft.NodeID]bool {
	var mutex sync.Mutex
	isMarked := map[raft.NodeID]bool{}
	_ = adminclient.ForEachNode(nodes, func(node topology.Node) error { // A node that does not answer is restarted.
		mark, err := o.getClient().GetRestartMark(ctx, node)
		mutex.Lock()
		defer mutex.Unlock()
		isMarked[node.ID] = err == nil && mark == expected && expected != adminapi.RestartMark{}
		return err
	})
	return isMarked
}

// setRestartMarks also runs after ctx is done. It ignores failures: stopped nodes have no mark, and marks expire.
func (o *Operator) setRestartMarks(ctx context.Context, nodes []topology.Node, mark adminapi.RestartMark) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTimeout)
	defer cancel()
	_ = adminclient.ForEachNode(nodes, func(node topology.Node) error { return o.getClient().SetRestartMark(ctx, node, mark) })
}

// reserveStop waits until the shard can do without node, and its leader permits no other stop.
func (o *Operator) reserveStop(ctx context.Context, node topology.Node) (health shardHealth, err error) {
	err = o.waitUntil(ctx, node.Shard, fmt.Sprintf("a quorum without node %d", node.ID), func() (err error) {
		if health, err = o.observeCurrentShard(ctx, node.Shard); err != nil {
			return err
		}
		if health.layout.FindNode(node.ID) == nil {
			return adminclient.MarkPermanent(ErrConcurrentChange)
		}
		if err := errors.Join(health.checkVoter(node.ID), checkQuorumWithout(health.layout, node.ID, health.checkVoter)); err != nil {
			return err
		}
		request := health.newQuorumRequest(health.layout, node.ID)
		request.StoppingNode = node.ID
		if err := o.verifyQuorum(ctx, health, request); err != nil {
			return err
		}
		if err = o.checkProcesses(ctx, health); err != nil {
			o.releaseStop(ctx, health, node)
		}
		return err
	})
	return health, err
}

// checkProcesses returns an error if a node that health counts as available has stopped since, or is
// stopping. The leader knows neither of signals nor of the reservations of its predecessor.
func (o *Operator) checkProcesses(ctx context.Context, health shardHealth) error {
	return adminclient.ForEachNode(health.layout.Nodes, func(node topology.Node) error {
		if isAvailable := health.checkVoter(node.ID) == nil; !isAvailable {
			return nil
		}
		status, err := o.getClient().GetStatus(ctx, node)
		if err == nil && (status.IsStopping || !health.hasProcess(node, status)) {
			return errors.New("the process is stopping or has restarted")
		}
		return err
	})
}

// hasProcess reports whether status is from the process of node that h has observed.
func (h shardHealth) hasProcess(node topology.Node, status adminapi.NodeStatus) bool {
	member, err := h.findRunning(node.ID)
	return err == nil && member.Status.ProcessID == status.ProcessID && member.Status.InstanceID == status.InstanceID
}

// releaseStop also runs after ctx is done. It ignores a failure, because the reservation expires.
func (o *Operator) releaseStop(ctx context.Context, health shardHealth, node topology.Node) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTimeout)
	defer cancel()
	_ = o.getClient().ReleaseStop(ctx, health.getLeaderNode(), node.ID)
}

// replaceProcess stops the process of node that health has observed, and waits for the next one.
func (o *Operator) replaceProcess(ctx context.Context, health shardHealth, node topology.Node) error {
	// The node may exit before it responds, so only its status shows whether the request arrived.
	stopErr := o.getClient().StopNode(ctx, node)
	return o.waitUntil(ctx, node.Shard, fmt.Sprintf("node %d to start again", node.ID), func() error {
		status, err := o.getClient().GetStatus(ctx, node)
		if err != nil {
			_, _ = o.findLeader(ctx, node.Shard) // Without a leader, no node is removed.
			if _, isMember := o.GetCluster().FindNode(node.ID); !isMember {
				return adminclient.MarkPermanent(ErrConcurrentChange)
			}
		} else if health.hasProcess(node, status) {
			if stopErr != nil && !status.IsStopping {
				return adminclient.MarkPermanent(fmt.Errorf("%w: %w", errStopLost, stopErr))
			}
			return errors.Join(fmt.Errorf("process %d still runs", status.ProcessID), stopErr)
		}
		return err
	})
}
