package client

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

var retentionPattern = regexp.MustCompile(`(?m)^request_id_retention_ms:(\d+)`)

// minRequestIDGrace is the least time for which a leader remembers a request ID beyond the retention, whatever its timing.
const minRequestIDGrace = time.Minute

// retentionMargin is the time for which the last attempt can outlast RetryTimeout, and as much for the network.
const retentionMargin = 2 * routing.WriteTimeout

// limitRetryTimeout keeps the client from resending a debit whose request ID the cluster has
// forgotten. minRequestIDGrace is longer than the default timeout and retentionMargin.
func (c *Client) limitRetryTimeout(ctx context.Context) error {
	timeout := c.options.RetryTimeout
	if timeout <= routing.DefaultRetryTimeout {
		return nil
	}
	retention, err := discovery.QueryFirstNode(ctx, c.tracker, c.options.Addresses, fetchRetention)
	if err != nil {
		return fmt.Errorf("leasekv: no address returned request_id_retention: %w", err)
	}
	if retention != 0 && timeout >= retention {
		return fmt.Errorf("%w: RetryTimeout %v must be less than the cluster's request_id_retention %v, or a debit could be applied twice",
			ErrInvalidArgument, timeout, retention)
	}
	c.debitRetryTimeout = min(timeout, minRequestIDGrace-retentionMargin)
	return nil
}

// fetchRetention returns 0 if the server reports no retention.
func fetchRetention(ctx context.Context, connection *respconn.Conn) (time.Duration, error) {
	reply, err := connection.Execute(ctx, "INFO", "cluster")
	match := retentionPattern.FindSubmatch(reply.Bytes)
	if match == nil {
		return 0, err
	}
	return time.ParseDuration(string(match[1]) + "ms")
}
