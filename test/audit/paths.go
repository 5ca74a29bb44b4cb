package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/bellhaven-pay/leasekv/client"
)

// path is a kind of client, and so the route that a request takes.
type path string

const (
	clusterPath  path = "a cluster client"
	gatewayPath  path = "a plain client"
	goClientPath path = "the Go client"
	replicaPath  path = "a READONLY cluster client"
	nodePath     path = "a node's client"
)

// loadPaths share the load equally.
var loadPaths = []path{clusterPath, gatewayPath, goClientPath}

// holdTimeout exceeds the time for which a gateway holds a write, so that the write outlasts an election.
const holdTimeout = 25 * time.Second

// sender sends pipelines on one path. node is 0 unless the audit chose the node.
type sender struct {
	path         path
	node         nodeID
	sendPipeline func(ctx context.Context, requests [][]any) []*redis.Cmd
}

func newRedisSender(p path, redisClient redis.Cmdable) sender {
	return sender{path: p, sendPipeline: func(ctx context.Context, requests [][]any) []*redis.Cmd {
		return sendPipeline(ctx, redisClient, requests)
	}}
}

func (s sender) sendRequest(ctx context.Context, request ...any) *redis.Cmd {
	return s.sendPipeline(ctx, [][]any{request})[0]
}

// clientSet holds the clients of one user.
type clientSet struct {
	cluster                       *cluster
	reader, writer, replicaReader *redis.ClusterClient
	store                         *client.Client
	mutex                         sync.Mutex
	gatewayClients                map[gatewayClientKey]*redis.Client
	getGatewayAddresses           func() []string
}

type gatewayClientKey struct {
	address      string
	isFragmented bool
}

func (a *audit) newClientSet(ctx context.Context, c *cluster) (*clientSet, error) {
	securityDirectory := filepath.Join(c.directory, "security")
	store, err := client.Dial(ctx, client.Options{
		AllowAnyIncarnation: true,
		Addresses:           listAddresses(a.shards[0]),
		GetCredentials:      client.NewFileCredentials(filepath.Join(securityDirectory, "ca.pem"), c.user, filepath.Join(securityDirectory, c.user+".secret")),
	})
	if err != nil {
		return nil, err
	}
	replicaOptions := c.getClusterOptions(a.shards)
	replicaOptions.ReadOnly = true
	return &clientSet{
		cluster: c, store: store, reader: c.newClusterClient(a.shards), writer: c.newClusterClient(a.shards),
		replicaReader: redis.NewClusterClient(replicaOptions), gatewayClients: map[gatewayClientKey]*redis.Client{},
		getGatewayAddresses: func() []string { return *a.gatewayAddresses.Load() },
	}, nil
}

func (s *clientSet) closeClients() {
	s.reader.Close()
	s.writer.Close()
	s.replicaReader.Close()
	s.store.Close()
	for _, gatewayClient := range s.gatewayClients {
		gatewayClient.Close()
	}
}

// newReader and newWriter return a sender for one goroutine, which owns random.
func (s *clientSet) newReader(p path, random *rand.Rand) sender {
	return s.newSender(p, random, s.reader, attemptTimeout)
}

func (s *clientSet) newWriter(p path, random *rand.Rand) sender {
	return s.newSender(p, random, s.writer, holdTimeout)
}

func (s *clientSet) newSender(p path, random *rand.Rand, clusterClient *redis.ClusterClient, timeout time.Duration) sender {
	switch p {
	case gatewayPath:
		return s.newGatewaySender(random, clusterClient, timeout, false)
	case goClientPath:
		return sender{path: p, sendPipeline: s.submitRequests}
	case replicaPath:
		return newRedisSender(p, s.replicaReader)
	default:
		return newRedisSender(p, clusterClient)
	}
}

// newGatewaySender sends each pipeline once. It changes the gateway after an error, and sometimes without one.
// Until an upgraded cluster has gateways, it uses clusterClient.
func (s *clientSet) newGatewaySender(random *rand.Rand, clusterClient *redis.ClusterClient, timeout time.Duration, isFragmented bool) sender {
	const pipelinesPerGateway = 200
	index := random.IntN(maxMachineCount)
	return sender{path: gatewayPath, sendPipeline: func(ctx context.Context, requests [][]any) []*redis.Cmd {
		gatewayClient := s.getGatewayClient(index, isFragmented)
		if gatewayClient == nil {
			return sendPipeline(ctx, clusterClient, requests)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		replies := sendPipeline(ctx, gatewayClient, requests)
		if isRetryableReply(replies[len(replies)-1]) || random.IntN(pipelinesPerGateway) == 0 {
			index++
		}
		return replies
	}}
}

// getGatewayClient returns nil if the cluster has no gateway.
func (s *clientSet) getGatewayClient(index int, isFragmented bool) *redis.Client {
	const poolSize = 4096
	addresses := s.getGatewayAddresses()
	if len(addresses) == 0 {
		return nil
	}
	key := gatewayClientKey{addresses[index%len(addresses)], isFragmented}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.gatewayClients[key] == nil {
		options := s.cluster.getNodeOptions(key.address)
		options.ReadTimeout, options.PoolSize = holdTimeout, poolSize
		if isFragmented {
			dialer := tls.Dialer{Config: options.TLSConfig, NetDialer: &net.Dialer{Timeout: attemptTimeout}}
			options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return fragmentingConnection{connection}, nil
			}
		}
		s.gatewayClients[key] = redis.NewClient(options)
	}
	return s.gatewayClients[key]
}

// fragmentingConnection spreads the start of a pipeline over time, so that its requests reach different log entries.
type fragmentingConnection struct{ net.Conn }

func (c fragmentingConnection) Write(data []byte) (int, error) {
	const fragmentSize, maxFragmentCount, fragmentInterval = 70, 40, 100 * time.Microsecond
	offset := 0
	for ; offset+fragmentSize < min(len(data), fragmentSize*maxFragmentCount); offset += fragmentSize {
		if count, err := c.Conn.Write(data[offset : offset+fragmentSize]); err != nil {
			return offset + count, err
		}
		time.Sleep(fragmentInterval)
	}
	count, err := c.Conn.Write(data[offset:])
	return offset + count, err
}

// submitRequests gives requests to the Go client, which may execute them in any order, and returns the replies as go-redis would.
func (s *clientSet) submitRequests(ctx context.Context, requests [][]any) []*redis.Cmd {
	replies := make([]*redis.Cmd, len(requests))
	var pending sync.WaitGroup
	pending.Add(len(requests))
	for i, request := range requests {
		replies[i] = redis.NewCmd(ctx, request...)
		handleReply := func(reply client.Reply, err error) {
			if err != nil {
				replies[i].SetErr(convertGoClientError(err))
			} else if value := convertGoClientReply(reply); value == nil {
				replies[i].SetErr(redis.Nil)
			} else {
				replies[i].SetVal(value)
			}
			pending.Done()
		}
		arguments := make([][]byte, len(request))
		for j, argument := range request {
			arguments[j] = fmt.Append(nil, argument)
		}
		if err := s.store.Submit(client.HandlerFunc(handleReply), arguments...); err != nil {
			handleReply(client.Reply{}, err)
		}
	}
	pending.Wait()
	return replies
}

func convertGoClientReply(reply client.Reply) any {
	switch reply.Kind {
	case client.KindNull:
		return nil
	case client.KindInteger:
		return reply.Integer
	case client.KindArray:
		elements := make([]any, reply.Count)
		for i := range elements {
			elements[i] = convertGoClientReply(reply.PopElement())
		}
		return elements
	default:
		return string(reply.Bytes)
	}
}

// errorReply is a redis.Error.
type errorReply string

func (e errorReply) Error() string { return string(e) }
func (errorReply) RedisError()     {}

// convertGoClientError returns the error reply that makes the same claim as err.
func convertGoClientError(err error) error {
	serverError, isServerError := errors.AsType[*client.ServerError](err)
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		return errorReply("UNCERTAIN " + err.Error())
	case errors.Is(err, client.ErrRetryTimeout), errors.Is(err, client.ErrOverloaded):
		return errorReply("TRYAGAIN " + err.Error())
	case isServerError:
		return errorReply(serverError.Message)
	default:
		return errorReply("ERR " + err.Error())
	}
}
