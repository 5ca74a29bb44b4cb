package adminclient

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// ErrNoSupervisor means that a machine has no monitor port, or that no supervisor listens on it.
// Nodes can run that way.
var ErrNoSupervisor = errors.New("no supervisor serves the monitor port")

var errUnknownPort = errors.New("is not a leasekv admin port")

// findMonitor returns a node whose admin port is the named machine's monitor port.
func (c *Client) findMonitor(name string) (topology.Node, bool) {
	machine, _ := c.cluster.FindMachine(name)
	port, found := c.cluster.FindMonitorPort(name)
	return topology.Node{Machine: name, Host: machine.Host, AdminPort: port}, found
}

// GetMachineStatus asks the supervisor of the named machine.
func (c *Client) GetMachineStatus(ctx context.Context, name string) (status adminapi.MachineStatus, err error) {
	monitor, found := c.findMonitor(name)
	if !found {
		return status, ErrNoSupervisor
	}
	switch err = c.sendQuery(ctx, monitor, adminapi.MachinePath, &status); {
	case errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errUnknownPort):
		return status, fmt.Errorf("%w: %w", ErrNoSupervisor, err)
	case err == nil && (status.ClusterID != c.cluster.ID || status.Name != name):
		return adminapi.MachineStatus{}, fmt.Errorf("%w: %s belongs to machine %q of cluster %q", ErrNoSupervisor, monitor.GetAdminAddress(), status.Name, status.ClusterID)
	}
	return status, err
}

// GetGatewayStatus returns nil if no supervisor runs a gateway for the named machine.
func (c *Client) GetGatewayStatus(ctx context.Context, name string) (*adminapi.GatewayStatus, error) {
	status, err := c.GetMachineStatus(ctx, name)
	if errors.Is(err, ErrNoSupervisor) {
		err = nil
	}
	return status.Gateway, err
}

// SetGatewayFaults replaces the faults of the named machine's gateway.
func (c *Client) SetGatewayFaults(ctx context.Context, name string, faults faultapi.GatewayFaults) error {
	monitor, _ := c.findMonitor(name)
	return c.sendCommand(ctx, monitor, adminapi.GatewayFaultsPath, faults)
}

// WaitForGatewayUpdate is GetGatewayStatus once the supervisor has no start or replacement of that gateway in progress.
func (c *Client) WaitForGatewayUpdate(ctx context.Context, name string) (status *adminapi.GatewayStatus, err error) {
	err = RetryUntilSuccess(ctx, func() (err error) {
		if status, err = c.GetGatewayStatus(ctx, name); status != nil && status.IsUpdating {
			return fmt.Errorf("the gateway of machine %s is starting", name)
		}
		return MarkPermanent(err)
	})
	return status, err
}
