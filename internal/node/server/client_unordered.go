package server

import (
	"errors"
	"fmt"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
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

func answerClientClass(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if c.node == nil {
		return nil, errors.New("CLIENT CLASS needs a connection to a node")
	}
	switch strings.ToUpper(string(arguments[2])) {
	case "BULK":
		c.node.DeclareClass(writepolicy.Bulk)
	case "PAYMENTS":
		c.node.DeclareClass(writepolicy.Payment)
	default:
		return nil, fmt.Errorf("class %s of CLIENT CLASS must be BULK or PAYMENTS", quoteArgument(arguments[2]))
	}
	return resp.AppendSimpleString(output, "OK"), nil
}

// hasDeferredReads is false for a nil session.
func (n *nodeSession) hasDeferredReads() bool { return n != nil && n.HasDeferredReads() }
