package server

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// SetIncarnation sets the incarnation to which a gateway forwards, and closes the connections that have pinned another.
func (s *Server) SetIncarnation(incarnation string) {
	if s.incarnation == incarnation {
		return
	}
	s.incarnation = incarnation
	for c := range s.connections {
		if s.contradictsIncarnation(c.pinnedIncarnation) {
			c.closeAfterReplies()
		}
	}
}

func (s *Server) contradictsIncarnation(pinned string) bool {
	return pinned != "" && s.incarnation != "" && pinned != s.incarnation
}

// getIncarnation returns "" until the node has joined a cluster, or the gateway has found one.
func (c *connection) getIncarnation() string {
	if c.node == nil {
		return c.server.incarnation
	}
	if status := c.node.server.replica.GetStatus(); status.Term > 0 {
		return status.GetHistory().Origin.String()
	}
	return ""
}

// isIncarnationCheck reports whether any error of a request must end its connection, so that no pipelined request reaches another cluster.
func isIncarnationCheck(arguments [][]byte) bool {
	return len(arguments) > 1 && isKeyword(arguments[0], "client") && isKeyword(arguments[1], "incarnation")
}

func runClientIncarnation(c *connection, arguments [][]byte) error {
	actual := c.getIncarnation()
	if err := checkIncarnation(arguments[2:], actual); err != nil {
		return err
	}
	c.pinnedIncarnation = actual
	c.addReply(resp.AppendBulk(nil, actual))
	return nil
}

// checkIncarnation takes the optional argument of CLIENT INCARNATION.
func checkIncarnation(arguments [][]byte, actual string) error {
	switch {
	case len(arguments) > 1:
		return newArityError("client|incarnation")
	case actual == "":
		return codedError("TRYAGAIN this server has not reached a cluster yet")
	case len(arguments) == 0:
		return nil
	}
	expected, err := routing.ParseIncarnation(string(arguments[0]))
	if err == nil && expected != actual {
		return codedError(fmt.Sprintf("WRONGCLUSTER this server has the incarnation %q, expected %q", actual, expected))
	}
	return err
}
