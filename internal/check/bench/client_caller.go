package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// The limits of one shard hold the busiest shard's requests for 20 s at peak load.
const (
	maxClientPendingCount = 1 << 20
	maxClientPendingSize  = 256 << 20
)

// Arguments of Submit.
var (
	getCommand, setCommand      = []byte("GET"), []byte("SET")
	debitCommand, decrbyCommand = []byte("DEBIT"), []byte("DECRBY")
	amountArgument              = []byte("1")
)

// clientCaller submits requests to the public client. A client has one retry timeout, so reads and
// writes share a client only if their timeouts are equal.
type clientCaller struct {
	clients [operationCount][]*client.Client
}

// borrowedCaller uses the clients of another Load, and leaves them open.
type borrowedCaller struct{ caller }

func (borrowedCaller) closeCaller() {}

// UseClientsOf makes l send through the clients of source, which must outlive it. Both need DriverClient. Call it before Run.
func (l *Load) UseClientsOf(source *Load) {
	for index, w := range l.workers {
		l.drivers[index].closeConnections()
		l.drivers[index] = &callDriver{worker: w, caller: borrowedCaller{source.drivers[0].(*callDriver).caller}}
	}
}

func dialClientCaller(ctx context.Context, options *Options, table *routing.Table) (*clientCaller, error) {
	s := &clientCaller{}
	for range max(options.ClientCount, 1) {
		clients, err := dialClients(ctx, options, table)
		if err != nil {
			s.closeCaller()
			return nil, err
		}
		for op, added := range clients {
			s.clients[op] = append(s.clients[op], added)
		}
	}
	return s, nil
}

// dialClients returns a client for each operation. It also opens the read connections, so that no read gap includes a dial.
func dialClients(ctx context.Context, options *Options, table *routing.Table) ([]*client.Client, error) {
	dialClient := func(timeout time.Duration) (*client.Client, error) {
		return client.Dial(ctx, client.Options{
			AllowAnyIncarnation: true,
			Addresses:           options.Addresses, RetryTimeout: timeout, MaxPendingCount: maxClientPendingCount, MaxPendingSize: maxClientPendingSize,
			GetCredentials: options.GetCredentials,
		})
	}
	reader, err := dialClient(options.ReadTimeout)
	if err != nil {
		return nil, err
	}
	for index, shard := range table.Shards {
		if options.Shard != AllShards && options.Shard != index {
			continue
		}
		if _, err := reader.CountExisting(ctx, shard.ProbeKey); err != nil {
			reader.Close()
			return nil, fmt.Errorf("connect to shard %d: %w", index, err)
		}
	}
	writer := reader
	if options.WriteTimeout != options.ReadTimeout {
		if writer, err = dialClient(options.WriteTimeout); err != nil {
			reader.Close()
			return nil, err
		}
	}
	return []*client.Client{reader, writer}, nil
}

func (s *clientCaller) startCall(_ context.Context, c *call) {
	var err error
	switch target, load := s.clients[c.op][rand.IntN(len(s.clients[c.op]))], c.driver.worker.load; {
	case c.op == opRead:
		err = target.Submit(c, getCommand, c.name[:])
	case load.options.hasHolds():
		err = target.Submit(c, c.encoder.buildArguments(c.driver.worker, &c.request)...)
	case load.options.ValueSize > 0:
		err = target.Submit(c, setCommand, c.name[:], c.argument)
	case load.hasRequestIDs:
		err = target.Submit(c, debitCommand, c.name[:], amountArgument, c.argument)
	default:
		err = target.Submit(c, decrbyCommand, c.name[:], amountArgument)
	}
	if err != nil {
		c.HandleReply(resp.Reply{}, err)
	}
}

// HandleReply implements client.Handler.
func (c *call) HandleReply(reply resp.Reply, err error) {
	c.finishCall(convertClientError(err), func(w *worker, now time.Duration) bool { return w.completeReply(&c.request, &reply, now) })
}

func (s *clientCaller) closeCaller() {
	for _, current := range slices.Concat(s.clients[:]...) {
		current.Close()
	}
}
