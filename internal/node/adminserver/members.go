package adminserver

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MemberBackend is the part of a node that knows and changes members. Backend's rules apply.
type MemberBackend interface {
	// GetCluster returns the cluster with the newest committed layouts that the node knows.
	GetCluster() *topology.Cluster
	// GetOrigin returns the origin of the node's data, or nil if the node is empty.
	GetOrigin() *raft.HistoryID
	GetPeerReport(ctx context.Context) (adminapi.PeerReport, error)
	// ChangeLayout appends next, whose revision must follow the current one, to the leader's log.
	ChangeLayout(ctx context.Context, next topology.Layout) error
	// ReturnLeadership starts a transfer to the preferred leader, if that is caught up and stable.
	ReturnLeadership(ctx context.Context) error
	// VerifyQuorum returns nil once the voters of request have synced a new entry of this leader.
	VerifyQuorum(ctx context.Context, request adminapi.QuorumRequest) error
	// ReleaseStop ends the reservation that VerifyQuorum has made, if any.
	ReleaseStop(ctx context.Context, request adminapi.ReleaseStopRequest) error
	// StopNode has the effect of SIGTERM.
	StopNode()
}

func (h *handler) addMemberRoutes() {
	h.addRoute(security.RoleReadOnly, "GET "+adminapi.MembersPath, http.HandlerFunc(h.serveLayouts))
	h.routes.Handle("POST "+adminapi.MembersPath, HandleCommand(h.Members.ChangeLayout))
	h.routes.Handle("POST "+adminapi.RebalancePath, HandleCommand(func(ctx context.Context, _ adminapi.EmptyBody) error { return h.Members.ReturnLeadership(ctx) }))
	h.routes.Handle("POST "+adminapi.QuorumPath, HandleCommand(h.Members.VerifyQuorum))
	h.routes.Handle("POST "+adminapi.ReleaseStopPath, HandleCommand(h.Members.ReleaseStop))
	h.routes.Handle("POST "+adminapi.StopPath, HandleCommand(func(context.Context, adminapi.EmptyBody) error {
		h.Members.StopNode()
		return nil
	}))
}

func (h *handler) serveLayouts(writer http.ResponseWriter, request *http.Request) {
	cluster, origin, query := h.Members.GetCluster(), h.Members.GetOrigin(), request.URL.Query()
	if origin != nil {
		cluster = cluster.AdoptIncarnation(*origin)
	}
	var layouts []topology.Layout
	if query.Has("shard") {
		shard, err := strconv.Atoi(query.Get("shard"))
		if err != nil || shard < 0 || shard >= cluster.ShardCount {
			writeError(writer, http.StatusBadRequest, fmt.Errorf("shard %q must be between 0 and %d", query.Get("shard"), cluster.ShardCount-1))
			return
		}
		layouts = append(layouts, cluster.GetLayout(shard))
	} else if query.Get("known") != strconv.FormatUint(cluster.SumRevisions(), 10) {
		layouts = cluster.ListChangedLayouts()
	}
	response := adminapi.LayoutResponse{LayoutSet: cluster.NewLayoutSet(layouts), Origin: origin}
	if h.Configuration != nil {
		response.DocumentRevision = h.Configuration.GetRevision()
	}
	if query.Has("peers") {
		var err error
		if response.PeerReport, err = h.Members.GetPeerReport(request.Context()); err != nil {
			writeError(writer, http.StatusServiceUnavailable, err)
			return
		}
	}
	writeJSON(writer, http.StatusOK, response)
}
