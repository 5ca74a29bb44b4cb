package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/replica"
)

// DataBackend is the part of Backend that serves backup, restore and recover.
type DataBackend interface {
	// ConfirmIndex, RequestSnapshot, GetInventory, FenceEpoch and StartEpoch are those of replica.Replica.
	ConfirmIndex(ctx context.Context) (raft.Index, error)
	RequestSnapshot(ctx context.Context, minIndex raft.Index) (raft.Index, error)
	GetInventory(ctx context.Context) (replica.Inventory, error)
	FenceEpoch(ctx context.Context, request replica.FenceRequest) error
	StartEpoch(ctx context.Context, start EpochStart) error
	// ExportSnapshot writes the stored snapshot at index as a shard file.
	ExportSnapshot(index raft.Index, output io.Writer) error
	// ImportSnapshot starts an epoch with the shard file in input.
	ImportSnapshot(ctx context.Context, start EpochStart, input io.Reader) error
}

// EpochStart holds the parameters with which a node seeds an epoch.
type EpochStart struct {
	Epoch   raft.Epoch      `json:"epoch"`
	Members raft.Membership `json:"members"`
	// Fenced lists the nodes whose other directories the epoch supersedes.
	Fenced []raft.NodeID `json:"fenced,omitempty"`
}

// All but inventoryPath take POST requests, because they modify the node or return its data.
const (
	confirmIndexPath = "/v1/backup/index"
	snapshotPath     = "/v1/backup/snapshot"
	exportPath       = "/v1/backup/export"
	inventoryPath    = "/v1/epoch/inventory"
	fencePath        = "/v1/epoch/fence"
	startEpochPath   = "/v1/epoch/start"
	importPath       = "/v1/epoch/import"

	// parametersHeader holds the JSON parameters of a request whose body or response is data.
	parametersHeader = "Leasekv-Parameters"
	dataContentType  = "application/octet-stream"
	// streamIdleTimeout replaces the timeouts of a whole request while data flows.
	streamIdleTimeout = 30 * time.Second
)

type indexBody struct {
	Index raft.Index `json:"index"`
}

func (h *handler) addDataRoutes() {
	h.routes.Handle("POST "+confirmIndexPath, handleQuery(func(ctx context.Context) (indexBody, error) {
		index, err := h.Backend.ConfirmIndex(ctx)
		return indexBody{index}, err
	}))
	h.routes.Handle("POST "+snapshotPath, handleParameters(func(writer http.ResponseWriter, request *http.Request, minimum indexBody) {
		handleQuery(func(ctx context.Context) (indexBody, error) {
			index, err := h.Backend.RequestSnapshot(ctx, minimum.Index)
			return indexBody{index}, err
		})(writer, request)
	}))
	h.routes.Handle("POST "+exportPath, handleParameters(h.exportSnapshot))
	h.routes.Handle("GET "+inventoryPath, handleQuery(func(ctx context.Context) (replica.Inventory, error) { return h.Backend.GetInventory(ctx) }))
	h.routes.Handle("POST "+fencePath, handleCommand(func(ctx context.Context, request replica.FenceRequest) error {
		return h.Backend.FenceEpoch(ctx, request)
	}))
	h.routes.Handle("POST "+startEpochPath, handleCommand(func(ctx context.Context, start EpochStart) error { return h.Backend.StartEpoch(ctx, start) }))
	h.routes.Handle("POST "+importPath, handleParameters(h.importSnapshot))
}

func handleParameters[Parameters any](handle func(http.ResponseWriter, *http.Request, Parameters)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var parameters Parameters
		if err := json.Unmarshal([]byte(request.Header.Get(parametersHeader)), &parameters); err != nil {
			writeError(writer, http.StatusBadRequest, fmt.Errorf("header %s must be valid JSON: %w", parametersHeader, err))
			return
		}
		handle(writer, request, parameters)
	}
}

func (h *handler) exportSnapshot(writer http.ResponseWriter, _ *http.Request, snapshot indexBody) {
	writer.Header().Set("Content-Type", dataContentType)
	output := &streamWriter{writer: writer}
	switch err := h.Backend.ExportSnapshot(snapshot.Index, output); {
	case err == nil:
	case output.hasWritten:
		// The client sees data without the last frame.
		h.Logger.Warn("the export of a snapshot failed", "index", snapshot.Index, "error", err)
	default:
		writeError(writer, http.StatusConflict, err)
	}
}

func (h *handler) importSnapshot(writer http.ResponseWriter, request *http.Request, start EpochStart) {
	controller := http.NewResponseController(writer)
	input := &observedReader{reader: request.Body, onRead: func() {
		// An error means that the connection is closed, which the read reports.
		_ = controller.SetReadDeadline(time.Now().Add(streamIdleTimeout))
		_ = controller.SetWriteDeadline(time.Now().Add(2 * streamIdleTimeout))
	}}
	if err := h.Backend.ImportSnapshot(request.Context(), start, input); err != nil {
		writeError(writer, http.StatusConflict, err)
	} else {
		writeJSON(writer, http.StatusOK, emptyBody{})
	}
}

// streamWriter extends the write deadline of a response before each write.
type streamWriter struct {
	writer     http.ResponseWriter
	hasWritten bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	if err := http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

// observedReader calls onRead before each read.
type observedReader struct {
	reader io.Reader
	onRead func()
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	r.onRead()
	return r.reader.Read(buffer)
}
