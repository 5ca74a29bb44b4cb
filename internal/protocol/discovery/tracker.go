// Package discovery finds a cluster from some of its addresses, keeps its slot map current, and tells its nodes
// from those of other clusters. The Go client and the gateway share it. None of it is on the path of a request.
package discovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// RefreshInterval is the least time between refreshes. One follows each loss or change of a leader,
	// and they repeat while a shard has been without a leader for that long.
	RefreshInterval = time.Second
	// idleRefreshInterval keeps an idle client's addresses current while machines are replaced.
	idleRefreshInterval = 10 * time.Second
	// nextCandidateDelay is how long a refresh waits for one node before it also asks the next.
	nextCandidateDelay = 500 * time.Millisecond
	// minNodeQueryTimeout limits the first attempt of a refresh. It doubles after each failure, up to RetryTimeout.
	minNodeQueryTimeout = 5 * time.Second
)

// Options has the fields of client.Options that concern discovery. Only ClusterID and Incarnation may be empty.
type Options struct {
	Addresses      []string
	ClusterID      string
	Incarnation    string
	RetryTimeout   time.Duration
	DialConnection respconn.DialFunc
}

// Observer is the owner of the routers. TrackCluster makes one call at a time, and none after it has returned.
type Observer interface {
	// GetLeader returns the last known leader of a shard of the newest table.
	GetLeader(shardIndex int) (address string)
	AdoptTable(table *routing.Table)
	// CloseConnections closes the connections of all routers.
	CloseConnections(cause error)
}

// Tracker follows one cluster. It is safe for concurrent use.
type Tracker struct {
	options         Options
	verifier        *routing.IdentityVerifier
	refreshRequests chan struct{}
	// feedConnections maps a shard number to a *feedConnection.
	feedConnections sync.Map
	// requestedAddresses has the elements of redirects, and the nodes that are being asked, as its keys.
	redirects          chan string
	requestedAddresses sync.Map
}

// newTracker returns a tracker that has seen no node.
func newTracker(options Options) *Tracker {
	return &Tracker{
		options: options, verifier: routing.NewIdentityVerifier(options.ClusterID).PinIncarnation(options.Incarnation),
		refreshRequests: make(chan struct{}, 1), redirects: make(chan string, maxRedirectCount),
	}
}

// VerifyIdentity returns an error unless node belongs to the tracker's cluster, and to shard.
func (t *Tracker) VerifyIdentity(node routing.Identity, shard int) error {
	return t.verifier.VerifyIdentity(node, shard)
}

// GetIncarnation returns the incarnation of the tracker's cluster, or "" if it has seen only empty nodes.
func (t *Tracker) GetIncarnation() string { return t.verifier.GetIncarnation() }

// HasClusterID reports whether the tracker's servers state a cluster ID of their own, as nodes do and gateways do not.
func (t *Tracker) HasClusterID() bool { return t.verifier.HasClusterID() }

// DescribeUpstream is routing.IdentityVerifier.DescribeUpstream.
func (t *Tracker) DescribeUpstream() string { return t.verifier.DescribeUpstream() }

// RequestRefresh asks for a new slot map, without blocking.
func (t *Tracker) RequestRefresh() {
	select {
	case t.refreshRequests <- struct{}{}:
	default:
	}
}

// TrackCluster passes the successors of table to observer until ctx is done.
func (t *Tracker) TrackCluster(ctx context.Context, table *routing.Table, observer Observer) {
	timeout, holder := minNodeQueryTimeout, &tableHolder{observer: observer, table: table}
	var follower sync.WaitGroup
	defer follower.Wait()
	follower.Go(func() { t.followRedirects(ctx, holder) })
	// The first interval is random, so that clients that start together do not refresh together.
	for interval := idleRefreshInterval - rand.N(idleRefreshInterval/2); ; interval = idleRefreshInterval {
		select {
		case <-ctx.Done():
			return
		case <-t.refreshRequests:
		case <-time.After(interval):
		}
		holder.mutex.Lock()
		table = holder.table
		candidates := []string{observer.GetLeader(rand.IntN(len(table.Shards))), pickRandom(pickRandom(table.Shards).Addresses), pickRandom(t.options.Addresses)}
		holder.mutex.Unlock()
		queryContext, cancel := context.WithTimeout(ctx, timeout)
		newTable, err := t.fetchTableInTurn(queryContext, candidates)
		cancel()
		if err == nil {
			timeout = minNodeQueryTimeout
			holder.adoptTable(newTable)
		} else {
			if errors.Is(err, routing.ErrWrongOrigin) && t.followRestore(ctx, table, timeout) {
				holder.mutex.Lock()
				observer.CloseConnections(errors.New("the cluster was restored from a backup"))
				holder.mutex.Unlock()
			}
			timeout = min(2*timeout, t.getMaxQueryTimeout())
			t.RequestRefresh()
		}
		clock.SleepUntilDone(ctx, RefreshInterval)
	}
}

// fetchTableInTurn returns the first slot map from addresses. Unlike QueryFirstNode, it usually opens one connection.
func (t *Tracker) fetchTableInTurn(ctx context.Context, addresses []string) (table *routing.Table, err error) {
	results := make(chan queryResult[*routing.Table], len(addresses))
	for startedCount, failureCount := 0, 0; failureCount < len(addresses); {
		var nextStart <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			go func() {
				table, err := QueryFirstNode(ctx, t, []string{address}, fetchTable)
				results <- queryResult[*routing.Table]{address, table, err}
			}()
			startedCount, nextStart = startedCount+1, time.After(nextCandidateDelay)
		}
		select {
		case <-nextStart:
		case result := <-results:
			if result.err == nil {
				return result.value, nil
			}
			err, failureCount = errors.Join(err, result.err), failureCount+1
		}
	}
	return nil, err
}

func (t *Tracker) getMaxQueryTimeout() time.Duration {
	return max(t.options.RetryTimeout, minNodeQueryTimeout)
}

func pickRandom[T any](values []T) T { return values[rand.IntN(len(values))] }
