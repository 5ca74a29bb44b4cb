package server

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

var (
	errSeparateMulti = errors.New("MULTI is not supported as a separate request of this library, which can send the next commands to another node: " +
		"send the whole transaction as one pipeline, or use a gateway. Commands are refused until EXEC or DISCARD")
	// errNeedsMoreInput is no reply. The request stays in the input, and is dispatched again when more has arrived.
	errNeedsMoreInput = errors.New("the reply depends on requests that have not arrived")
)

// lookaheadTimeout is the longest gap between two commands of a pipelined transaction. It exceeds a TCP retransmission.
// node-redis leaves a gap wherever its socket buffer is full.
const lookaheadTimeout = 250 * time.Millisecond

// lookahead is the search for the EXEC behind an unanswered MULTI.
type lookahead struct {
	// examinedSize is the size of the complete requests behind MULTI.
	examinedSize int
	// deadline, unless zero, is when MULTI is refused if the input still ends with those.
	deadline time.Time
}

func (l *lookahead) hasExpired() bool { return !l.deadline.IsZero() && time.Now().After(l.deadline) }

// checkTransactionRouting refuses a MULTI whose commands the client's library could send to another node, which would
// execute them one by one. That is ruled out once its EXEC has arrived here. Other input proves nothing, because
// the callers of these libraries share connections.
func (c *connection) checkTransactionRouting() error {
	if c.node == nil || !c.node.MayBypassTransaction() {
		return nil
	}
	var parser resp.RequestParser
	var scratch [][]byte
	previous, offset := c.lookahead, c.lookahead.examinedSize
	for c.lookahead = (lookahead{}); offset < len(c.followingInput); {
		arguments, size, err := parser.ParseRequest(c.followingInput[offset:], scratch)
		switch {
		case size == 0 && err == nil && len(c.followingInput) <= resp.MaxRequestSize:
			c.lookahead.examinedSize = offset
			return errNeedsMoreInput
		case size == 0 && err == nil || errors.Is(err, resp.ErrLimit) || offset > maxTransactionSize:
			return errTransactionSize
		case len(arguments) == 0 || isKeyword(arguments[0], "multi"):
			return errSeparateMulti
		case isKeyword(arguments[0], "exec"):
			return nil
		}
		offset, scratch = offset+size, arguments
	}
	if offset == previous.examinedSize && previous.hasExpired() {
		return errSeparateMulti
	}
	c.lookahead = lookahead{offset, time.Now().Add(lookaheadTimeout)}
	return errNeedsMoreInput
}

// pollLookahead dispatches MULTI again at the deadline.
func (c *connection) pollLookahead() {
	if c.lookahead.deadline.IsZero() || c.isEnding {
		return
	}
	if c.lookahead.hasExpired() {
		c.pauseInput() // Resuming delivers the kept input.
	} else {
		c.SchedulePoll()
	}
}
