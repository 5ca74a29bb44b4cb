package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// GetDocument returns the newest configuration document that the client has seen, or nil if it knows no configuration group.
func (c *Client) GetDocument() *configuration.Document { return c.document }

// WithDocument returns a client whose cluster has document applied. document may be nil.
func (c *Client) WithDocument(document *configuration.Document) (*Client, error) {
	cluster, err := document.ApplyToCluster(c.cluster)
	if err != nil {
		return c, err
	}
	client := c.WithCluster(cluster)
	client.document = document
	return client, nil
}

// GetGroupClient returns a client for the configuration group, which it treats as shard 0. It requires a document.
func (c *Client) GetGroupClient() *Client {
	client := c.WithCluster(c.document.BuildGroup(c.cluster))
	client.document, client.SaveIncarnation = nil, nil
	return client
}

// DiscoverClient is DiscoverCluster, and also applies the newest document of the nodes that it has asked.
func (c *Client) DiscoverClient(ctx context.Context) (*Client, error) {
	view, err := c.discoverView(ctx)
	return c.applyView(ctx, view, err)
}

// DiscoverInitializedClient is DiscoverClient, but fails if the cluster has an incarnation, and only nodes without data
// and without a document respond. They do not show whether it has a configuration group.
func (c *Client) DiscoverInitializedClient(ctx context.Context) (*Client, error) {
	view, err := c.discoverView(ctx)
	client, err := c.applyView(ctx, view, err)
	if err == nil && client.document == nil && c.cluster.Incarnation != 0 && *view.origin == 0 {
		err = errors.New("only nodes without data respond, so the configuration of the cluster is unknown")
	}
	return client, err
}

// applyView takes the results of discoverView.
func (c *Client) applyView(ctx context.Context, view clusterView, err error) (*Client, error) {
	client := c.WithCluster(view.cluster)
	for _, holder := range view.documentHolders {
		var report ConfigurationReport
		if report, err = client.FetchNewerDocument(ctx, holder, c.document.GetRevision()); err != nil {
			continue
		}
		if report.Document == nil {
			break
		}
		if incarnation := report.Document.Incarnation; view.cluster.AcceptsIncarnation(incarnation) && cmp.Or(*view.origin, incarnation) == incarnation {
			return client.WithDocument(report.Document)
		}
	}
	return client, err
}

// ConfigurationReport is a response with its document decoded.
type ConfigurationReport struct {
	adminapi.ConfigurationResponse
	// Document is nil unless it is newer than the known one.
	Document *configuration.Document
}

// FetchNewerDocument asks any node for its document. The caller checks the incarnation.
func (c *Client) FetchNewerDocument(ctx context.Context, node topology.Node, known configuration.Revision) (ConfigurationReport, error) {
	return c.fetchConfiguration(ctx, node, known, "")
}

func (c *Client) fetchConfiguration(ctx context.Context, node topology.Node, known configuration.Revision, options string) (report ConfigurationReport, err error) {
	err = c.sendQuery(ctx, node, fmt.Sprintf("%s?epoch=%d&index=%d%s", adminapi.ConfigurationPath, known.Epoch, known.Index, options), &report.ConfigurationResponse)
	if encoded := report.ConfigurationResponse.Document; err == nil && encoded != nil {
		report.Document, err = configuration.DecodeDocument(encoded)
	}
	return report, err
}

// FetchDetails fails unless node is empty or has the client's incarnation.
func (c *Client) FetchDetails(ctx context.Context, node topology.Node) (response adminapi.ConfigurationResponse, err error) {
	err = c.sendQuery(ctx, node, adminapi.ConfigurationPath+"?details", &response)
	if err == nil && response.Incarnation != nil && *response.Incarnation != c.cluster.Incarnation {
		return adminapi.ConfigurationResponse{}, fmt.Errorf("the node has incarnation %v instead of %v", *response.Incarnation, c.cluster.Incarnation)
	}
	return response, err
}

// CollectDetails returns FetchDetails of those of nodes that respond, and an error that names the others.
func (c *Client) CollectDetails(ctx context.Context, nodes []topology.Node) (map[topology.Node]adminapi.ConfigurationResponse, error) {
	var mutex sync.Mutex
	responses := map[topology.Node]adminapi.ConfigurationResponse{}
	return responses, ForEachNode(nodes, func(node topology.Node) error {
		response, err := c.FetchDetails(ctx, node)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			responses[node] = response
		}
		return err
	})
}

// offerInterval staggers the offers, so that the nodes that decode a document do not occupy the CPUs of the leaders.
const offerInterval = time.Millisecond

// OfferDocument sends document to nodes, and returns those that have not confirmed it.
func (c *Client) OfferDocument(ctx context.Context, nodes []topology.Node, document *configuration.Document) (remaining []topology.Node, err error) {
	return c.DeliverDocument(ctx, nodes, document, false)
}

// DeliverDocument is OfferDocument for a supervisor. With isConfirmed, the nodes admit the users of document.
func (c *Client) DeliverDocument(ctx context.Context, nodes []topology.Node, document *configuration.Document, isConfirmed bool) (remaining []topology.Node, err error) {
	var mutex sync.Mutex
	path := adminapi.OfferPath
	if isConfirmed {
		path += "?confirmed"
	}
	request := adminapi.DocumentRequest{Document: configuration.EncodeDocument(document)}
	ticker := time.NewTicker(offerInterval)
	defer ticker.Stop()
	err = ForEachNode(nodes, func(node topology.Node) error {
		<-ticker.C
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		err := c.sendCommand(ctx, node, path, request)
		if err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			remaining = append(remaining, node)
		}
		return err
	})
	return remaining, err
}
