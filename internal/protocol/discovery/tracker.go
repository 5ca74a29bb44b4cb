// Package discovery finds a cluster from some of its addresses, keeps its slot map current, and tells its nodes
// from those of other clusters. The Go client and the gateway share it. None of it is on the path of a request.
package discovery

import (
	"context"
	"errors"
	"math/rand/v2"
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
	// minNodeQueryTimeout limits the first attempt of a refresh. It doubles after each failure, up to RetryTimeout.
	minNodeQueryTimeout = 5 * time.Second
)

// Options has the fields of client.Options that concern discovery. Only ClusterID may be empty.
type Options struct {
	Addresses      []string
	ClusterID      string
	RetryTimeout   time.Duration
	DialConnection respconn.DialFunc
}

// Observer is the owner of the routers. Only the goroutine of TrackCluster calls it.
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
}

// newTracker returns a tracker that has seen no node.
func newTracker(options Options) *Tracker {
	return &Tracker{options: options, verifier: routing.NewIdentityVerifier(options.ClusterID), refreshRequests: make(chan struct{}, 1)}
}

// VerifyIdentity returns an error unless node belongs to the tracker's cluster, and to shard.
func (t *Tracker) VerifyIdentity(node routing.Identity, shard int) error {
	return t.verifier.VerifyIdentity(node, shard)
}

// RequestRefresh asks for a new slot map, without blocking.
func (t *Tracker) RequestRefresh() {
	select {
	case t.refreshRequests <- struct{}{}:
	default:
	}
}

// TrackCluster passes the successors of table to observer until ctx is done.
func (t *Tracker) TrackCluster(ctx context.Context, table *routing.Table, observer Observer) {
	timeout := minNodeQueryTimeout
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.refreshRequests:
		case <-time.After(idleRefreshInterval):
		}
		candidates := []string{observer.GetLeader(rand.IntN(len(table.Shards))), pickRandom(pickRandom(table.Shards).Addresses), pickRandom(t.options.Addresses)}
		queryContext, cancel := context.WithTimeout(ctx, timeout)
		newTable, err := QueryFirstNode(queryContext, t, candidates, fetchTable)
		cancel()
		if err == nil {
			table, timeout = newTable, minNodeQueryTimeout
			observer.AdoptTable(table)
		} else {
			if errors.Is(err, routing.ErrWrongOrigin) && t.followRestore(ctx, table, timeout) {
				observer.CloseConnections(errors.New("the cluster was restored from a backup"))
			}
			timeout = min(2*timeout, t.getMaxQueryTimeout())
			t.RequestRefresh()
		}
		clock.SleepUntilDone(ctx, RefreshInterval)
	}
}

func (t *Tracker) getMaxQueryTimeout() time.Duration {
	return max(t.options.RetryTimeout, minNodeQueryTimeout)
}

func pickRandom[T any](values []T) T { return values[rand.IntN(len(values))] }
