// Package monitor serves one machine's Prometheus metrics and health checks, and the status page of
// the whole cluster. It runs in the supervisor, and queries nodes only when a request arrives.
package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'"

// Options configures the monitor of one machine.
type Options struct {
	Machine topology.Machine
	// GetClient returns a client for the newest version of the cluster. It is called concurrently.
	GetClient        func() *adminclient.Client
	GetMachineStatus func() adminapi.MachineStatus
	SetGatewayFaults func(faultapi.GatewayFaults) error
	// Guard is nil unless the cluster is secured.
	Guard  *httpguard.Guard
	Logger *slog.Logger
}

type handler struct {
	Options
	routes   *http.ServeMux
	samples  cache[[]nodeSample]
	machine  cache[adminapi.MachineStatus]
	overview cache[*Overview]
	watcher  Watcher // guarded by overview
}

// NewHandler returns the handler of a monitor port.
func NewHandler(options Options) http.Handler {
	h := &handler{Options: options, routes: http.NewServeMux()}
	h.samples.query, h.overview.query, h.machine.query = h.queryMachine, h.queryOverview, options.GetMachineStatus
	h.addMachineRoutes()
	shardCollector := newShardCollector(options.Machine.Name, func() *topology.Cluster { return h.GetClient().GetCluster() })
	h.routes.Handle("GET /metrics", newMetricsHandler(newMachineCollector(h.machine.getValue), shardCollector, newNodeCollector(h.samples.getValue)))
	h.routes.HandleFunc("GET /{$}", h.servePage)
	h.routes.Handle("GET /page.css", http.FileServerFS(pageFiles))
	h.routes.Handle("GET /page.js", http.FileServerFS(pageFiles))
	h.routes.HandleFunc("GET "+adminapi.LivenessPath, serveLiveness)
	h.routes.HandleFunc("GET "+adminapi.ReadinessPath, h.serveReadiness)
	return h
}

// NewIdleHandler returns the health checks and the empty metrics of a machine without nodes. Their responses are constant, so they need no check of the sender.
func NewIdleHandler() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+adminapi.LivenessPath, serveLiveness)
	routes.HandleFunc("GET "+adminapi.ReadinessPath, func(writer http.ResponseWriter, _ *http.Request) { writeReadiness(writer, nil) })
	routes.Handle("GET /metrics", newMetricsHandler()) // Prometheus reports any other status as a machine that is down.
	return routes
}

func serveLiveness(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "live") }

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	if err := adminserver.CheckHost(request, h.Machine.Host); err != nil {
		header.Set("Connection", "close") // Further requests would extend the deadline to authenticate.
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	if h.Guard != nil {
		if statusCode, err := h.Guard.AuthorizeRequest(header, request, findRequiredRole(request.URL.Path)); err != nil {
			http.Error(writer, err.Error(), statusCode)
			return
		}
	}
	h.routes.ServeHTTP(writer, request)
}

// findRequiredRole makes only the health checks public.
func findRequiredRole(path string) security.Role {
	if path == adminapi.LivenessPath || path == adminapi.ReadinessPath || path == adminapi.GatewayCheckPath {
		return security.RoleNone
	}
	if path == adminapi.GatewayFaultsPath {
		return security.RoleAdmin
	}
	return security.RoleReadOnly
}

// queryMachine omits the nodes of starting shards, which would make the machine unready and raise alerts.
func (h *handler) queryMachine() []nodeSample {
	client := h.GetClient()
	cluster := client.GetCluster()
	return queryNodes(client, slices.DeleteFunc(cluster.GetMachineNodes(h.Machine.Name), func(node topology.Node) bool { return cluster.IsShardStarting(node.Shard) }))
}

// queryOverview does not use a request's context, because other requests share the result.
func (h *handler) queryOverview() *Overview {
	ctx, client := context.Background(), h.GetClient()
	h.watcher.refreshOldSample(ctx, client)
	return h.watcher.QueryOverview(ctx, client)
}

func (h *handler) servePage(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	if err := renderPage(writer, h.overview.getValue()); err != nil {
		h.Logger.Debug("the status page was not sent", "cause", err)
	}
}

// serveReadiness reports only counts, because it needs no login.
func (h *handler) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	writeReadiness(writer, h.samples.getValue())
}

func writeReadiness(writer http.ResponseWriter, samples []nodeSample) {
	problemCounts := map[string]int{}
	for _, sample := range samples {
		if err := health.CheckReady(sample.status); err != nil {
			problemCounts[err.Error()]++
		}
	}
	if len(problemCounts) == 0 {
		fmt.Fprintf(writer, "ready: %d nodes\n", len(samples))
		return
	}
	var problems []string
	for _, problem := range slices.Sorted(maps.Keys(problemCounts)) {
		problems = append(problems, fmt.Sprintf("%s: %d of %d nodes", problem, problemCounts[problem], len(samples)))
	}
	http.Error(writer, "not ready\n"+strings.Join(problems, "\n"), http.StatusServiceUnavailable)
}
