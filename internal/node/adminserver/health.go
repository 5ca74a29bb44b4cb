package adminserver

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// healthTimeout is how long a health check waits for the event loop.
const healthTimeout = time.Second

// addHealthRoutes serves the probes of a process manager that runs each node by itself.
func (h *handler) addHealthRoutes() {
	// Key names are often card numbers, so they need more than the role of a monitoring system.
	h.routes.Handle("GET "+adminapi.HotKeysPath, HandleQuery(func(ctx context.Context) ([]traffic.HotKey, error) { return h.Backend.ListHotKeys(ctx) }))
	h.addRoute(security.RoleReadOnly, "GET "+adminapi.UsagePath, HandleQuery(func(ctx context.Context) (adminapi.ShardUsage, error) { return h.Backend.MeasureSlots(ctx) }))
	h.addRoute(security.RoleNone, "GET "+adminapi.LivenessPath, h.handleHealthCheck("live", func(*adminapi.NodeStatus) error { return nil }))
	h.addRoute(security.RoleNone, "GET "+adminapi.ReadinessPath, h.handleHealthCheck("ready", health.CheckReady))
}

func (h *handler) handleHealthCheck(condition string, check func(*adminapi.NodeStatus) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), healthTimeout)
		defer cancel()
		status, err := h.Backend.GetStatus(ctx)
		if err == nil {
			err = check(&status)
		}
		if err != nil {
			http.Error(writer, fmt.Sprintf("not %s: %v", condition, err), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, condition)
	}
}
