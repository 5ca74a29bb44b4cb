package clients

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// GoRedisStore reads and debits limits with go-redis. Get returns redis.Nil for a missing key.
type GoRedisStore struct{ *store }

// NewGoRedisStore takes the addresses of nodes on several machines. Calls wait for the first slot map.
func NewGoRedisStore(addresses []string) *GoRedisStore {
	s := newStore(addresses, library{connectNode: connectGoRedis, isErrorReply: isGoRedisErrorReply})
	go s.refreshPeriodically()
	return &GoRedisStore{s}
}

func isGoRedisErrorReply(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return isReply
}

const (
	// maxSocketCount bounds the sockets of a goRedisNode for reads, and those that one for debits begins with.
	maxSocketCount = 4
	// maxWriterSocketCount is higher, because a debit that waits for a socket takes up to two commits.
	maxWriterSocketCount = 32
)

// goRedisNode pipelines the commands that wait while all its sockets are busy. Client.Do opens a socket for each
// pending command and closes it at the deadline, so delays cause new connections, whose cost causes further delays.
type goRedisNode struct {
	client *redis.Client
	dialer *nodeDialer
	// socketPermits holds an element for each socket that may be opened. Each opened socket adds one until
	// permitCount reaches the capacity, so that a node that is slow to accept gets few dials.
	socketPermits chan struct{}
	permitCount   atomic.Int64
	idleSockets   chan *redis.Conn
	// requests is unbuffered, so that a request leaves the queue when its ctx ends.
	requests chan goRedisRequest
}

type goRedisRequest struct {
	ctx     context.Context
	command *redis.Cmd
	done    chan struct{}
}

func connectGoRedis(dialer *nodeDialer) (nodeClient, error) {
	options := &redis.Options{
		Addr:             dialer.address,
		Dialer:           func(ctx context.Context, _, _ string) (net.Conn, error) { return dialer.dialNode(ctx) },
		Protocol:         2,
		DisableIdentity:  true,
		DialerRetries:    1,
		MaxRetries:       -1,
		ReadTimeout:      closeDelay,
		PoolSize:         maxWriterSocketCount,
		PipelinePoolSize: -1,
	}
	// Otherwise NewClient waits for a lookup of its own.
	options.MaintNotificationsConfig = &maintnotifications.Config{Mode: maintnotifications.ModeDisabled}
	socketLimit := maxWriterSocketCount
	if dialer.set.isReader {
		socketLimit = maxSocketCount
	}
	n := &goRedisNode{
		client:        redis.NewClient(options),
		dialer:        dialer,
		socketPermits: make(chan struct{}, socketLimit),
		idleSockets:   make(chan *redis.Conn, socketLimit),
		requests:      make(chan goRedisRequest),
	}
	for range maxSocketCount {
		n.addSocketPermit()
	}
	return n, nil
}

func (n *goRedisNode) addSocketPermit() {
	if n.permitCount.Add(1) <= int64(cap(n.socketPermits)) {
		n.socketPermits <- struct{}{}
	}
}

func convertArguments(command []string) []any {
	arguments := make([]any, len(command))
	for index, argument := range command {
		arguments[index] = argument
	}
	return arguments
}

func (n *goRedisNode) executeCommand(ctx context.Context, command []string) (any, error) {
	request := goRedisRequest{ctx, redis.NewCmd(ctx, convertArguments(command)...), make(chan struct{})}
	n.submitRequest(request)
	select {
	case <-request.done:
		return request.command.Result()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// submitRequest prefers an idle socket to a new one.
func (n *goRedisNode) submitRequest(request goRedisRequest) {
	select {
	case socket := <-n.idleSockets:
		go n.runPipeline(socket, request)
		return
	default:
	}
	select {
	case socket := <-n.idleSockets:
		go n.runPipeline(socket, request)
	case <-n.socketPermits:
		go n.openSocket(request)
	case n.requests <- request:
	case <-request.ctx.Done():
	}
}

func (n *goRedisNode) openSocket(first goRedisRequest) {
	socket := n.client.Conn()
	err := n.dialer.prepareConnection(func(command ...string) (any, error) {
		return socket.Do(context.Background(), convertArguments(command)...).Result()
	})
	if err != nil {
		n.closeSocket(socket)
		first.command.SetErr(err)
		close(first.done)
		return
	}
	n.addSocketPermit()
	n.runPipeline(socket, first)
}

// runPipeline sends first and the waiting requests, except those whose deadline has passed, and then releases socket.
func (n *goRedisNode) runPipeline(socket *redis.Conn, first goRedisRequest) {
	requests, pipeline := n.collectRequests(first), socket.Pipeline()
	for _, request := range requests {
		if hasDeadlinePassed(request.ctx) {
			request.command.SetErr(errCallEnded)
		} else {
			_ = pipeline.Process(request.ctx, request.command) // only queues the command
		}
	}
	commands, _ := pipeline.Exec(context.Background()) // each command has its own error
	if slices.ContainsFunc(commands, n.hasClosedSocket) {
		n.closeSocket(socket)
	} else {
		n.idleSockets <- socket
	}
	for _, request := range requests {
		close(request.done)
	}
}

func (n *goRedisNode) collectRequests(first goRedisRequest) []goRedisRequest {
	for requests := []goRedisRequest{first}; ; {
		select {
		case request := <-n.requests:
			requests = append(requests, request)
		default:
			return requests
		}
	}
}

// hasClosedSocket reports whether go-redis has discarded the socket of command, as it also does after READONLY or a redirect to the same node.
func (n *goRedisNode) hasClosedSocket(command redis.Cmder) bool {
	err := command.Err()
	return err != nil && (!isGoRedisErrorReply(err) || redis.IsReadOnlyError(err) || strings.EqualFold(parseRedirect(err), n.dialer.address))
}

func (n *goRedisNode) closeSocket(socket *redis.Conn) {
	socket.Close()
	n.socketPermits <- struct{}{}
}

func (n *goRedisNode) closeClient() { n.client.Close() }
