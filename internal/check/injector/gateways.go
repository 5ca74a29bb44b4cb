package injector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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

// CutGateways stops the connections between the gateways of each side and the other side. A machine on both sides is on the right.
func (i *Injector) CutGateways(ctx context.Context, left, right []string) error {
	left = slices.DeleteFunc(slices.Clone(left), func(name string) bool { return slices.Contains(right, name) })
	cutFrom := func(names []string) GatewayChange {
		return func(faults *faultapi.GatewayFaults) { faults.CutMachines = append(faults.CutMachines, names...) }
	}
	if len(left) == 0 || len(right) == 0 {
		return nil
	}
	return errors.Join(i.ChangeGateways(ctx, left, cutFrom(right)), i.ChangeGateways(ctx, right, cutFrom(left)))
}

// HealGateways ends every fault of the gateways of the named machines, with both directions of their cuts, and waits for the
// restart of those that were held.
func (i *Injector) HealGateways(ctx context.Context, machineNames []string) error {
	var mutex sync.Mutex
	var peerNames []string
	err := i.ChangeGateways(ctx, machineNames, func(faults *faultapi.GatewayFaults) {
		mutex.Lock()
		defer mutex.Unlock()
		peerNames, *faults = append(peerNames, faults.CutMachines...), faultapi.GatewayFaults{}
	})
	slices.Sort(peerNames)
	err = errors.Join(err, i.ChangeGateways(ctx, slices.Compact(peerNames), func(faults *faultapi.GatewayFaults) {
		faults.CutMachines = slices.DeleteFunc(faults.CutMachines, func(name string) bool { return slices.Contains(machineNames, name) })
	}))
	for index := 0; index < len(machineNames) && err == nil; index++ {
		_, err = i.client.WaitForGatewayUpdate(ctx, machineNames[index])
	}
	return err
}
