package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// NewClientFromSeeds returns a client for the cluster of the first of seeds that responds, from its configuration
// document. A seed is the client address of a node or a gateway. securityDirectory is empty without TLS.
func NewClientFromSeeds(ctx context.Context, seeds []string, securityDirectory string) (*Client, error) {
	var failures []error
	for addresses, index := slices.Clone(seeds), 0; index < len(addresses); index++ {
		fields, err := fetchInfoFields(ctx, addresses[index], GetCredentialSource(&topology.Cluster{SecurityDirectory: securityDirectory}))
		if nodeAddresses := fields["node_addresses"]; nodeAddresses != "" && index < len(seeds) {
			addresses = append(addresses, strings.Split(nodeAddresses, ",")...)
			continue
		}
		var client *Client
		if err == nil {
			client, err = newClientFromNode(ctx, addresses[index], fields, securityDirectory)
		}
		if err == nil {
			return client, nil
		}
		failures = append(failures, fmt.Errorf("seed %s: %w", addresses[index], err))
	}
	return nil, joinErrors(failures)
}

func fetchInfoFields(ctx context.Context, address string, source credentials.Source) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	connection := respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, source)}
	defer connection.Close()
	reply, err := connection.Execute(ctx, "INFO")
	if err != nil {
		return nil, err
	}
	if reply.Kind == resp.KindError {
		return nil, fmt.Errorf("INFO returned %.200q", reply.Bytes)
	}
	return routing.ParseInfoFields(reply.Bytes), nil
}

func newClientFromNode(ctx context.Context, address string, fields map[string]string, securityDirectory string) (*Client, error) {
	node := topology.Node{Machine: fields["machine"]}
	if _, err := fmt.Sscan(fields["node_id"]+" "+fields["admin_port"], &node.ID, &node.AdminPort); err != nil {
		return nil, errors.New("it is no current node or gateway of leasekv 0.4.0 or later")
	}
	node.Host, _, _ = net.SplitHostPort(address) // The address has been dialed.
	report, err := NewClient(&topology.Cluster{ID: fields["cluster_id"], SecurityDirectory: securityDirectory}).FetchNewerDocument(ctx, node, configuration.Revision{})
	if err != nil || report.Document == nil {
		return nil, cmp.Or(err, fmt.Errorf("%w, with --config", ErrNoGroup))
	}
	cluster, err := report.Document.BuildCluster()
	if err != nil {
		return nil, err
	}
	cluster.SecurityDirectory = securityDirectory
	return NewClient(cluster).WithDocument(report.Document)
}

// ShareUsers gives the store of a gateway outside the machines the users of the configuration document, now if a
// seed responds, and from then on until ctx is done. Call it before store.WatchFiles.
func ShareUsers(ctx context.Context, seeds []string, securityDirectory string, isOwnCluster func(*topology.Cluster) bool, store *security.Store, logger *slog.Logger) {
	const pollInterval, pollsPerNode = time.Second, 60
	var client *Client
	selector := rand.Int()
	poll := func() (err error) {
		next := client
		if client == nil {
			next, err = NewClientFromSeeds(ctx, seeds, securityDirectory)
		} else {
			var report ConfigurationReport
			report, err = client.FetchNewerDocument(ctx, client.cluster.Nodes[selector%len(client.cluster.Nodes)], client.document.Revision)
			if report.Incarnation == nil || *report.Incarnation != client.cluster.Incarnation {
				next = nil
			} else if report.Document != nil {
				next, err = client.WithDocument(report.Document)
			}
		}
		if client = nil; err == nil && next != nil && isOwnCluster(next.cluster) {
			client = next
			store.SetSharedUsers(client.document.Users)
		}
		return err
	}
	if err := poll(); err != nil {
		logger.Warn("the gateway has only the users of its own file until it reaches an admin port", "cause", err)
	}
	store.ReloadFiles(logger)
	go func() {
		for pollCount := 1; clock.SleepUntilDone(ctx, pollInterval); pollCount++ {
			if poll() != nil || client == nil || pollCount%pollsPerNode == 0 {
				selector = rand.Int()
			}
		}
	}()
}
