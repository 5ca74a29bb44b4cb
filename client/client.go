// Package client is the Go client of leasekv.
//
// A [Client] is safe for concurrent use. It routes each request to the leader of the key's shard,
// pipelines concurrent requests, and keeps reads and writes on separate connections. Where the gateway of the leader's machine
// answers reads from the leader's memory, all shards of that machine share one connection to it for those. While the leader
// is overdue, another replica answers the reads, which stay linearizable, and writes wait for a leader.
// It resends only reads, writes that were refused, and DEBIT and CREDIT, which the cluster
// deduplicates by request ID.
//
// A client stays with the cluster that Dial found. It verifies the cluster and the shard of each new
// connection before it sends a request. It follows a restore only at the addresses of the cluster's members.
//
// An error matches [ErrNotExecuted] if the request had no effect, or [ErrUnknownOutcome] if
// a write may have taken effect.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/detour"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const (
	defaultMaxPendingCount = 1 << 17
	defaultMaxPendingSize  = 64 << 20
)

// Options configures a Client. Addresses is required, and so is Incarnation or AllowAnyIncarnation.
type Options struct {
	// Addresses holds host:port of one or more nodes. The others are discovered.
	Addresses []string
	// Incarnation is the incarnation of the cluster file. Dial ignores all other nodes, including restored copies, because
	// addresses are reused. A restore replaces the value: a running client follows it, but Dial needs the new one.
	Incarnation string
	// AllowAnyIncarnation lets Dial without Incarnation take the cluster that answers. It is for tests and development:
	// while the intended cluster is down, that can be another one at a reused address.
	AllowAnyIncarnation bool
	// ClusterID, if set, is the cluster_id of the cluster file. Dial then ignores the nodes of other clusters.
	ClusterID string
	// RetryTimeout is the time after which a request is no longer sent or resent. It should be
	// twice the cluster's election_timeout. The default is 20 s. Dial fails unless it is less than the
	// cluster's request_id_retention, after which a resent DEBIT or CREDIT would be applied again.
	// Those two commands are resent for at most 50 s, so that
	// a call that begins within the retention ends while the cluster remembers its request ID.
	RetryTimeout time.Duration
	// MaxPendingCount and MaxPendingSize (bytes) bound the unanswered requests of one shard, reads
	// and writes separately. Further requests fail with ErrOverloaded. Defaults: 131,072 and 64 MiB.
	MaxPendingCount, MaxPendingSize int
	// IsBulk makes the writes without a request ID yield to the payments of other clients, as those of a loader should.
	// A write can then take seconds, or fail with ErrOverloaded.
	IsBulk bool
	// GetCredentials, if set, is called for each new connection, which then uses TLS and AUTH.
	// With Credentials.IsPolled it is also called every second. See NewFileCredentials.
	GetCredentials func() (Credentials, error)
	// DialConnection opens every connection, below TLS. The default is TCP.
	DialConnection func(ctx context.Context, address string) (net.Conn, error)
}

func (o *Options) applyDefaults() (err error) {
	if o.Incarnation, err = routing.ParseIncarnation(o.Incarnation); err != nil {
		return fmt.Errorf("%w: Options.Incarnation: %w", ErrInvalidArgument, err)
	}
	if len(o.Addresses) == 0 {
		return fmt.Errorf("%w: Options.Addresses is empty", ErrInvalidArgument)
	}
	if o.RetryTimeout < 0 || o.MaxPendingCount < 0 || o.MaxPendingSize < 0 {
		return fmt.Errorf("%w: RetryTimeout %v, MaxPendingCount %d and MaxPendingSize %d must not be negative",
			ErrInvalidArgument, o.RetryTimeout, o.MaxPendingCount, o.MaxPendingSize)
	}
	o.Addresses = slices.Clone(o.Addresses)
	o.RetryTimeout = cmp.Or(o.RetryTimeout, routing.DefaultRetryTimeout)
	o.MaxPendingCount = cmp.Or(o.MaxPendingCount, defaultMaxPendingCount)
	o.MaxPendingSize = cmp.Or(o.MaxPendingSize, defaultMaxPendingSize)
	if o.DialConnection == nil {
		o.DialConnection = respconn.DialTCP
	}
	o.DialConnection = o.wrapDialer(o.DialConnection)
	return nil
}

func (o *Options) wrapDialer(dial respconn.DialFunc) respconn.DialFunc {
	return respconn.NewSecureDialer(newResettingDialer(dial), o.GetCredentials)
}

// Client is a connection to a whole cluster. Create it with Dial and share it.
type Client struct {
	// debitRetryTimeout, if not 0, replaces options.RetryTimeout for DEBIT and CREDIT.
	debitRetryTimeout time.Duration

	options Options
	clock   *leaseClock
	tracker *discovery.Tracker
	layout  atomic.Pointer[layout]
	// dialDirect opens the direct connections that carry requests, below TLS.
	dialDirect respconn.DialFunc
	paths      detour.RouterPaths[*request]
	links      linkSet

	ctx        context.Context // ends on Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Dial fetches the slot map from the first of options.Addresses to answer. ctx limits only this call.
// With AllowAnyIncarnation it waits up to 1 s longer, and fails if the others lead to another cluster.
func Dial(ctx context.Context, options Options) (*Client, error) {
	return dialWithResolver(ctx, options, net.DefaultResolver)
}

func dialWithResolver(ctx context.Context, options Options, resolver *net.Resolver) (*Client, error) {
	return dialWithClock(ctx, options, resolver, newSystemClock())
}

func dialWithClock(ctx context.Context, options Options, resolver *net.Resolver, clock *leaseClock) (*Client, error) {
	dialShard := options.DialConnection
	if dialShard == nil {
		dialer := &hostDialer{resolver: resolver}
		options.DialConnection, dialShard = dialer.dialName, dialer.dialWithFallback
	}
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{options: options, clock: clock, dialDirect: newResettingDialer(dialShard)}
	discoveryOptions := discovery.Options{
		Addresses: options.Addresses, ClusterID: options.ClusterID, Incarnation: options.Incarnation,
		RetryTimeout: options.RetryTimeout, DialConnection: options.DialConnection,
	}
	if options.Incarnation == "" && !options.AllowAnyIncarnation {
		return nil, fmt.Errorf("%w: Options.Incarnation is required, because an address can lead to another cluster: %s",
			ErrInvalidArgument, discovery.SuggestIncarnation(ctx, discoveryOptions, `Incarnation: "%s"`))
	}
	tracker, table, err := discovery.DiscoverCluster(ctx, discoveryOptions)
	if errors.Is(err, ErrWrongNode) {
		return nil, fmt.Errorf("leasekv: check Options.Addresses, ClusterID and Incarnation: %w", err)
	}
	if err != nil {
		return nil, fmt.Errorf("leasekv: fetch the slot map from Options.Addresses: %w", err)
	}
	c.tracker = tracker
	if err := c.limitRetryTimeout(ctx); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.startDetours()
	c.layout.Store(c.newLayout(table, &layout{}))
	c.goroutines.Go(c.monitorShards)
	c.goroutines.Go(func() { credentials.WatchSource(c.ctx, options.GetCredentials, c.retireConnections) })
	c.goroutines.Go(func() {
		tracker.TrackCluster(c.ctx, table, layoutObserver{c})
		for _, shard := range c.layout.Load().listAllShards() { // No other goroutine replaces the layout.
			shard.close(ErrClosed)
		}
	})
	return c, nil
}

// Close fails all pending requests with ErrClosed, and returns once their handlers have run.
func (c *Client) Close() error {
	c.cancel()
	c.goroutines.Wait()
	return nil
}

// CountShards returns the number of shards that own slots.
func (c *Client) CountShards() int { return len(c.layout.Load().shards) }

// FindShard returns the number of the shard that holds key.
func (c *Client) FindShard(key string) int { return c.selectShard([]byte(key)).number }

func (c *Client) retireConnections() {
	for _, shard := range c.layout.Load().listAllShards() {
		shard.runLocked(shard.router.RetireConnections)
	}
}

func (c *Client) monitorShards() {
	ticker := time.NewTicker(routing.MonitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
			for _, shard := range c.layout.Load().listAllShards() {
				shard.runLocked(shard.checkTimeouts)
			}
			c.links.checkPaths(c.paths.Table)
		}
	}
}
