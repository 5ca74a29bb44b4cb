package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	leasekv "github.com/bellhaven-pay/leasekv/client"
)

// route is a client library together with the kind of port that it uses.
type route uint8

const (
	redisRoute route = iota
	redisEndpointRoute
	rueidisEndpointRoute
	goRoute
	goNodeRoute
	nodeProbeRoute
	readOnlyProbeRoute
	endpointProbeRoute
	routeCount
	// loadRouteCount routes share the load equally.
	loadRouteCount = int(nodeProbeRoute)
)

func (r route) String() string {
	return [...]string{
		"go-redis", "go-redis on endpoints", "rueidis on endpoints", "Go client", "Go client on nodes",
		"node probe", "READONLY probe", "endpoint probe",
	}[r]
}

func (r route) isGoClient() bool { return r == goRoute || r == goNodeRoute }

// sender gives every library the requests and replies of go-redis, so that the same checks apply to all.
type sender interface {
	sendPipeline(ctx context.Context, requests [][]any) []*redis.Cmd
	Close() error
}

// connectRoute returns the client of a route, which lasts until closeRoutes.
func (a *audit) connectRoute(ctx context.Context, r route) (client sender, err error) {
	addresses := getAddresses(a.shards[0].Members, r == redisEndpointRoute || r == rueidisEndpointRoute)
	switch {
	case len(addresses) == 0:
		err = errors.New("no machine of the cluster file has an endpoint_port")
	case r.isGoClient():
		client, err = a.cluster.dialGoClient(ctx, addresses, r == goNodeRoute)
	case r == rueidisEndpointRoute:
		client, err = a.cluster.dialRueidis(addresses)
	default:
		client = a.cluster.newClusterClient(addresses)
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", r, err)
	}
	a.routeClients[r] = client
	return client, nil
}

func (a *audit) closeRoutes() {
	for _, client := range a.routeClients {
		client.Close()
	}
}

func getAddresses(members []memberStatus, usesEndpoints bool) (addresses []string) {
	for _, member := range members {
		if !usesEndpoints {
			addresses = append(addresses, member.Address)
		} else if member.endpointAddress != "" {
			addresses = append(addresses, member.endpointAddress)
		}
	}
	return addresses
}

// errorReply is an error reply that another library than go-redis has received.
type errorReply string

func (e errorReply) Error() string { return string(e) }
func (errorReply) RedisError()     {}

func formatArguments[T string | []byte](request []any) []T {
	arguments := make([]T, len(request))
	for i, argument := range request {
		text, isText := argument.(string)
		if !isText {
			text = fmt.Sprint(argument)
		}
		arguments[i] = T(text)
	}
	return arguments
}

func newReply(request []any, value any, err error) *redis.Cmd {
	reply := redis.NewCmd(context.Background(), request...)
	if value == nil && err == nil {
		err = redis.Nil
	}
	reply.SetVal(value)
	reply.SetErr(err)
	return reply
}

func getFirstKeyIndex(request []any) int {
	switch request[0] {
	case "AUTHORIZE":
		return 2
	case "FCALL":
		return 3
	}
	return 1
}

type goClient struct{ *leasekv.Client }

func (c *cluster) dialGoClient(ctx context.Context, addresses []string, bypassesEndpoints bool) (sender, error) {
	client, err := leasekv.Dial(ctx, leasekv.Options{
		Addresses: addresses, BypassesEndpoints: bypassesEndpoints,
		GetCredentials: func() (leasekv.Credentials, error) {
			return leasekv.Credentials{TLS: c.tlsConfig, User: c.user, Secret: c.secret}, nil
		},
	})
	return goClient{client}, err
}

// sendPipeline does not order the requests. A single one has a deadline, so that it can end with either kind of error.
func (c goClient) sendPipeline(ctx context.Context, requests [][]any) []*redis.Cmd {
	if len(requests) == 1 {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		reply, err := c.Execute(ctx, removeFunctionCall(formatArguments[string](requests[0]))...)
		return []*redis.Cmd{convertGoReply(requests[0], reply, err)}
	}
	replies := make([]*redis.Cmd, len(requests))
	var pending sync.WaitGroup
	pending.Add(len(requests))
	for i, request := range requests {
		handleReply := leasekv.HandlerFunc(func(reply leasekv.Reply, err error) {
			replies[i] = convertGoReply(request, reply, err)
			pending.Done()
		})
		if err := c.Submit(handleReply, formatArguments[[]byte](request)...); err != nil {
			handleReply(leasekv.Reply{}, err)
		}
	}
	pending.Wait()
	return replies
}

// removeFunctionCall replaces FCALL, which the Go client does not offer, by the command itself.
func removeFunctionCall(arguments []string) []string {
	if arguments[0] != "FCALL" {
		return arguments
	}
	name := strings.ToUpper(arguments[1])
	if name == "AUTHORIZE" {
		return append([]string{name}, arguments[2:]...)
	}
	return append([]string{name}, arguments[3:]...)
}

func convertGoReply(request []any, reply leasekv.Reply, err error) *redis.Cmd {
	if err == nil {
		return newReply(request, convertGoValue(reply), nil)
	}
	serverError, isServerError := errors.AsType[*leasekv.ServerError](err)
	switch isUnknown := errors.Is(err, leasekv.ErrUnknownOutcome); {
	case isUnknown == errors.Is(err, leasekv.ErrNotExecuted):
		return newReply(request, nil, errorReply("UNCLASSIFIED "+err.Error()))
	case isUnknown:
		return newReply(request, nil, errorReply("UNCERTAIN "+err.Error()))
	case isServerError:
		return newReply(request, nil, errorReply(serverError.Message))
	}
	return newReply(request, nil, errorReply("TRYAGAIN "+err.Error()))
}

func convertGoValue(reply leasekv.Reply) any {
	switch reply.Kind {
	case leasekv.KindNull:
		return nil
	case leasekv.KindInteger:
		return reply.Integer
	case leasekv.KindArray:
		elements := make([]any, reply.Count)
		for i := range elements {
			elements[i] = convertGoValue(reply.PopElement())
		}
		return elements
	}
	return string(reply.Bytes)
}

// rueidisClient pipelines the reads and writes of all shards of a machine on shared connections.
type rueidisClient struct{ client rueidis.Client }

func (c *cluster) dialRueidis(addresses []string) (sender, error) {
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: addresses, TLSConfig: c.tlsConfig, Username: c.user, Password: c.secret,
		DisableCache: true, DisableRetry: true, ConnWriteTimeout: attemptTimeout,
		ClusterOption: rueidis.ClusterOption{ShardsRefreshInterval: time.Second},
	})
	return rueidisClient{client}, err
}

func (c rueidisClient) Close() error {
	c.client.Close()
	return nil
}

func (c rueidisClient) sendPipeline(ctx context.Context, requests [][]any) []*redis.Cmd {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	commands := make([]rueidis.Completed, len(requests))
	for i, request := range requests {
		arguments, keyIndex := formatArguments[string](request), getFirstKeyIndex(request)
		commands[i] = c.client.B().Arbitrary(arguments[:keyIndex]...).Keys(arguments[keyIndex]).Args(arguments[keyIndex+1:]...).Build()
	}
	replies := make([]*redis.Cmd, len(requests))
	for i, result := range c.client.DoMulti(ctx, commands...) {
		value, err := result.ToAny()
		if rueidis.IsRedisNil(err) {
			err = nil
		} else if _, isReply := rueidis.IsRedisErr(err); isReply {
			err = errorReply(err.Error())
		}
		replies[i] = newReply(requests[i], value, err)
	}
	return replies
}
