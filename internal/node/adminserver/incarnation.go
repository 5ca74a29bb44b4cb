package adminserver

import (
	"net/http"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// incarnationChangePaths are the steps by which a node takes a new incarnation, and its document. The node checks each of them itself.
var incarnationChangePaths = []string{adminapi.OriginPath, adminapi.PreparePath, adminapi.ActivatePath, adminapi.FencePath, adminapi.OfferPath}

// checkIncarnation refuses a change by a command of another incarnation. Queries pass, so that status can describe a foreign node.
func (h *handler) checkIncarnation(request *http.Request) error {
	text := request.Header.Get(adminapi.IncarnationHeader)
	if text == "" || h.CheckIncarnation == nil || request.Method == http.MethodGet || slices.Contains(incarnationChangePaths, request.URL.Path) {
		return nil
	}
	var incarnation raft.HistoryID
	if err := incarnation.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	return h.CheckIncarnation(incarnation)
}
