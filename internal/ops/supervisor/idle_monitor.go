package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/ops/monitor"
)

// routeTimeout bounds the name resolution of findJoinAddress.
const routeTimeout = 2 * time.Second

// idleMonitor serves the health checks of a machine that has had no node since the supervisor started.
type idleMonitor struct {
	server *http.Server
	// stopGuard ends the reloading of the security files.
	stopGuard context.CancelFunc
	// machines is the list from which the address was derived.
	machines []topology.Machine
}

func (m *idleMonitor) closeServer() {
	if m.server != nil {
		m.server.Close()
	}
	if m.stopGuard != nil {
		m.stopGuard()
	}
	*m = idleMonitor{}
}

// updateIdleMonitor closes the server once the machine has a node, and moves it when another machine may need its port.
func (s *supervisor) updateIdleMonitor(ctx context.Context) error {
	cluster, idle := s.cluster.Load(), &s.idleMonitor
	if cluster.MonitorPort == 0 || len(s.monitors) > 0 || len(s.selectNodes(cluster)) > 0 {
		idle.closeServer()
		return nil
	}
	if idle.server != nil && slices.Equal(idle.machines, cluster.Machines) {
		return nil
	}
	machine, port, err := findIdleAddress(ctx, cluster, s.machineName)
	if err != nil {
		return err
	}
	idle.closeServer()
	ctx, idle.stopGuard = context.WithCancel(ctx)
	idle.machines = cluster.Machines
	// The certificate may name the host differently.
	guard, err := s.openGuard(ctx, cluster, topology.Node{Machine: s.machineName})
	if err != nil {
		return err
	}
	lastPort := port
	if !slices.Contains(cluster.GetMachineNames(), s.machineName) {
		// Other machines may be joining on this host.
		lastPort += topology.SpareMonitorPortCount - 1
	}
	for ; ; port++ {
		address := topology.Node{Host: machine.Host, ListenHost: machine.ListenHost}.GetListenAddress(port)
		if idle.server, err = adminserver.StartHTTPServer(address, monitor.NewIdleHandler(), guard, s.Logger); err == nil {
			idle.server.SetKeepAlivesEnabled(false)
			s.Logger.Info("serving the health checks until this machine has a node", "address", address)
			return nil
		}
		if port == lastPort || !errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("monitor port of machine %s: %w", s.machineName, err)
		}
	}
}

func findIdleAddress(ctx context.Context, cluster *topology.Cluster, name string) (machine topology.Machine, port int, err error) {
	if port, found := cluster.FindMonitorPort(name); found {
		return cluster.Machines[slices.Index(cluster.GetMachineNames(), name)], port, nil
	}
	return findJoinAddress(ctx, cluster)
}

// findJoinAddress predicts the monitor address of a machine that cluster lacks. Its host is the source
// address of the route to the other machines, and its listen host the one that all of them have, unless it belongs to another host.
func findJoinAddress(ctx context.Context, cluster *topology.Cluster) (joining topology.Machine, port int, err error) {
	type route struct {
		source  string
		isLocal bool
		err     error
	}
	routes := make([]route, len(cluster.Machines))
	var group sync.WaitGroup
	for index, machine := range cluster.Machines {
		group.Go(func() {
			// Connecting a UDP socket sends no packet.
			conn, err := (&net.Dialer{Timeout: routeTimeout}).DialContext(ctx, "udp", net.JoinHostPort(machine.Host, strconv.Itoa(cluster.MonitorPort)))
			if routes[index].err = err; err == nil {
				defer conn.Close()
				source, destination := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), conn.RemoteAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
				routes[index] = route{source: source.String(), isLocal: source == destination || destination.IsLoopback()}
			}
		})
	}
	group.Wait()
	index := slices.IndexFunc(routes, func(r route) bool { return r.err == nil })
	if index < 0 {
		return joining, 0, fmt.Errorf("no address for the monitor port: %w", routes[0].err)
	}
	joining, port = topology.Machine{Host: routes[index].source, ListenHost: cluster.Machines[0].ListenHost}, cluster.MonitorPort
	for index, machine := range cluster.Machines {
		if machine.ListenHost != joining.ListenHost || !routes[index].isLocal && !net.ParseIP(machine.ListenHost).IsUnspecified() {
			joining.ListenHost = ""
		}
		if routes[index].isLocal {
			port++
		}
	}
	return joining, port, nil
}
