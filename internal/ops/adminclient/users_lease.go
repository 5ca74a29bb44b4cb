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
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// UsersLeaseExpiryDelay is the time after a change of users by which each UsersLease without it has expired, and its gateway has noticed.
const UsersLeaseExpiryDelay = UsersConfirmationTimeout + 2*security.ReloadInterval

// findConfirmedDocument returns the first of nodes whose peer connections prove its users to be current, and its response.
// That has a document if the node's is newer than the client's. options is added to the query.
func (c *Client) findConfirmedDocument(ctx context.Context, nodes []topology.Node, options string) (source topology.Node, confirmed ConfigurationReport, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	err = ForEachNode(nodes, func(node topology.Node) error {
		report, err := c.fetchConfiguration(ctx, node, c.document.Revision, options)
		switch {
		case err != nil:
			return err
		case report.IsUnconfirmed || report.Revision == (configuration.Revision{}):
			return errors.New("no majority of its shard confirms its users")
		case report.Incarnation == nil || *report.Incarnation != c.document.Incarnation:
			return errors.New("it is empty, or has another incarnation")
		}
		first.Do(func() { source, confirmed = node, report })
		cancel()
		return nil
	})
	if source.ID != raft.None {
		err = nil
	}
	return source, confirmed, err
}

// AreUsersCurrent reports whether the majority of a shard has no later users than the client's document, which it requires.
// It asks one random node of each machine, and needs no configuration group.
func (c *Client) AreUsersCurrent(ctx context.Context) bool {
	_, report, err := c.findConfirmedDocument(ctx, c.selectMachineNodes(), "")
	return err == nil && (report.Document == nil || report.Document.Users == c.document.Users)
}

// UsersLease confirms the users of a machine's gateway, and limits how long it admits them once the machine has, or may have, lost its nodes.
// A user command does not fail for such a machine, because it cannot tell a partition from a host that is switched off.
type UsersLease struct {
	// LoadClient returns a client with the machine's stored document, if there is one.
	LoadClient  func() (*Client, error)
	MachineName string
	Store       *security.Store
	// Duration is at most UsersConfirmationTimeout, on which user commands rely.
	Duration time.Duration
}

// RenewUntilDone returns when ctx is done.
func (l UsersLease) RenewUntilDone(ctx context.Context) {
	const renewalsPerTerm, retriesPerTerm, minRetryDelay = 6, 120, 20 * time.Millisecond
	var renewalTime time.Time
	renewTerm := func() bool {
		startTime := time.Now()
		isRenewed := l.renewTerm(ctx, renewalTime)
		if isRenewed {
			renewalTime = startTime
		}
		return isRenewed
	}
	for clock.PollUntil(ctx, minRetryDelay, l.Duration/retriesPerTerm, renewTerm) && clock.SleepUntilDone(ctx, l.Duration/renewalsPerTerm) {
	}
}

// renewTerm reports whether a new term has begun. renewalTime is the start of the current one, or zero before the first.
func (l UsersLease) renewTerm(ctx context.Context, renewalTime time.Time) bool {
	startTime, isFirstTerm := time.Now(), renewalTime.IsZero()
	client, err := l.LoadClient()
	if err != nil || client.document == nil { // The supervisor reports a damaged file.
		return false
	}
	defer client.pooled.CloseIdleConnections() // An admin port admits few connections.
	switch {
	case l.Store.GetState().Status.Users != client.document.ParseUsers().ComputeDigest(): // The store is about to load them.
	case !isFirstTerm && l.mayBeMember(ctx, client):
		l.Store.ConfirmUsers()
		return true
	case client.AreUsersCurrent(ctx):
		l.Store.ConfirmUsersUntil(startTime.Add(l.Duration))
		return true
	case !isFirstTerm:
		l.Store.ConfirmUsersUntil(renewalTime.Add(l.Duration))
	}
	return false
}

// mayBeMember is false if the machine has no nodes, or if each is stopped or has no leader, so that they may have been replaced.
// A fault of the admin ports or of the certificate files alone does not end the lease of a machine with nodes.
func (l UsersLease) mayBeMember(ctx context.Context, client *Client) bool {
	return slices.ContainsFunc(client.cluster.GetMachineNodes(l.MachineName), func(node topology.Node) bool {
		status, err := client.GetStatus(ctx, node)
		if err != nil {
			return !errors.Is(err, syscall.ECONNREFUSED)
		}
		return status.Replica.Leader != raft.None
	})
}
