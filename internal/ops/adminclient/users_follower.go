package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// UsersConfirmationTimeout is how long a gateway's users stay in use after the last confirmation.
	UsersConfirmationTimeout = 30 * time.Second
	usersPollInterval        = time.Second
)

// UsersFollower gives the store of a gateway without a supervisor the users that the nodes enforce.
type UsersFollower struct {
	// DiscoverClient is NewClientFromSeeds, or returns a client without a document if the cluster has no configuration group.
	DiscoverClient func(context.Context) (*Client, error)
	Store          *security.Store
	Logger         *slog.Logger

	// client has the document of the last confirmation, which came from source. It is nil before the first.
	client *Client
	source topology.Node
	// usersRevision is that of the users in Store.
	usersRevision uint64
	hasFailed     bool
}

// StartPolling polls once, and then in the background until ctx is done. Call it before Store.WatchFiles.
func (f *UsersFollower) StartPolling(ctx context.Context) {
	f.pollUsers(ctx)
	f.Store.ReloadFiles(f.Logger)
	go func() {
		for clock.SleepUntilDone(ctx, usersPollInterval) {
			f.pollUsers(ctx)
		}
	}()
}

func (f *UsersFollower) pollUsers(ctx context.Context) {
	startTime := time.Now()
	err := f.confirmUsers(ctx)
	if err == nil {
		f.Store.ConfirmUsersUntil(startTime.Add(UsersConfirmationTimeout))
	} else if !f.hasFailed && ctx.Err() == nil {
		f.Logger.Warn("cannot confirm the users", "cause", err)
	}
	f.hasFailed = err != nil
}

// confirmUsers asks the last source over a kept connection, then all known machines, and then those of DiscoverClient,
// which may have replaced them or have been restored.
func (f *UsersFollower) confirmUsers(ctx context.Context) error {
	var knownErr error
	if f.client != nil {
		if !f.hasFailed && f.fetchUsers(ctx, f.client, []topology.Node{f.source}) == nil {
			return nil
		}
		defer f.client.pooled.CloseIdleConnections() // An admin port admits few connections.
		if knownErr = f.fetchUsers(ctx, f.client, f.client.selectMachineNodes()); knownErr == nil {
			return nil
		}
	}
	client, err := f.DiscoverClient(ctx)
	if client != nil {
		defer client.pooled.CloseIdleConnections()
	}
	_, isUnadopted := errors.AsType[unadoptedError](err)
	switch {
	case err == nil && client.document != nil:
		return f.fetchUsers(ctx, client, client.selectMachineNodes())
	case f.client == nil && (isUnadopted || err == nil && client.isUnsupervised(ctx)):
		return f.Store.FollowUsersFile()
	}
	return errors.Join(knownErr, cmp.Or(err, ErrNoGroup))
}

// fetchUsers takes the users of the first of nodes that proves them to be current.
func (f *UsersFollower) fetchUsers(ctx context.Context, client *Client, nodes []topology.Node) error {
	source, report, err := client.findConfirmedDocument(ctx, nodes, fmt.Sprint("&users=", f.usersRevision))
	if err == nil && report.Revision.IsBefore(client.document.Revision) { // It lags, or the cluster was adopted again.
		report, err = client.FetchNewerDocument(ctx, source, configuration.Revision{})
	}
	if err == nil && report.Document != nil {
		client, err = client.WithDocument(report.Document)
	}
	if err != nil {
		return err
	}
	if f.client == nil || f.client.document != client.document {
		// The majority of another shard may have confirmed later users.
		revision := client.document.ParseUsers().GetRevision()
		if f.client == nil || f.client.document.Incarnation != client.document.Incarnation || revision >= f.usersRevision {
			f.Store.SetUsers(client.document.Users)
			f.usersRevision = revision
		}
	}
	f.client, f.source = client, source
	return nil
}

// isUnsupervised reports whether a responding node has no supervisor, so that the cluster cannot have been adopted.
func (c *Client) isUnsupervised(ctx context.Context) bool {
	var isFound atomic.Bool
	_ = ForEachNode(c.selectMachineNodes(), func(node topology.Node) error { // A silent node does not count.
		report, err := c.FetchNewerDocument(ctx, node, configuration.Revision{})
		isFound.CompareAndSwap(false, err == nil && !report.HasCache && report.Document == nil)
		return err
	})
	return isFound.Load()
}
