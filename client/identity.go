package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// connectVerified opens connection, and verifies that the node belongs to the client's
// cluster and to shardIndex. An address proves neither, since hosts and ports are reused.
func (c *Client) connectVerified(ctx context.Context, connection *respconn.Conn, shardIndex int) (routing.Identity, error) {
	identity, err := fetchIdentity(ctx, connection)
	if err == nil {
		err = c.verifier.VerifyIdentity(identity, shardIndex)
	}
	if err == nil && !connection.IsOpen() {
		// The next Execute would dial again, without verification.
		err = net.ErrClosed
	}
	if err != nil {
		connection.Close()
	}
	return identity, err
}

func fetchIdentity(ctx context.Context, connection *respconn.Conn) (routing.Identity, error) {
	reply, err := connection.Execute(ctx, routing.ListIdentityArguments()...)
	if err != nil {
		return routing.Identity{}, err
	}
	return routing.ParseIdentity(reply)
}

// followRestore asks every member of current for its identity, and moves the client to a restored cluster that has replaced them.
func (c *Client) followRestore(current *layout, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	identities := make([][]routing.Identity, len(current.shards))
	var queries sync.WaitGroup
	for shardIndex, shard := range current.table.Shards {
		identities[shardIndex] = make([]routing.Identity, len(shard.Addresses))
		for index, address := range shard.Addresses {
			queries.Go(func() {
				connection := respconn.Conn{Address: address, Dial: c.options.DialConnection}
				defer connection.Close()
				identities[shardIndex][index], _ = fetchIdentity(ctx, &connection) // zero after an error
			})
		}
	}
	if queries.Wait(); !c.verifier.FollowRestore(identities) {
		return
	}
	for _, shard := range current.shards {
		shard.runLocked(func() { shard.router.CloseConnections(errors.New("the cluster was restored from a backup")) })
	}
}
