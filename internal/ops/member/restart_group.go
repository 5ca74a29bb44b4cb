package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// reconcilerStopTimeout exceeds the time in which a supervisor notices that its node no longer leads the group.
// It passes only if that node leads again by then.
const reconcilerStopTimeout = 2 * time.Second

// listGroupInstanceIDs returns those of the running nodes of the configuration group on the named machine.
func (o *Operator) listGroupInstanceIDs(ctx context.Context, machineName string) (ids []string) {
	if o.getClient().GetDocument() == nil {
		return nil
	}
	group := o.getClient().GetGroupClient()
	for _, node := range group.GetCluster().GetMachineNodes(machineName) {
		if status, err := group.GetStatus(ctx, node); err == nil {
			ids = append(ids, status.InstanceID)
		}
	}
	return ids
}

// restartGroupNode restarts the named machine's node of the configuration group, if that still runs with one of
// instanceIDs. It needs no quorum check, because an outage of the group delays only plans.
func (o *Operator) restartGroupNode(ctx context.Context, machineName string, instanceIDs []string) error {
	if len(instanceIDs) == 0 {
		return nil
	}
	group := o.getClient().GetGroupClient()
	for _, node := range group.GetCluster().GetMachineNodes(machineName) {
		previous, err := group.GetStatus(ctx, node)
		if err != nil || !slices.Contains(instanceIDs, previous.InstanceID) {
			continue
		}
		if err := adminclient.RetryUntilSuccess(ctx, func() error {
			status, err := group.GetStatus(ctx, node)
			if err == nil && status.InstanceID == previous.InstanceID {
				if !status.IsStopping {
					err = group.StopNode(ctx, node)
				}
				return errors.Join(fmt.Errorf("process %d still runs", status.ProcessID), err)
			}
			return nil
		}); err != nil {
			return fmt.Errorf("configuration group: restart on %s: %w", machineName, err)
		}
		// The supervisor ends this reconciler soon. The successor would repeat each stop that has no restart mark by then.
		if previous.Replica.Role == raft.RoleLeader && !clock.SleepUntilDone(ctx, reconcilerStopTimeout) {
			return context.Cause(ctx)
		}
	}
	return nil
}
