package supervisor

import (
	"context"
	"fmt"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/monitor"
)

// monitorSet holds the monitor server of each machine that has had a node of this supervisor.
type monitorSet map[string]io.Closer

// startMonitors starts the servers that the current members need and that do not run yet.
func (s *supervisor) startMonitors(ctx context.Context) error {
	cluster := s.cluster.Load()
	for _, node := range s.selectNodes(cluster) {
		if s.monitors[node.Machine] != nil {
			continue
		}
		port, found := cluster.FindMonitorPort(node.Machine)
		if !found {
			continue
		}
		guard, err := s.openGuard(ctx, cluster, node)
		if err != nil {
			return err
		}
		client := adminclient.NewMachineClient(cluster, node.Machine)
		if err := client.CheckCredentials(); err != nil {
			return err
		}
		server, err := adminserver.StartHTTPServer(node.GetListenAddress(port), monitor.NewHandler(monitor.Options{
			Machine:   topology.Machine{Name: node.Machine, Host: node.Host},
			GetClient: func() *adminclient.Client { return client.WithCluster(s.cluster.Load()) },
			Guard:     guard,
			Logger:    s.Logger,
		}), guard, s.Logger)
		if err != nil {
			return fmt.Errorf("monitor port of machine %s: %w", node.Machine, err)
		}
		s.monitors[node.Machine] = server
	}
	return nil
}

func (m monitorSet) closeServers() {
	for _, server := range m {
		server.Close()
	}
}
