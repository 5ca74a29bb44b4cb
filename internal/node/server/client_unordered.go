package server

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func answerClientUnordered(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	if c.node == nil {
		return nil, errors.New("CLIENT UNORDERED needs a connection to a node")
	}
	c.node.AcceptUnorderedReplies()
	return resp.AppendSimpleString(output, "OK"), nil
}

func answerClientBackpressure(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	if c.node == nil {
		return nil, errors.New("CLIENT BACKPRESSURE needs a connection to a node")
	}
	c.node.ReportThrottling()
	return resp.AppendSimpleString(output, "OK"), nil
}

// hasDeferredReads is false for a nil session.
func (n *nodeSession) hasDeferredReads() bool { return n != nil && n.HasDeferredReads() }
