// Package adminclient calls the admin ports of nodes, and builds cluster-wide operations on those calls.
package adminclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// queryTimeout bounds a GET request, so that a paused node delays a status report only briefly.
const queryTimeout = 2 * time.Second

// failedNodeTimeout replaces queryTimeout after WithFailedNodes. It exceeds a handshake between zones.
const failedNodeTimeout = 250 * time.Millisecond

// Client calls the admin servers of one cluster. It is safe for concurrent use.
type Client struct {
	cluster *topology.Cluster
	// document, unless nil, is included in cluster.
	document *configuration.Document
	// pooled keeps its connections, because a TLS handshake costs far more than a status
	// (journal/command-times.md). It is only for idempotent requests, which net/http repeats if a kept
	// connection turns out to be broken. unpooled opens a connection for each request.
	pooled, unpooled *http.Client
	// getCredentials is nil unless the cluster is secured.
	getCredentials credentials.Source
	// SaveIncarnation, unless nil, receives the incarnation of an init or restore before any node holds data of it.
	SaveIncarnation func(raft.HistoryID) error
	// failureTimers is set by WithFailedNodes.
	failureTimers []configuration.FailureTimer
	// connectedPeers is set by DiscoverPeerLayouts.
	connectedPeers []adminapi.ConnectedPeer
}

// NewClient returns a client for cluster. On a secured cluster it acts as the operator: see GetCredentialSource.
func NewClient(cluster *topology.Cluster) *Client {
	return &Client{
		cluster: cluster, getCredentials: GetCredentialSource(cluster),
		pooled:   newHTTPClient(&http.Transport{DialTLSContext: dialTLS, MaxIdleConnsPerHost: 1, IdleConnTimeout: adminapi.IdleTimeout - adminapi.ReadTimeout}),
		unpooled: newHTTPClient(&http.Transport{DialTLSContext: dialTLS, DisableKeepAlives: true}),
	}
}

// newHTTPClient sets no timeout: the context of each request has one.
func newHTTPClient(transport *http.Transport) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// GetCluster returns the cluster that the client calls.
func (c *Client) GetCluster() *topology.Cluster { return c.cluster }

// WithFailedNodes returns a client that waits only briefly for the nodes of timers. A replacement asks its silent node six times.
func (c *Client) WithFailedNodes(timers []configuration.FailureTimer) *Client {
	client := *c
	client.failureTimers = timers
	return &client
}

// GetStatus returns the status of node.
func (c *Client) GetStatus(ctx context.Context, node topology.Node) (adminapi.NodeStatus, error) {
	var status adminapi.NodeStatus
	if err := c.sendQuery(ctx, node, adminapi.StatusPath, &status); err != nil {
		return status, err
	}
	return status, c.checkCompatibility(node, &status.Replica)
}

// GetFaults returns the fault settings of node and their effects so far.
func (c *Client) GetFaults(ctx context.Context, node topology.Node) (faultapi.Status, error) {
	var status faultapi.Status
	err := c.sendQuery(ctx, node, adminapi.FaultsPath, &status)
	return status, err
}

// SetFaults replaces the fault settings of node.
func (c *Client) SetFaults(ctx context.Context, node topology.Node, settings faultapi.Settings) error {
	return c.sendCommand(ctx, node, adminapi.FaultsPath, settings)
}

func (c *Client) sendQuery(ctx context.Context, node topology.Node, path string, result any) error {
	timeout := queryTimeout
	if slices.ContainsFunc(c.failureTimers, func(timer configuration.FailureTimer) bool { return timer.Node == node.ID }) {
		timeout = failedNodeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := c.newRequest(ctx, node, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	return fetchResult(c.pooled, node, request, result)
}

func (c *Client) sendCommand(ctx context.Context, node topology.Node, path string, parameters any) error {
	body, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, adminapi.WriteTimeout)
	defer cancel()
	request, err := c.newRequest(ctx, node, http.MethodPost, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	return fetchResult(c.unpooled, node, request, &adminapi.EmptyBody{})
}

func fetchResult(client *http.Client, node topology.Node, request *http.Request, result any) error {
	return executeRequest(client, node, request, func(body io.Reader) error { return decodeResponse(node, body, result) })
}

func (c *Client) newRequest(ctx context.Context, node topology.Node, method, path string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node.GetAdminAddress()+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", adminapi.ContentType)
	request.Header.Set(adminapi.HistoryHeader, "true")
	request.Header.Set(adminapi.TargetHeader, adminapi.FormatTarget(c.cluster.ID, node.ID))
	if c.cluster.Incarnation != 0 {
		request.Header.Set(adminapi.IncarnationHeader, c.cluster.Incarnation.String())
	}
	return c.secureRequest(request, node)
}

func decodeResponse(node topology.Node, body io.Reader, result any) error {
	data, err := io.ReadAll(io.LimitReader(body, adminapi.MaxBodySize)) // Reading to the end makes the connection reusable.
	if err == nil {
		err = json.Unmarshal(data, result)
	}
	if err != nil {
		return fmt.Errorf("invalid response from %s: %w", node.GetAdminAddress(), err)
	}
	return nil
}

// unavailableError is a temporary refusal with HTTP status 503, such as that of a port at its limit of connections.
type unavailableError struct{ error }

// executeRequest passes the body of a successful response to consume, or returns the node's refusal.
func executeRequest(client *http.Client, node topology.Node, request *http.Request, consume func(io.Reader) error) error {
	response, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok && failure.Timeout() {
		return fmt.Errorf("no response from %s: %w", node.GetAdminAddress(), failure.Err)
	} else if err != nil {
		return errors.Unwrap(err) // Without the URL, which repeats the address.
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return consume(response.Body)
	}
	var refusal adminapi.ErrorResponse
	isDenied := response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden
	switch err := decodeResponse(node, response.Body, &refusal); {
	case response.Header.Get(httpguard.UnconfirmedHeader) != "":
		return ErrUsersUnconfirmed
	case isDenied && refusal.Error == "" && response.TLS != nil: // A monitor port refuses in plain text.
		return fmt.Errorf("%w: HTTP status %d", ErrAccessDenied, response.StatusCode)
	case err != nil || refusal.Error == "":
		return fmt.Errorf("%s %w: HTTP status %d", node.GetAdminAddress(), errUnknownPort, response.StatusCode)
	case refusal.Error == adminapi.ErrFaultsDisabled.Error():
		return adminapi.ErrFaultsDisabled
	case isDenied:
		return fmt.Errorf("%w: %s", ErrAccessDenied, refusal.Error)
	case response.StatusCode == http.StatusServiceUnavailable:
		return unavailableError{errors.New(refusal.Error)}
	}
	return errors.New(refusal.Error)
}
