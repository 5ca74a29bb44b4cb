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

// RenewUntilDone returns when ctx is done. The first term begins with the call.
func (l UsersLease) RenewUntilDone(ctx context.Context) {
	const renewalsPerTerm, retriesPerTerm = 6, 60
	renewalTime, interval := time.Now(), l.Duration/renewalsPerTerm
	for clock.SleepUntilDone(ctx, interval) {
		startTime := time.Now()
		switch client, err := l.LoadClient(); {
		case err != nil: // The supervisor reports a damaged file.
		case client.document == nil: // Users change only through the files.
			renewalTime = startTime
		case l.Store.GetState().Users.GetRevision() < client.document.GetUsersRevision(): // The store is about to load them.
		case l.mayBeMember(ctx, client):
			renewalTime, interval = startTime, l.Duration/renewalsPerTerm
			l.Store.ConfirmUsers()
		case l.hasConfirmedUsers(ctx, client):
			renewalTime, interval = startTime, l.Duration/renewalsPerTerm
			l.Store.ConfirmUsersUntil(renewalTime.Add(l.Duration))
		default:
			interval = l.Duration / retriesPerTerm
			l.Store.ConfirmUsersUntil(renewalTime.Add(l.Duration))
		}
	}
}

// mayBeMember is false if the machine has no nodes, or if each is stopped or has no leader, so that they may have been replaced.
// A fault of the admin ports or of the certificate files alone does not end the lease of a machine with nodes.
func (l UsersLease) mayBeMember(ctx context.Context, client *Client) bool {
	defer client.pooled.CloseIdleConnections()
	return slices.ContainsFunc(client.cluster.GetMachineNodes(l.MachineName), func(node topology.Node) bool {
		status, err := client.GetStatus(ctx, node)
		return !errors.Is(err, syscall.ECONNREFUSED) && (err != nil || status.Replica.Leader != 0)
	})
}

func (l UsersLease) hasConfirmedUsers(ctx context.Context, client *Client) bool {
	revision, isConfirmed := client.ConfirmUsersRevision(ctx)
	return isConfirmed && l.Store.GetState().Users.GetRevision() >= revision
}
