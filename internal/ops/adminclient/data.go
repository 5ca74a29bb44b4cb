package adminclient

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// exportIdleTimeout is short, because another member can take over from a silent one.
const exportIdleTimeout = 5 * time.Second

// ConfirmIndex returns an index that includes every write acknowledged before the call. node must lead.
func (c *Client) ConfirmIndex(ctx context.Context, node topology.Node) (raft.Index, error) {
	return c.fetchIndex(ctx, node, adminapi.ConfirmIndexPath, adminapi.IndexBody{})
}

// RequestSnapshot returns the index of the stored snapshot of node, which starts a newer one if
// that is below minIndex.
func (c *Client) RequestSnapshot(ctx context.Context, node topology.Node, minIndex raft.Index) (raft.Index, error) {
	return c.fetchIndex(ctx, node, adminapi.SnapshotPath, adminapi.IndexBody{Index: minIndex})
}

func (c *Client) fetchIndex(ctx context.Context, node topology.Node, path string, parameters adminapi.IndexBody) (raft.Index, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request, err := c.newDataRequest(ctx, node, path, parameters, nil)
	if err != nil {
		return 0, err
	}
	request.Header["Idempotency-Key"] = nil // net/http then regards the POST as idempotent, and sends no such header.
	var result adminapi.IndexBody
	err = fetchResult(c.pooled, node, request, &result)
	return result.Index, err
}

func (c *Client) newDataRequest(ctx context.Context, node topology.Node, path string, parameters any, input io.Reader) (*http.Request, error) {
	encoded, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	request, err := c.newRequest(ctx, node, http.MethodPost, path, input)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", adminapi.DataContentType)
	request.Header.Set(adminapi.ParametersHeader, string(encoded))
	return request, nil
}

// ExportSnapshot passes a stored snapshot of node to consume, as a shard file.
func (c *Client) ExportSnapshot(ctx context.Context, node topology.Node, request adminapi.ExportRequest, consume func(io.Reader) error) error {
	return c.sendStream(ctx, node, adminapi.ExportPath, request, nil, exportIdleTimeout, consume)
}

// GetInventory returns what node holds.
func (c *Client) GetInventory(ctx context.Context, node topology.Node) (replica.Inventory, error) {
	var inventory replica.Inventory
	if err := c.sendQuery(ctx, node, adminapi.InventoryPath, &inventory); err != nil {
		return inventory, err
	}
	return inventory, c.checkCompatibility(node, &inventory.Status)
}

// FenceEpoch durably ends the earlier epochs on node.
func (c *Client) FenceEpoch(ctx context.Context, node topology.Node, request replica.FenceRequest) error {
	return c.sendCommand(ctx, node, adminapi.FencePath, request)
}

// StartEpoch makes node seed an epoch with its own data. A majority must be fenced.
func (c *Client) StartEpoch(ctx context.Context, node topology.Node, start adminapi.EpochStart) error {
	return c.sendCommand(ctx, node, adminapi.StartEpochPath, start)
}

// ImportSnapshot makes node seed an epoch with the shard file in input. A majority must be fenced.
func (c *Client) ImportSnapshot(ctx context.Context, node topology.Node, start adminapi.EpochStart, input io.Reader) error {
	return c.sendStream(ctx, node, adminapi.ImportPath, start, input, 2*adminapi.StreamIdleTimeout, func(io.Reader) error { return nil })
}

// sendStream posts input, which may be nil, and passes the response to consume. The request may
// take any time, but fails after idleTimeout without progress.
func (c *Client) sendStream(ctx context.Context, node topology.Node, path string, parameters any, input io.Reader,
	idleTimeout time.Duration, consume func(io.Reader) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no progress on %s for %v", node.GetAdminAddress(), idleTimeout)) })
	defer timer.Stop()
	resetTimer := func() { timer.Reset(idleTimeout) }
	if input != nil {
		input = &adminapi.ObservedReader{Reader: input, OnRead: resetTimer}
	}
	request, err := c.newDataRequest(ctx, node, path, parameters, input)
	if err != nil {
		return err
	}
	return executeRequest(c.unpooled, node, request, func(body io.Reader) error { return consume(&adminapi.ObservedReader{Reader: body, OnRead: resetTimer}) })
}
