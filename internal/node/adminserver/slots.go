package adminserver

import (
	"context"
	"fmt"
	"net/http"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// SlotBackend is the part of a node that takes part in slot moves. Backend's rules apply.
type SlotBackend interface {
	GetSlotReport(ctx context.Context) (adminapi.SlotReport, error)
	// ConfirmSlotReport is GetSlotReport after a quorum read, if the node leads.
	ConfirmSlotReport(ctx context.Context) (adminapi.SlotReport, error)
	// ProposeMoveSteps proposes as many of steps as are admitted. The result is applied only if the last one is.
	// It refuses, with mustBePlanned, a step that no running move or plan needs.
	ProposeMoveSteps(ctx context.Context, steps []kv.MoveStep, mustBePlanned bool) (adminapi.StepResult, error)
	RunMove(ctx context.Context, request adminapi.MoveRequest) (adminapi.MoveProgress, error)
	FoundShard(ctx context.Context, request adminapi.FoundingRequest) error
	ReadFeed(ctx context.Context, request adminapi.FeedRequest) (adminapi.FeedPage, error)
	// HasMachine reports whether isMatch accepts the name of a machine of the node's shard.
	HasMachine(isMatch func(name string) bool) bool
}

func (h *handler) addSlotRoutes() {
	h.addRoute(security.RoleReadOnly, "GET "+adminapi.SlotsPath, http.HandlerFunc(h.serveSlotReport))
	h.routes.HandleFunc("POST "+adminapi.MoveStepPath, h.serveMoveStep)
	h.routes.HandleFunc("POST "+adminapi.MoveChunksPath, h.serveMoveChunks)
	h.routes.Handle("POST "+adminapi.MovePath, handleCall(h.Slots.RunMove))
	h.routes.Handle("POST "+adminapi.FeedPath, handleCall(h.Slots.ReadFeed))
	h.routes.Handle("POST "+adminapi.FoundingPath, HandleCommand(h.Slots.FoundShard))
}

func (h *handler) serveSlotReport(writer http.ResponseWriter, request *http.Request) {
	HandleQuery(func(ctx context.Context) (adminapi.SlotReport, error) {
		getReport := h.Slots.GetSlotReport
		if request.URL.Query().Has("confirm") {
			getReport = h.Slots.ConfirmSlotReport
		}
		report, err := getReport(ctx)
		h.withholdRecords(request, &report)
		return report, err
	})(writer, request)
}

// The data of a step fits in a command, and base64 adds a third to it. So does that of a run of chunks, before its last.
const maxStepBodySize = kv.MaxCommandSize/3*4 + adminapi.MaxBodySize

func (h *handler) serveMoveStep(writer http.ResponseWriter, request *http.Request) {
	handleCallWithLimit(maxStepBodySize, func(ctx context.Context, step kv.MoveStep) (adminapi.StepResult, error) {
		return h.proposeMoveSteps(ctx, request, step)
	})(writer, request)
}

func (h *handler) serveMoveChunks(writer http.ResponseWriter, request *http.Request) {
	handleCallWithLimit(2*maxStepBodySize, func(ctx context.Context, steps []kv.MoveStep) (adminapi.StepResult, error) {
		if len(steps) == 0 || len(steps) > mover.MaxChunkCount {
			return adminapi.StepResult{}, fmt.Errorf("expected 1 to %d chunks, actual %d", mover.MaxChunkCount, len(steps))
		}
		return h.proposeMoveSteps(ctx, request, steps...)
	})(writer, request)
}

func (h *handler) proposeMoveSteps(ctx context.Context, request *http.Request, steps ...kv.MoveStep) (adminapi.StepResult, error) {
	result, err := h.Slots.ProposeMoveSteps(ctx, steps, h.guard != nil && h.guard.IsFromMachine(request))
	h.withholdRecords(request, &result.SlotReport)
	return result, err
}

func (h *handler) withholdRecords(request *http.Request, report *adminapi.SlotReport) {
	if len(report.Move.Remainder) > 0 && h.guard != nil && !h.Slots.HasMachine(func(name string) bool { return h.guard.IsFromNamedMachine(request, name) }) {
		report.Move.Remainder, report.LacksRemainder = nil, true
	}
}
