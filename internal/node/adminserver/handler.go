package adminserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/http/pprof"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

type handler struct {
	Options
	routes *http.ServeMux
	// routeRoles holds the patterns that need less than security.RoleAdmin.
	routeRoles map[string]security.Role
	guard      *httpguard.Guard // nil unless the cluster is secured
	polls      pollRecord
}

// NewHandler returns the routes of an admin port, without its listener.
func NewHandler(options Options) http.Handler { return newHandler(options) }

func newHandler(options Options) *handler {
	h := &handler{Options: options, routes: http.NewServeMux(), routeRoles: map[string]security.Role{}}
	if options.Security != nil {
		h.guard = httpguard.New(options.Security, options.Logger)
		h.guard.KeepsMachines = configuration.IsGroupNode(options.Node.ID)
	}
	h.addRoute(security.RoleReadOnly, "GET "+adminapi.StatusPath, HandleQuery(h.getStatus))
	h.addRoute(security.RoleReadOnly, "GET "+adminapi.SecurityPath, HandleQuery(h.getSecurityStatus))
	h.routes.Handle("POST "+adminapi.OriginPath, HandleCommand(func(ctx context.Context, request replica.OriginRequest) error {
		return h.Backend.AssignOrigin(ctx, request)
	}))
	h.routes.Handle("POST "+adminapi.PreparePath, HandleCommand(func(ctx context.Context, request adminapi.PrepareRequest) error {
		return h.Backend.PrepareInit(ctx, request.DirectoryIDs)
	}))
	h.routes.Handle("POST "+adminapi.ActivatePath, HandleCommand(func(ctx context.Context, _ adminapi.EmptyBody) error {
		return h.Backend.ActivateNode(ctx)
	}))
	h.routes.Handle("POST "+adminapi.TransferPath, HandleCommand(func(ctx context.Context, request adminapi.TransferRequest) error {
		return h.Backend.TransferLeadership(ctx, request.Target)
	}))
	h.addDataRoutes()
	h.addHealthRoutes()
	h.addRestartMarkRoutes()
	if options.NewMetricsHandler != nil {
		h.addRoute(security.RoleReadOnly, "GET /metrics", options.NewMetricsHandler(options.Node, h.getStatus))
	}
	if options.Members != nil {
		h.addMemberRoutes()
	}
	if options.Configuration != nil {
		h.addConfigurationRoutes()
	}
	if options.Slots != nil {
		h.addSlotRoutes()
	}
	if options.EnableFaults {
		h.routes.Handle("GET "+adminapi.FaultsPath, HandleQuery(h.Backend.GetFaults))
		h.routes.Handle("POST "+adminapi.FaultsPath, HandleCommand(h.Backend.SetFaults))
	} else {
		h.routes.HandleFunc(adminapi.FaultsPath, func(writer http.ResponseWriter, _ *http.Request) {
			writeError(writer, http.StatusForbidden, adminapi.ErrFaultsDisabled)
		})
	}
	h.routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	h.routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	h.routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return h
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !h.authorizeRequest(writer, request) {
		return
	}
	if err := h.checkOrigin(request); err != nil {
		writeError(writer, http.StatusForbidden, err)
		return
	}
	actual, expected := request.Header.Get(adminapi.TargetHeader), adminapi.FormatTarget(h.ClusterID, h.Node.ID)
	if actual != expected && (actual != "" || request.Method != http.MethodGet) {
		writeError(writer, http.StatusMisdirectedRequest,
			fmt.Errorf("this port belongs to cluster/node %q, but header %s is %q", expected, adminapi.TargetHeader, actual))
		return
	}
	if err := h.checkIncarnation(request); err != nil {
		writeError(writer, http.StatusMisdirectedRequest, err)
		return
	}
	h.routes.ServeHTTP(writer, request)
}

// checkOrigin refuses requests that a web page caused.
func (h *handler) checkOrigin(request *http.Request) error {
	if err := CheckHost(request, h.Node.Host); err != nil {
		return err
	}
	site := request.Header.Get("Sec-Fetch-Site")
	if request.Header.Get("Origin") != "" || site != "" && site != "none" {
		return errors.New("requests from web pages (header Origin or Sec-Fetch-Site) are refused")
	}
	return nil
}

func (h *handler) getStatus(ctx context.Context) (adminapi.NodeStatus, error) {
	status, err := h.Backend.GetStatus(ctx)
	status.ClusterID, status.ProcessID = h.ClusterID, os.Getpid()
	status.DataDirectory, status.AreFaultsEnabled = h.DataDirectory, h.EnableFaults
	if h.Security != nil {
		status.Security = new(h.Security.GetState().Status)
	}
	return status, err
}

// HandleQuery returns a handler that sends the result of query as JSON.
func HandleQuery[Response any](query func(context.Context) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), backendTimeout)
		defer cancel()
		if response, err := query(ctx); err != nil {
			writeError(writer, http.StatusConflict, err)
		} else {
			writeJSON(writer, http.StatusOK, response)
		}
	}
}

// HandleCommand returns a handler that passes a JSON body to command.
func HandleCommand[Request any](command func(context.Context, Request) error) http.HandlerFunc {
	return handleCall(func(ctx context.Context, body Request) (adminapi.EmptyBody, error) {
		return adminapi.EmptyBody{}, command(ctx, body)
	})
}

// handleCall is HandleCommand with a result. The required media type excludes the forms of web pages.
func handleCall[Request, Response any](call func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return handleCallWithLimit(adminapi.MaxBodySize, call)
}

func handleCallWithLimit[Request, Response any](maxBodySize int64, call func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != adminapi.ContentType {
			writeError(writer, http.StatusUnsupportedMediaType, fmt.Errorf("header Content-Type %q must be %s", mediaType, adminapi.ContentType))
			return
		}
		var body Request
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodySize))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&body); err != nil {
			writeError(writer, http.StatusBadRequest, fmt.Errorf("body must be valid JSON of at most %d bytes: %w", maxBodySize, err))
			return
		}
		HandleQuery(func(ctx context.Context) (Response, error) { return call(ctx, body) })(writer, request)
	}
}

func writeError(writer http.ResponseWriter, statusCode int, err error) {
	writeJSON(writer, statusCode, adminapi.ErrorResponse{Error: err.Error()})
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", adminapi.ContentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has disconnected.
}
