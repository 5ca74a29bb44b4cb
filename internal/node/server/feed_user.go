package server

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// UserCommand, with the name of a gateway's client, precedes that client's writes on a connection to a node. It has no reply.
const UserCommand = "ASUSER"

// GetUser implements Client.
func (c *connection) GetUser() string { return c.login.user }

// runAsUser believes only a machine's gateway. For any other sender, the feed states both users, so that none can pose as another.
func runAsUser(c *connection, arguments [][]byte) error {
	if !c.node.GetLibrary().ResendsUncertainWrites {
		return errors.New("only a gateway sends " + UserCommand)
	}
	user := string(arguments[1])
	if err := security.CheckUserName(user); err != nil {
		c.isEnding = true // The sender expects no reply.
		return err
	}
	c.announcedUser = c.qualifyUser(user)
	c.node.SetUser(c.announcedUser)
	return nil
}
