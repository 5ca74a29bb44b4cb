package server

import (
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// TunnelBackend is a Backend that may relay the connections of other gateways.
type TunnelBackend interface {
	// CheckTunnels returns an error if it relays none.
	CheckTunnels() error
	// ServeTunnels takes the ownership of fd. It sends earlierReplies and the reply to CLIENT TUNNEL, and must not block.
	ServeTunnels(fd int, earlierReplies []byte)
}

func runClientTunnel(c *connection, _ [][]byte) error {
	backend, isSupported := c.server.backend.(TunnelBackend)
	switch {
	case !isSupported:
		return errors.New("CLIENT TUNNEL needs a connection to a gateway")
	case c.login != gatewayLogin && (!c.hasRole(security.RoleReadWrite) || c.rules != nil):
		return codedError("NOPERM CLIENT TUNNEL needs a machine's certificate, or the role read-write or gateway without rules")
	case c.server.handOver != nil:
		return codedError("TRYAGAIN this gateway is being replaced")
	case !c.session.IsEmpty() || c.mode != modeNormal || c.transaction != nil || len(c.followingInput) > 0:
		return errors.New("CLIENT TUNNEL must be the only unanswered request of a connection without a transaction")
	}
	if err := backend.CheckTunnels(); err != nil {
		return err
	}
	c.socket.PauseInput()
	c.socket.GetLoop().Post(func() { // A socket cannot be detached inside HandleInput.
		if !c.socket.CanDetach() {
			return
		}
		earlierReplies := slices.Clone(c.socket.GetUnsentOutput())
		fd, _, err := c.socket.DetachSocket()
		if c.dropRequests(); err != nil {
			c.socket.Close()
			return
		}
		backend.ServeTunnels(fd, earlierReplies)
	})
	return nil
}
