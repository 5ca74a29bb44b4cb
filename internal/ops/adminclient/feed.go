package adminclient

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// ReadFeed returns the next records of the shard that node leads.
func (c *Client) ReadFeed(ctx context.Context, node topology.Node, parameters adminapi.FeedRequest) (page adminapi.FeedPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, exportIdleTimeout)
	defer cancel()
	body, err := json.Marshal(parameters)
	if err != nil {
		return page, err
	}
	request, err := c.newRequest(ctx, node, http.MethodPost, adminapi.FeedPath, bytes.NewReader(body))
	if err != nil {
		return page, err
	}
	request.Header["Idempotency-Key"] = nil // As in fetchIndex.
	err = executeRequest(c.pooled, node, request, func(body io.Reader) error {
		data, err := io.ReadAll(io.LimitReader(body, adminapi.MaxFeedPageSize))
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &page)
	})
	return page, err
}
