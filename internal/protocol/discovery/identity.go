package discovery

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// ConnectVerified opens connection, and verifies that the node belongs to the tracker's
// cluster and to shardIndex. An address proves neither, since hosts and ports are reused.
func (t *Tracker) ConnectVerified(ctx context.Context, connection *respconn.Conn, shardIndex int) (routing.Identity, error) {
	identity, err := fetchIdentity(ctx, connection)
	if err == nil {
		err = t.verifier.VerifyIdentity(identity, shardIndex)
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

// followRestore asks every member of table for its identity, and reports whether the tracker has moved to a restored
// cluster that has replaced them.
func (t *Tracker) followRestore(ctx context.Context, table *routing.Table, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	identities := make([][]routing.Identity, len(table.Shards))
	var queries sync.WaitGroup
	for shardIndex, shard := range table.Shards {
		identities[shardIndex] = make([]routing.Identity, len(shard.Addresses))
		for index, address := range shard.Addresses {
			queries.Go(func() {
				connection := respconn.Conn{Address: address, Dial: t.options.DialConnection}
				defer connection.Close()
				identities[shardIndex][index], _ = fetchIdentity(ctx, &connection) // zero after an error
			})
		}
	}
	queries.Wait()
	return t.verifier.FollowRestore(identities)
}

// IsRefusedByMajority reports whether most members of table refuse AUTH. Fewer may only have missed a change of the users.
func (t *Tracker) IsRefusedByMajority(ctx context.Context, table *routing.Table) bool {
	ctx, cancel := context.WithTimeout(ctx, minNodeQueryTimeout)
	defer cancel()
	var addresses []string
	for _, shard := range table.Shards {
		addresses = append(addresses, shard.Addresses...)
	}
	results, cancelQueries := startQueries(ctx, t, addresses, fetchIdentity)
	defer cancelQueries()
	refusalCount := 0
	for range addresses {
		if errors.Is((<-results).err, respconn.ErrAuthentication) {
			refusalCount++
		}
	}
	return refusalCount > len(addresses)/2
}
