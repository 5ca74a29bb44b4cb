package adminclient

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/slotlink"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// StartingShardAdvice follows a refusal that a starting shard causes.
const StartingShardAdvice = "a plan is adding this shard: start its machines and wait for it with leasekv plan wait, or end it with leasekv plan cancel"

// ConnectShard returns a link to the slot table of shard.
func (c *Client) ConnectShard(ctx context.Context, shard int) *slotlink.Link {
	return slotlink.New(ctx, c, shard, c.cluster.GetShardNodes)
}

// CollectSlotReports returns the report of each shard's leader, or the zero value for a starting shard.
func (c *Client) CollectSlotReports(ctx context.Context) ([]adminapi.SlotReport, error) {
	reports := make([]adminapi.SlotReport, c.cluster.ShardCount)
	return reports, runConcurrently(len(reports), func(shard int) (err error) {
		if !c.cluster.IsShardStarting(shard) {
			reports[shard], err = c.ConnectShard(ctx, shard).ReadReport()
		}
		return err
	})
}

// HasBegunMove reports whether one of reports shows a move or a reassignment. Every shard has had a slot table before that,
// so the log of one that has none is outdated, unless the shard is starting.
func HasBegunMove(reports []adminapi.SlotReport) bool {
	return slices.ContainsFunc(reports, func(report adminapi.SlotReport) bool { return report.HighestID > configuration.AdoptionID })
}

// GetSlotReport implements slotlink.Client.
func (c *Client) GetSlotReport(ctx context.Context, node topology.Node) (report adminapi.SlotReport, err error) {
	err = c.sendQuery(ctx, node, adminapi.SlotsPath, &report)
	return report, err
}

// ProposeMoveRun implements slotlink.Client. ctx must have a deadline.
func (c *Client) ProposeMoveRun(ctx context.Context, node topology.Node, steps []kv.MoveStep) (result adminapi.StepResult, err error) {
	err = c.sendIdempotentBody(ctx, node, adminapi.MoveChunksPath, adminapi.BinaryContentType, kv.EncodeMoveSteps(steps), &result)
	return result, err
}

// LimitMovingWrites implements slotlink.Client. ctx must have a deadline.
func (c *Client) LimitMovingWrites(ctx context.Context, node topology.Node, limit adminapi.WriteLimit) error {
	return c.sendIdempotentCommand(ctx, node, adminapi.MoveLimitPath, limit, &adminapi.EmptyBody{})
}

// ProposeMoveStep implements slotlink.Client. ctx must have a deadline.
func (c *Client) ProposeMoveStep(ctx context.Context, node topology.Node, step kv.MoveStep) (result adminapi.StepResult, err error) {
	err = c.sendIdempotentCommand(ctx, node, adminapi.MoveStepPath, step, &result)
	return result, err
}

// RunMove sends request to the host of a mover.
func (c *Client) RunMove(ctx context.Context, node topology.Node, request adminapi.MoveRequest) (progress adminapi.MoveProgress, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	err = c.sendIdempotentCommand(ctx, node, adminapi.MovePath, request, &progress)
	return progress, err
}

func (c *Client) sendIdempotentCommand(ctx context.Context, node topology.Node, path string, parameters, result any) error {
	body, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	return c.sendIdempotentBody(ctx, node, path, adminapi.ContentType, body, result)
}

func (c *Client) sendIdempotentBody(ctx context.Context, node topology.Node, path, contentType string, body []byte, result any) error {
	request, err := c.newRequest(ctx, node, http.MethodPost, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header["Idempotency-Key"] = nil // As in fetchIndex.
	return fetchResult(c.pooled, node, request, result)
}

// FoundShard sends request to a node of a starting shard.
func (c *Client) FoundShard(ctx context.Context, node topology.Node, request adminapi.FoundingRequest) error {
	return c.sendCommand(ctx, node, adminapi.FoundingPath, request)
}

// CloseIdleConnections implements slotlink.Client.
func (c *Client) CloseIdleConnections() { c.pooled.CloseIdleConnections() }
