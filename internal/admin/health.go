package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/security"
)

// The health checks have the same paths on a node's admin port and on a machine's monitor port.
const (
	LivenessPath  = "/livez"
	ReadinessPath = "/readyz"
)

// healthTimeout is how long a health check waits for the event loop.
const healthTimeout = time.Second

// addHealthRoutes serves the probes of a process manager that runs each node by itself.
func (h *handler) addHealthRoutes() {
	h.addRoute(security.RoleNone, "GET "+LivenessPath, h.handleHealthCheck("live", func(*NodeStatus) error { return nil }))
	h.addRoute(security.RoleNone, "GET "+ReadinessPath, h.handleHealthCheck("ready", (*NodeStatus).CheckReady))
}

func (h *handler) handleHealthCheck(condition string, check func(*NodeStatus) error) http.HandlerFunc {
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

// CheckReady returns nil if the node serves reads or has caught up with a leader, and otherwise the reason.
func (s *NodeStatus) CheckReady() error {
	switch replica := &s.Replica; {
	case s.IsLoading():
		return errors.New("loading")
	case replica.IsEmpty:
		return errors.New("empty")
	case replica.IsRecovering:
		return errors.New("recovering")
	case replica.IsLogObsolete:
		return errors.New("old epoch")
	case replica.Leader == raft.None:
		return errors.New("no leader")
	case replica.IsLagging:
		return errors.New("lagging")
	case replica.Role == raft.RoleLeader && !s.IsServing():
		return errors.New("no lease")
	}
	return nil
}
