package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/monitor"
)

// monitorSet holds the monitor server of each machine that has had a node of this supervisor.
type monitorSet map[string]*runningMonitor

type runningMonitor struct {
	port int
	// stop closes the server, and ends the reloading of its security files.
	stop func()
}

// startMonitors starts the servers that the current members need and that do not run on their ports yet.
func (s *supervisor) startMonitors(ctx context.Context) error {
	cluster := s.cluster.Load()
	maps.DeleteFunc(s.monitors, func(name string, running *runningMonitor) bool {
		port, found := cluster.FindMonitorPort(name)
		hasMoved := found && port != running.port
		if hasMoved {
			running.stop()
		}
		return hasMoved
	})
	failures := map[string]error{}
	for _, node := range s.selectNodes(cluster) {
		if s.monitors[node.Machine] == nil && failures[node.Machine] == nil {
			failures[node.Machine] = s.startMonitor(ctx, cluster, node)
		}
	}
	return errors.Join(slices.Collect(maps.Values(failures))...)
}

func (s *supervisor) startMonitor(ctx context.Context, cluster *topology.Cluster, node topology.Node) (err error) {
	port, found := cluster.FindMonitorPort(node.Machine)
	if !found {
		return nil
	}
	// The guard watches files until ctx is done, and a failed start is repeated with a new guard.
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
	}()
	guard, err := s.openGuard(ctx, cluster, node)
	if err != nil {
		return err
	}
	client := adminclient.NewMachineClient(cluster, node.Machine)
	if err := client.CheckCredentials(); err != nil {
		return err
	}
	server, err := adminserver.StartHTTPServer(node.GetListenAddress(port), monitor.NewHandler(monitor.Options{
		Machine:          topology.Machine{Name: node.Machine, Host: node.Host},
		GetClient:        func() *adminclient.Client { return s.getClient(client) },
		GetMachineStatus: func() adminapi.MachineStatus { return s.getMachineStatus(node.Machine) },
		SetGatewayFaults: func(faults faultapi.GatewayFaults) error { return s.setGatewayFaults(node.Machine, faults) },
		Guard:            guard,
		Logger:           s.Logger,
	}), guard, s.Logger)
	if err != nil {
		return fmt.Errorf("monitor port of machine %s: %w", node.Machine, err)
	}
	s.monitors[node.Machine] = &runningMonitor{port, func() {
		server.Close()
		cancel()
	}}
	return nil
}

func (m monitorSet) closeServers() {
	for _, running := range m {
		running.stop()
	}
}
