package server

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

var (
	errSeparateMulti = errors.New("MULTI is not supported as a separate request of this library, which can send the next commands to another node: " +
		"send the whole transaction as one pipeline, or use a gateway. Commands are refused until EXEC or DISCARD")
	// errNeedsMoreInput is no reply. The request stays in the input, and is dispatched again when more has arrived.
	errNeedsMoreInput = errors.New("the reply depends on a request that has arrived in part")
)

// checkTransactionRouting refuses a MULTI whose commands the client's library could send to another node, which would
// execute them one by one. That is ruled out once its EXEC has arrived here. Other input proves nothing, because
// the callers of these libraries share connections.
func (c *connection) checkTransactionRouting() error {
	if c.node == nil || !c.node.MayBypassTransaction() {
		return nil
	}
	var parser resp.RequestParser
	var scratch [][]byte
	offset := c.lookaheadSize
	for c.lookaheadSize = 0; offset < len(c.followingInput); {
		arguments, size, err := parser.ParseRequest(c.followingInput[offset:], scratch)
		switch {
		case size == 0 && err == nil && len(c.followingInput) <= maxTransactionSize:
			c.lookaheadSize = offset
			return errNeedsMoreInput
		case size == 0 && err == nil || errors.Is(err, resp.ErrLimit):
			return errTransactionSize
		case len(arguments) == 0 || isKeyword(arguments[0], "multi"):
			return errSeparateMulti
		case isKeyword(arguments[0], "exec"):
			return nil
		}
		offset, scratch = offset+size, arguments
	}
	return errSeparateMulti
}
