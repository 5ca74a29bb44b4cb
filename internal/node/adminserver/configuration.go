package adminserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// ConfigurationQuery holds the parameters of a GET of adminapi.ConfigurationPath.
type ConfigurationQuery struct {
	// Known is nil if the sender needs no document.
	Known                                          *configuration.Revision
	IsConfirmed, HasDetails, HasStored, OmitsUsers bool
}

// ConfigurationBackend is the part of a node that holds the configuration document. Backend's rules apply.
type ConfigurationBackend interface {
	GetRevision() configuration.Revision
	GetConfiguration(ctx context.Context, query ConfigurationQuery) (adminapi.ConfigurationResponse, error)
	OfferDocument(ctx context.Context, request adminapi.DocumentRequest) error
	// StoreDocument returns nil once the configuration group has committed the document.
	StoreDocument(ctx context.Context, request adminapi.DocumentRequest) error
}

// reconcilerPaths are open to a machine's certificate, because any supervisor may run the reconciler.
var reconcilerPaths = []string{
	adminapi.ConfigurationPath, adminapi.OfferPath, adminapi.MembersPath, adminapi.RebalancePath,
	adminapi.QuorumPath, adminapi.ReleaseStopPath, adminapi.StopPath, adminapi.RestartMarkPath, adminapi.MovePath, adminapi.MoveStepPath, adminapi.FoundingPath,
	adminapi.MoveChunksPath, adminapi.MoveLimitPath,
}

func (h *handler) addConfigurationRoutes() {
	h.addRoute(security.RoleReadOnly, "GET "+adminapi.ConfigurationPath, http.HandlerFunc(h.serveConfiguration))
	h.routes.Handle("POST "+adminapi.ConfigurationPath, HandleCommand(h.Configuration.StoreDocument))
	h.routes.Handle("POST "+adminapi.OfferPath, http.HandlerFunc(h.serveOffer))
}

func (h *handler) serveOffer(writer http.ResponseWriter, request *http.Request) {
	HandleCommand(func(ctx context.Context, offer adminapi.DocumentRequest) error {
		err := h.Configuration.OfferDocument(ctx, offer)
		if err == nil && h.Security != nil && request.URL.Query().Has("confirmed") {
			h.Security.ConfirmUsers()
		}
		return err
	})(writer, request)
}

// recordPolledUsers notes the revision that a gateway states. That can make recover refuse, which the user of an application must not be able to do.
func (h *handler) recordPolledUsers(request *http.Request) {
	revision, err := strconv.ParseUint(request.URL.Query().Get("users"), 10, 64)
	if err == nil && (h.guard.IsFromMachine(request) || h.guard.HasRole(request, security.RoleGateway)) {
		h.polls.recordUsersRevision(revision, time.Now())
	}
}

// serveMachineReport does not wake the event loop.
func (h *handler) serveMachineReport(writer http.ResponseWriter, request *http.Request, encoded string) {
	var report adminapi.MachineReport
	switch {
	case h.guard != nil && !h.guard.IsFromMachine(request):
		writeError(writer, http.StatusForbidden, errors.New("a report needs the certificate of a machine"))
	case len(encoded) > maxReportSize || json.Unmarshal([]byte(encoded), &report) != nil:
		writeError(writer, http.StatusBadRequest, fmt.Errorf("report must be valid JSON of at most %d bytes", maxReportSize))
	default:
		h.polls.recordMachineReport(report, time.Now())
		HandleQuery(func(context.Context) (adminapi.EmptyBody, error) { return adminapi.EmptyBody{}, nil })(writer, request)
	}
}

func (h *handler) serveConfiguration(writer http.ResponseWriter, request *http.Request) {
	values := request.URL.Query()
	if values.Has("report") {
		h.serveMachineReport(writer, request, values.Get("report"))
		return
	}
	query := ConfigurationQuery{IsConfirmed: values.Has("confirm"), HasDetails: values.Has("details"), HasStored: values.Has("stored")}
	if values.Has("epoch") {
		query.Known = &configuration.Revision{}
		if _, err := fmt.Sscan(values.Get("epoch")+" "+values.Get("index"), &query.Known.Epoch, &query.Known.Index); err != nil {
			writeError(writer, http.StatusBadRequest, fmt.Errorf("epoch and index must be unsigned integers: %w", err))
			return
		}
	}
	if h.guard != nil && !h.guard.IsFromMachine(request) {
		query.OmitsUsers = !h.guard.HasRole(request, security.RoleReadWrite)
	}
	if values.Has("users") && h.guard != nil {
		if query.OmitsUsers {
			writeError(writer, http.StatusForbidden, fmt.Errorf("reading the users needs the role %s", security.RoleReadWrite))
			return
		}
		h.recordPolledUsers(request)
	}
	HandleQuery(func(ctx context.Context) (adminapi.ConfigurationResponse, error) {
		response, err := h.Configuration.GetConfiguration(ctx, query)
		if query.HasDetails {
			h.polls.fillDetails(&response.NodeDetails, time.Now())
		}
		return response, err
	})(writer, request)
}
