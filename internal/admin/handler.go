package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/http/pprof"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/replica"
	"github.com/bellhaven-pay/leasekv/internal/security"
)

// ErrFaultsDisabled is the refusal of a node that runs without --enable-faults.
var ErrFaultsDisabled = errors.New("faults are disabled: the node must be started with --enable-faults")

type handler struct {
	Options
	routes *http.ServeMux
	// routeRoles holds the patterns that need less than security.RoleAdmin.
	routeRoles map[string]security.Role
	guard      *httpguard.Guard // nil unless the cluster is secured
}

func newHandler(options Options) *handler {
	h := &handler{Options: options, routes: http.NewServeMux(), routeRoles: map[string]security.Role{}}
	if options.Security != nil {
		h.guard = httpguard.New(options.Security, options.Logger)
	}
	h.addRoute(security.RoleReadOnly, "GET "+statusPath, handleQuery(h.getStatus))
	h.addRoute(security.RoleReadOnly, "GET "+securityPath, handleQuery(h.getSecurityStatus))
	h.routes.Handle("POST "+originPath, handleCommand(func(ctx context.Context, request replica.OriginRequest) error {
		return h.Backend.AssignOrigin(ctx, request)
	}))
	h.routes.Handle("POST "+preparePath, handleCommand(func(ctx context.Context, request prepareRequest) error {
		return h.Backend.PrepareInit(ctx, request.DirectoryIDs)
	}))
	h.routes.Handle("POST "+activatePath, handleCommand(func(ctx context.Context, _ emptyBody) error {
		return h.Backend.ActivateNode(ctx)
	}))
	h.routes.Handle("POST "+transferPath, handleCommand(func(ctx context.Context, request transferRequest) error {
		return h.Backend.TransferLeadership(ctx, request.Target)
	}))
	h.addDataRoutes()
	h.addHealthRoutes()
	if options.NewMetricsHandler != nil {
		h.addRoute(security.RoleReadOnly, "GET /metrics", options.NewMetricsHandler(options.Node, h.getStatus))
	}
	if options.Members != nil {
		h.addMemberRoutes()
	}
	if options.EnableFaults {
		h.routes.Handle("GET "+faultsPath, handleQuery(h.Backend.GetFaults))
		h.routes.Handle("POST "+faultsPath, handleCommand(h.Backend.SetFaults))
	} else {
		h.routes.HandleFunc(faultsPath, func(writer http.ResponseWriter, _ *http.Request) {
			writeError(writer, http.StatusForbidden, ErrFaultsDisabled)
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
	actual, expected := request.Header.Get(targetHeader), formatTarget(h.ClusterID, h.Node.ID)
	if actual != expected && (actual != "" || request.Method != http.MethodGet) {
		writeError(writer, http.StatusMisdirectedRequest,
			fmt.Errorf("this port belongs to cluster/node %q, but header %s is %q", expected, targetHeader, actual))
		return
	}
	h.routes.ServeHTTP(writer, request)
}

func formatTarget(clusterID string, id raft.NodeID) string {
	return fmt.Sprintf("%s/%d", clusterID, id)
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

func (h *handler) getStatus(ctx context.Context) (NodeStatus, error) {
	status, err := h.Backend.GetStatus(ctx)
	status.ClusterID, status.ProcessID = h.ClusterID, os.Getpid()
	status.DataDirectory, status.AreFaultsEnabled = h.DataDirectory, h.EnableFaults
	if h.Security != nil {
		status.Security = new(h.Security.GetState().Status)
	}
	return status, err
}

func handleQuery[Response any](query func(context.Context) (Response, error)) http.HandlerFunc {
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

func handleCommand[Request any](command func(context.Context, Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != contentType {
			writeError(writer, http.StatusUnsupportedMediaType, fmt.Errorf("header Content-Type %q must be %s", mediaType, contentType))
			return
		}
		var body Request
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodySize))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&body); err != nil {
			writeError(writer, http.StatusBadRequest, fmt.Errorf("body must be valid JSON of at most %d bytes: %w", maxBodySize, err))
			return
		}
		handleQuery(func(ctx context.Context) (emptyBody, error) { return emptyBody{}, command(ctx, body) })(writer, request)
	}
}

func writeError(writer http.ResponseWriter, statusCode int, err error) {
	writeJSON(writer, statusCode, errorResponse{Error: err.Error()})
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has disconnected.
}
