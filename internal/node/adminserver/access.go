package adminserver

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// addRoute registers a route that role may use. With security.RoleNone it is public. On a secured cluster,
// every route that is registered in another way needs security.RoleAdmin.
func (h *handler) addRoute(role security.Role, pattern string, route http.Handler) {
	h.routes.Handle(pattern, route)
	h.routeRoles[pattern] = role
}

func (h *handler) getSecurityStatus(context.Context) (security.Status, error) {
	if h.Security == nil {
		return security.Status{}, adminapi.ErrNotSecured
	}
	return h.Security.GetState().Status, nil
}

// authorizeRequest writes the refusal and returns false unless the sender may use the route.
func (h *handler) authorizeRequest(writer http.ResponseWriter, request *http.Request) bool {
	if h.guard == nil {
		return true
	}
	_, pattern := h.routes.Handler(request)
	required, isListed := h.routeRoles[pattern]
	if !isListed {
		required = security.RoleAdmin
	}
	if slices.Contains(reconcilerPaths, request.URL.Path) && h.guard.IsFromMachine(request) {
		required = security.RoleReadOnly
	}
	statusCode, err := h.guard.AuthorizeRequest(writer.Header(), request, required)
	if errors.Is(err, httpguard.ErrUnconfirmedUsers) {
		h.recordPolledUsers(request) // Those of the only machine that is left are unconfirmed.
	}
	if err != nil {
		writeError(writer, statusCode, err)
	}
	return err == nil
}
