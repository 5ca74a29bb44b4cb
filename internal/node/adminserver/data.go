package adminserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// DataBackend is the part of Backend that serves backup, restore and recover.
type DataBackend interface {
	// ConfirmIndex, RequestSnapshot, GetInventory, FenceEpoch and StartEpoch are those of replica.Replica.
	ConfirmIndex(ctx context.Context) (raft.Index, error)
	RequestSnapshot(ctx context.Context, minIndex raft.Index) (raft.Index, error)
	GetInventory(ctx context.Context) (replica.Inventory, error)
	FenceEpoch(ctx context.Context, request replica.FenceRequest) error
	StartEpoch(ctx context.Context, start adminapi.EpochStart) error
	// ExportSnapshot writes a stored snapshot as a shard file.
	ExportSnapshot(request adminapi.ExportRequest, output io.Writer) error
	// ImportSnapshot starts an epoch with the shard file in input.
	ImportSnapshot(ctx context.Context, start adminapi.EpochStart, input io.Reader) error
}

func (h *handler) addDataRoutes() {
	h.routes.Handle("POST "+adminapi.ConfirmIndexPath, HandleQuery(func(ctx context.Context) (adminapi.IndexBody, error) {
		index, err := h.Backend.ConfirmIndex(ctx)
		return adminapi.IndexBody{Index: index}, err
	}))
	h.routes.Handle("POST "+adminapi.SnapshotPath, handleParameters(func(writer http.ResponseWriter, request *http.Request, minimum adminapi.IndexBody) {
		HandleQuery(func(ctx context.Context) (adminapi.IndexBody, error) {
			index, err := h.Backend.RequestSnapshot(ctx, minimum.Index)
			return adminapi.IndexBody{Index: index}, err
		})(writer, request)
	}))
	h.routes.Handle("POST "+adminapi.ExportPath, handleParameters(h.exportSnapshot))
	h.routes.Handle("GET "+adminapi.InventoryPath, HandleQuery(func(ctx context.Context) (replica.Inventory, error) { return h.Backend.GetInventory(ctx) }))
	h.routes.Handle("POST "+adminapi.FencePath, requireHistory(HandleCommand(func(ctx context.Context, request replica.FenceRequest) error {
		return h.Backend.FenceEpoch(ctx, request)
	})))
	h.routes.Handle("POST "+adminapi.StartEpochPath, HandleCommand(func(ctx context.Context, start adminapi.EpochStart) error { return h.Backend.StartEpoch(ctx, start) }))
	h.routes.Handle("POST "+adminapi.ImportPath, handleParameters(h.importSnapshot))
}

func handleParameters[Parameters any](handle func(http.ResponseWriter, *http.Request, Parameters)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var parameters Parameters
		if err := json.Unmarshal([]byte(request.Header.Get(adminapi.ParametersHeader)), &parameters); err != nil {
			writeError(writer, http.StatusBadRequest, fmt.Errorf("header %s must be valid JSON: %w", adminapi.ParametersHeader, err))
			return
		}
		handle(writer, request, parameters)
	}
}

func (h *handler) exportSnapshot(writer http.ResponseWriter, _ *http.Request, snapshot adminapi.ExportRequest) {
	writer.Header().Set("Content-Type", adminapi.DataContentType)
	output := &streamWriter{writer: writer}
	switch err := h.Backend.ExportSnapshot(snapshot, output); {
	case err == nil:
	case output.hasWritten:
		// The client sees data without the last frame.
		h.Logger.Warn("the export of a snapshot failed", "index", snapshot.Index, "error", err)
	default:
		writeError(writer, http.StatusConflict, err)
	}
}

func (h *handler) importSnapshot(writer http.ResponseWriter, request *http.Request, start adminapi.EpochStart) {
	controller := http.NewResponseController(writer)
	input := &adminapi.ObservedReader{Reader: request.Body, OnRead: func() {
		// An error means that the connection is closed, which the read reports.
		_ = controller.SetReadDeadline(time.Now().Add(adminapi.StreamIdleTimeout))
		_ = controller.SetWriteDeadline(time.Now().Add(2 * adminapi.StreamIdleTimeout))
	}}
	if err := h.Backend.ImportSnapshot(request.Context(), start, input); err != nil {
		writeError(writer, http.StatusConflict, err)
	} else {
		writeJSON(writer, http.StatusOK, adminapi.EmptyBody{})
	}
}

// streamWriter extends the write deadline of a response before each write.
type streamWriter struct {
	writer     http.ResponseWriter
	hasWritten bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	if err := http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(adminapi.StreamIdleTimeout)); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

// requireHistory refuses a program that would start an epoch without the origin ID of the other shards.
func requireHistory(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(adminapi.HistoryHeader) == "" {
			writeError(writer, http.StatusConflict, errors.New("restore and recover need a leasekv program at least as new as this node"))
			return
		}
		next.ServeHTTP(writer, request)
	}
}
