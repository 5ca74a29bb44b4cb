package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// UsersLeaseExpiryDelay is the time after a change of users by which each UsersLease without it has expired, and its gateway has noticed.
const UsersLeaseExpiryDelay = UsersConfirmationTimeout + 2*security.ReloadInterval

// ConfirmUsersRevision returns the highest revision of users in the documents of the responding machines. isConfirmed is true if
// those with intact data hold a shard's majority, as they do while that shard can serve. It needs no configuration group.
func (c *Client) ConfirmUsersRevision(ctx context.Context) (revision uint64, isConfirmed bool) {
	if c.document == nil {
		return 0, false
	}
	defer c.pooled.CloseIdleConnections() // An admin port admits few connections.
	var mutex sync.Mutex
	var intactNodes []topology.Node
	newest := c.document
	_ = ForEachNode(c.selectMachineNodes(), func(node topology.Node) error { // A silent node does not count.
		status, err := c.GetStatus(ctx, node)
		if replica := &status.Replica; err != nil || replica.GetHistory().Origin != c.document.Incarnation || status.Configuration.Revision == (configuration.Revision{}) {
			return err
		}
		report, err := c.FetchNewerDocument(ctx, node, c.document.Revision)
		mutex.Lock()
		defer mutex.Unlock()
		if newest.Revision.IsBefore(report.Document.GetRevision()) {
			newest = report.Document
		}
		if err == nil && !status.Replica.IsEmpty && !status.Replica.IsRecovering {
			intactNodes = append(intactNodes, node)
		}
		return err
	})
	return newest.GetUsersRevision(), slices.ContainsFunc(newest.Shards, func(shard configuration.Shard) bool { return holdsMajority(intactNodes, shard.Layout) })
}

// UsersLease limits how long a machine's gateway admits users once the machine has, or may have, lost its nodes.
// A user command does not fail for such a machine, because it cannot tell a partition from a host that is switched off.
type UsersLease struct {
	// LoadClient returns a client with the machine's stored document, if there is one.
	LoadClient  func() (*Client, error)
	MachineName string
	Store       *security.Store
	// Duration is at most UsersConfirmationTimeout, on which user commands rely.
	Duration time.Duration
}

// AcquireFirstTerm leaves the users unconfirmed unless one renewal succeeds, because the machine may have been replaced while it was down.
// It returns the argument of RenewUntilDone. A call of Store.ReloadFiles must follow.
func (l UsersLease) AcquireFirstTerm(ctx context.Context) (renewalTime time.Time) {
	l.Store.ConfirmUsersUntil(time.Time{})
	if startTime := time.Now(); l.renewTerm(ctx, time.Time{}) {
		return startTime
	}
	return time.Time{}
}

// RenewUntilDone returns when ctx is done. renewalTime is the start of the current term, or zero before the first.
func (l UsersLease) RenewUntilDone(ctx context.Context, renewalTime time.Time) {
	const renewalsPerTerm, retriesPerTerm = 6, 60
	for isRenewed := !renewalTime.IsZero(); ; {
		interval := l.Duration / retriesPerTerm
		if isRenewed {
			interval = l.Duration / renewalsPerTerm
		}
		if !clock.SleepUntilDone(ctx, interval) {
			return
		}
		startTime := time.Now()
		if isRenewed = l.renewTerm(ctx, renewalTime); isRenewed {
			renewalTime = startTime
		}
	}
}

// renewTerm reports whether a new term has begun. renewalTime is that of RenewUntilDone.
func (l UsersLease) renewTerm(ctx context.Context, renewalTime time.Time) bool {
	startTime, isFirstTerm := time.Now(), renewalTime.IsZero()
	switch client, err := l.LoadClient(); {
	case err != nil: // The supervisor reports a damaged file.
	case client.document == nil && !isFirstTerm: // Users change only through the files.
		return true
	case l.Store.GetState().Users.GetRevision() < client.document.GetUsersRevision(): // The store is about to load them.
	case client.document == nil && client.IsUnadopted(ctx), client.document != nil && l.mayBeMember(ctx, client, isFirstTerm):
		l.Store.ConfirmUsers()
		return true
	case l.hasConfirmedUsers(ctx, client):
		l.Store.ConfirmUsersUntil(startTime.Add(l.Duration))
		return true
	case !isFirstTerm:
		l.Store.ConfirmUsersUntil(renewalTime.Add(l.Duration))
	}
	return false
}

// mayBeMember is false if the machine has no nodes, or if each is stopped or has no leader, so that they may have been replaced.
// A fault of the admin ports or of the certificate files alone does not end the lease of a machine with nodes, nor does it begin one.
func (l UsersLease) mayBeMember(ctx context.Context, client *Client, isFirstTerm bool) bool {
	defer client.pooled.CloseIdleConnections()
	if isFirstTerm { // Silent nodes delay the start of the gateway only once.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, queryTimeout)
		defer cancel()
	}
	return slices.ContainsFunc(client.cluster.GetMachineNodes(l.MachineName), func(node topology.Node) bool {
		status, err := client.GetStatus(ctx, node)
		if err != nil {
			return !isFirstTerm && !errors.Is(err, syscall.ECONNREFUSED)
		}
		return status.Replica.Leader != 0
	})
}

func (l UsersLease) hasConfirmedUsers(ctx context.Context, client *Client) bool {
	revision, isConfirmed := client.ConfirmUsersRevision(ctx)
	return isConfirmed && l.Store.GetState().Users.GetRevision() >= revision
}
