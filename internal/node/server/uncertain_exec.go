package server

import (
	"bytes"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// In Redis, an error of EXEC means that nothing has executed, so phpredis reports it as a failed watch, which programs repeat.
// It reports a close correctly. Other libraries resend a transaction after a close, or report that as a failed watch, but they
// state a known name, send several requests of it together, or use lower case (journal/bugs/uncertain-exec-looks-aborted.md).
// Only a large transaction of redis-py can look like one of phpredis, so it gets unparsableExecReply, which both report correctly.

// uncertainWritePrefix begins the error of a write that may have executed. Other errors with that code stand for a refusal.
const uncertainWritePrefix = "-UNCERTAIN the write may"

const execRequest, queuedReply = "*1\r\n$4\r\nEXEC\r\n", "+QUEUED\r\n"

const (
	// maxUnsplitSize is the size of the commands up to which redis-py sends them together with MULTI.
	maxUnsplitSize = 6000
	// clusterLineSize is the number of bytes that RedisCluster of phpredis reads of a line, after its type.
	clusterLineSize = 1023
	// unparsableCloseDelay lets phpredis 5 block in its next read. If it sees the close first, it reconnects and waits for a reply.
	unparsableCloseDelay = time.Second
)

// unparsableExecReply is a malformed array header, which a close follows. A strict parser, such as that of redis-py, raises
// a protocol error, after which it resends nothing. A lenient one raises an error at the end of the input:
//   - In a pipeline, phpredis takes each byte behind the first 254 for an element, so the count exceeds their number.
//   - RedisCluster raises one only directly behind the type of an element, for which it takes the final line feed.
var unparsableExecReply = fmt.Sprintf("*%-*s\r\n", clusterLineSize-1, fmt.Sprint(clusterLineSize, "\r UNCERTAIN the transaction may or may not take effect"))

// isSentAlone reports whether the client waits for the reply to the request that is being dispatched, which has that name in RESP2.
// redis-py does not wait, although it sends a command of more than 6,000 bytes apart from MULTI and EXEC.
func (c *connection) isSentAlone(arguments [][]byte, name string) bool {
	isUnknownLibrary := c.libraryEvidence < evidenceVersion || c.libraryEvidence == evidenceOtherName
	return isUnknownLibrary && !c.splitsPipelines && c.version == resp.Version2 && len(c.followingInput) == 0 && string(arguments[0]) == name
}

// detectSplitPipeline precedes each request. A client that sends MULTI alone, and then several requests together, is not phpredis.
// That holds for its later transactions too, whose requests can all arrive alone by chance.
func (c *connection) detectSplitPipeline() {
	if c.mode == modeTransaction && c.wasMultiAlone && len(c.followingInput) > 0 {
		c.splitsPipelines = true
	}
}

// precedesWatchedExec reports whether the command that is being queued could be the last of a transaction in a pipeline of phpredis.
// That looks like a transaction of a redis-py that sends no name, so it needs a reply that both report correctly.
func (c *connection) precedesWatchedExec() bool {
	return c.version == resp.Version2 && len(c.transaction.watches.revisions) > 0 && c.libraryEvidence < evidenceKnownName &&
		bytes.HasPrefix(c.followingInput, []byte(execRequest))
}

// addWithheldReply precedes an error of EXEC that passes no filter.
func (c *connection) addWithheldReply() {
	if c.withholdsQueuedReply {
		c.withholdsQueuedReply = false
		c.addReply([]byte(queuedReply))
	}
}

// prefixWithheldReply returns a filter for EXEC that also answers the command before it. If the outcome is uncertain, both get that
// error, at the first of which phpredis raises an exception. It leaves the second unread, so the connection ends.
func (c *connection) prefixWithheldReply(filter session.ReplyFilter) session.ReplyFilter {
	c.awaitsLocalCommands = true
	return func(output, reply []byte) []byte {
		if c.awaitsLocalCommands = false; !bytes.HasPrefix(reply, []byte(uncertainWritePrefix)) {
			return filter(append(output, queuedReply...), reply)
		}
		c.isEnding = true
		return append(append(output, reply...), reply...)
	}
}

// closeIfUncertain returns a filter for EXEC that ends the connection in place of that error. No later request may start before it.
func (c *connection) closeIfUncertain(filter session.ReplyFilter, commandsSize int) session.ReplyFilter {
	c.awaitsLocalCommands = true
	return func(output, reply []byte) []byte {
		if c.awaitsLocalCommands = false; !bytes.HasPrefix(reply, []byte(uncertainWritePrefix)) {
			return filter(output, reply)
		}
		if c.isEnding = true; commandsSize <= maxUnsplitSize {
			return output
		}
		c.earliestCloseTime = time.Now().Add(unparsableCloseDelay)
		return append(output, unparsableExecReply...)
	}
}
