package adminserver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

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
	// ProposeMoveSteps takes one step, or a run of chunks or effects, whose result is that of the last.
	// It refuses, with mustBePlanned, a step that no running move or plan needs.
	ProposeMoveSteps(ctx context.Context, steps []kv.MoveStep, mustBePlanned bool) (adminapi.StepResult, error)
	LimitMovingWrites(ctx context.Context, limit adminapi.WriteLimit) error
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
	h.routes.Handle("POST "+adminapi.MoveLimitPath, HandleCommand(h.Slots.LimitMovingWrites))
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

// The data of a step fits in a command, and base64 adds a third to it.
const maxStepBodySize = kv.MaxCommandSize/3*4 + adminapi.MaxBodySize

func (h *handler) serveMoveStep(writer http.ResponseWriter, request *http.Request) {
	handleCallWithLimit(maxStepBodySize, func(ctx context.Context, step kv.MoveStep) (adminapi.StepResult, error) {
		return h.proposeMoveSteps(ctx, request, step)
	})(writer, request)
}

// maxRunBodySize allows for the headers of the steps, and for a last one with the largest value.
const maxRunBodySize = 2*mover.MaxRunSize + kv.MaxCommandSize

func (h *handler) serveMoveChunks(writer http.ResponseWriter, request *http.Request) {
	steps, err := readMoveRun(request)
	if err != nil {
		writeError(writer, http.StatusBadRequest, err)
		return
	}
	HandleQuery(func(ctx context.Context) (adminapi.StepResult, error) {
		return h.proposeMoveSteps(ctx, request, steps...)
	})(writer, request)
}

func readMoveRun(request *http.Request) ([]kv.MoveStep, error) {
	if actual := request.Header.Get("Content-Type"); actual != adminapi.BinaryContentType {
		return nil, fmt.Errorf("header Content-Type %q must be %s", actual, adminapi.BinaryContentType)
	}
	if request.ContentLength < 1 || request.ContentLength > maxRunBodySize {
		return nil, fmt.Errorf("header Content-Length %d must be between 1 and %d", request.ContentLength, maxRunBodySize)
	}
	body := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, body); err != nil {
		return nil, err
	}
	steps, err := kv.DecodeMoveSteps(body)
	if index := slices.IndexFunc(steps, func(step kv.MoveStep) bool { return !step.IsPaced() || len(step.Data) > kv.MaxStepDataSize }); index >= 0 {
		return nil, fmt.Errorf("step %d has kind %d and %d bytes, expected a chunk or effects of at most %d", index, steps[index].Kind, len(steps[index].Data), kv.MaxStepDataSize)
	}
	return steps, err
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
