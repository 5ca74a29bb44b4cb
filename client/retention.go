package client

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

var (
	retentionPattern = regexp.MustCompile(`(?m)^request_id_retention_ms:(\d+)`)
	gracePattern     = regexp.MustCompile(`(?m)^request_id_grace_ms:(\d+)`)
)

// requestIDLifetime is the time within which a call may repeat a request ID, and the further time for which nodes remember it.
type requestIDLifetime struct{ retention, grace time.Duration }

// minRequestIDGrace is also assumed of a node that reports none, which has at least this after its upgrade.
const minRequestIDGrace = time.Minute

// retentionMargin is the time for which the last attempt can outlast RetryTimeout, and as much for the network.
const retentionMargin = 2 * routing.WriteTimeout

// limitRetryTimeout keeps the client from resending a debit whose request ID the cluster has
// forgotten. Every cluster's grace period is longer than the default timeout and retentionMargin.
func (c *Client) limitRetryTimeout(ctx context.Context) error {
	timeout := c.options.RetryTimeout
	if timeout <= routing.DefaultRetryTimeout {
		return nil
	}
	lifetime, err := queryFirstNode(ctx, c, c.options.Addresses, fetchRequestIDLifetime)
	if err != nil {
		return fmt.Errorf("leasekv: no address returned request_id_retention: %w", err)
	}
	if lifetime.retention != 0 && timeout >= lifetime.retention {
		return fmt.Errorf("%w: RetryTimeout %v must be less than the cluster's request_id_retention %v, or a debit could be applied twice",
			ErrInvalidArgument, timeout, lifetime.retention)
	}
	c.debitRetryTimeout = min(timeout, lifetime.grace-retentionMargin)
	return nil
}

func fetchRequestIDLifetime(ctx context.Context, connection *respconn.Conn) (requestIDLifetime, error) {
	reply, err := connection.Execute(ctx, "INFO", "cluster")
	retention, retentionErr := parseInfoDuration(reply.Bytes, retentionPattern)
	grace, graceErr := parseInfoDuration(reply.Bytes, gracePattern)
	return requestIDLifetime{retention: retention, grace: max(grace, minRequestIDGrace)}, errors.Join(err, retentionErr, graceErr)
}

// parseInfoDuration returns 0 if pattern does not match info.
func parseInfoDuration(info []byte, pattern *regexp.Regexp) (time.Duration, error) {
	match := pattern.FindSubmatch(info)
	if match == nil {
		return 0, nil
	}
	return time.ParseDuration(string(match[1]) + "ms")
}
