package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// restartGroupNode restarts the named machine's node of the configuration group, if that runs. It needs no
// quorum check, because an outage of the group delays only plans.
func (o *Operator) restartGroupNode(ctx context.Context, machineName string) error {
	if o.getClient().GetDocument() == nil {
		return nil
	}
	group := o.getClient().GetGroupClient()
	for _, node := range group.GetCluster().GetMachineNodes(machineName) {
		previous, err := group.GetStatus(ctx, node)
		if err != nil {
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
	}
	return nil
}
