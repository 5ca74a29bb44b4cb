package adminclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// unadoptedError marks the failure of a seed that belongs to a cluster without a configuration group, and is not merely empty.
type unadoptedError struct{ error }

func (e unadoptedError) Unwrap() error { return e.error }

// NewClientFromSeeds returns a client for the cluster of the first of seeds that responds, from its configuration
// document. A seed is the client address of a node or a gateway. securityDirectory is empty without TLS.
func NewClientFromSeeds(ctx context.Context, seeds []string, securityDirectory string) (*Client, error) {
	return NewClientFromOwnSeeds(ctx, seeds, securityDirectory, func(*topology.Cluster) error { return nil })
}

// NewClientFromOwnSeeds is NewClientFromSeeds, but skips each seed whose cluster checkCluster refuses.
func NewClientFromOwnSeeds(ctx context.Context, seeds []string, securityDirectory string, checkCluster func(*topology.Cluster) error) (*Client, error) {
	var failures []error
	source := GetCredentialSource(&topology.Cluster{SecurityDirectory: securityDirectory})
	for addresses, index := slices.Clone(seeds), 0; index < len(addresses); index++ {
		fields, err := fetchInfoFields(ctx, addresses[index], source)
		if nodeAddresses := fields["node_addresses"]; nodeAddresses != "" && index < len(seeds) {
			addresses = append(addresses, strings.Split(nodeAddresses, ",")...)
			continue
		}
		var client *Client
		if err == nil {
			client, err = newClientFromNode(ctx, addresses[index], fields, securityDirectory)
			// A seed may be a load balancer or an alias, at whose host no admin port accepts requests.
			if _, isUnadopted := errors.AsType[unadoptedError](err); err != nil && !isUnadopted && index < len(seeds) {
				addresses = appendMemberAddresses(ctx, addresses, addresses[index], source)
			}
		}
		if err == nil {
			err = checkCluster(client.cluster)
		}
		if err == nil {
			return client, nil
		}
		failures = append(failures, fmt.Errorf("seed %s: %w", addresses[index], err))
	}
	return nil, joinErrors(failures)
}

// appendMemberAddresses appends the missing client addresses of one shard in the slot map of seed, if seed returns one.
func appendMemberAddresses(ctx context.Context, addresses []string, seed string, source credentials.Source) []string {
	reply, err := executeClientCommand(ctx, seed, source, "CLUSTER", "SLOTS")
	if err != nil {
		return addresses
	}
	table, err := routing.ParseTable(reply, seed)
	if err != nil {
		return addresses
	}
	for _, address := range table.Shards[0].Addresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func executeClientCommand(ctx context.Context, address string, source credentials.Source, arguments ...string) (resp.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	connection := respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, source)}
	defer connection.Close()
	return connection.Execute(ctx, arguments...)
}

func fetchInfoFields(ctx context.Context, address string, source credentials.Source) (map[string]string, error) {
	reply, err := executeClientCommand(ctx, address, source, "INFO")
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
		return nil, errors.New("it is no current node or gateway of leasekv 0.5.0 or later")
	}
	node.Host, _, _ = net.SplitHostPort(address) // The address has been dialed.
	seedClient := NewClient(&topology.Cluster{ID: fields["cluster_id"], SecurityDirectory: securityDirectory})
	defer seedClient.pooled.CloseIdleConnections()
	report, err := seedClient.FetchNewerDocument(ctx, node, configuration.Revision{})
	if err != nil {
		return nil, err
	}
	if report.Document == nil {
		if err = fmt.Errorf("%w, with --config", ErrNoGroup); report.Incarnation != nil {
			err = unadoptedError{err}
		}
		return nil, err
	}
	cluster, err := report.Document.BuildCluster()
	if err != nil {
		return nil, err
	}
	cluster.SecurityDirectory = securityDirectory
	return NewClient(cluster).WithDocument(report.Document)
}
