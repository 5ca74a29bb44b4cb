package server

import (
	"bytes"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// In Redis, an error of EXEC means that nothing has executed, so phpredis reports it as a failed watch, which programs repeat.
// It reports a close correctly. Other libraries resend a transaction after a close, or report that as a failed watch, but they
// send MULTI with its commands, or in lower case (journal/bugs/uncertain-exec-looks-aborted.md).

// uncertainWritePrefix begins the error of a write that may have executed. Other errors with that code stand for a refusal.
const uncertainWritePrefix = "-UNCERTAIN the write may"

// isSentAlone reports whether the client waits for the reply to the request that is being dispatched, which has that name in RESP2.
func (c *connection) isSentAlone(arguments [][]byte, name string) bool {
	return c.version == resp.Version2 && len(c.followingInput) == 0 && string(arguments[0]) == name
}

// closeIfUncertain returns a filter for EXEC that ends the connection in place of that error. No later request may start before it.
func (c *connection) closeIfUncertain(filter session.ReplyFilter) session.ReplyFilter {
	c.awaitsLocalCommands = true
	return func(output, reply []byte) []byte {
		if c.awaitsLocalCommands = false; !bytes.HasPrefix(reply, []byte(uncertainWritePrefix)) {
			return filter(output, reply)
		}
		c.isEnding = true
		return output
	}
}
