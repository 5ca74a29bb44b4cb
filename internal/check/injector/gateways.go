package injector

import (
	"context"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// GatewayChange modifies the faults of one gateway.
type GatewayChange func(faults *faultapi.GatewayFaults)

// ChangeGateways changes the faults of the gateways of the named machines. It skips a machine whose supervisor runs none.
func (i *Injector) ChangeGateways(ctx context.Context, machineNames []string, change GatewayChange) error {
	return adminclient.RunLimited(ctx, len(machineNames), max(1, len(machineNames)), func(ctx context.Context, index int) error {
		name := machineNames[index]
		status, err := i.client.GetGatewayStatus(ctx, name)
		if status != nil {
			change(&status.Faults)
			err = i.client.SetGatewayFaults(ctx, name, status.Faults)
		}
		if err != nil {
			return fmt.Errorf("gateway of machine %s: %w", name, err)
		}
		return nil
	})
}

// HealGateways ends every fault of the gateways of the named machines, and waits for the restart of those that were held.
func (i *Injector) HealGateways(ctx context.Context, machineNames []string) error {
	err := i.ChangeGateways(ctx, machineNames, func(faults *faultapi.GatewayFaults) { *faults = faultapi.GatewayFaults{} })
	for index := 0; index < len(machineNames) && err == nil; index++ {
		_, err = i.client.WaitForGatewayUpdate(ctx, machineNames[index])
	}
	return err
}
