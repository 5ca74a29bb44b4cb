package client

import (
	"context"
	"net"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// connectVerified opens connection unless it is open, and verifies that the node belongs to the client's
// cluster and to shardIndex. An address proves neither, since hosts and ports are reused.
func (c *Client) connectVerified(ctx context.Context, connection *respconn.Conn, shardIndex int) error {
	if connection.IsOpen() {
		return nil
	}
	reply, err := connection.Execute(ctx, routing.ListIdentityArguments()...)
	if err != nil {
		return err
	}
	identity, err := routing.ParseIdentity(reply)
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
	return err
}
