package server

import "time"

// Limits of a node. The limits on one request are in the packages resp and kv.
const (
	// DefaultMaxConnections bounds the client connections of a node, if its descriptor limit permits.
	DefaultMaxConnections = 20_000
	// DefaultMaxBufferMemory bounds the incomplete requests, queued requests and unsent replies of all
	// connections together, including those in the kernel, beyond untrackedBufferSize for each.
	DefaultMaxBufferMemory = 256 << 20
	// MaxUnreadReplySize is the size of unsent replies from which a connection executes nothing more.
	MaxUnreadReplySize = 16 << 20
	// UnreadReplyTimeout is how long a connection at that limit may read nothing before it is closed.
	UnreadReplyTimeout = 3 * time.Second
	// MaxReplySize bounds the reply to one MGET.
	MaxReplySize = 16 << 20
)

const (
	untrackedBufferSize = 4 << 10
	// reducedUnreadReplySize replaces MaxUnreadReplySize while half of the buffer memory is in use.
	reducedUnreadReplySize = 64 << 10
	// pollInterval is the period at which connections are checked for timeouts and sent output.
	pollInterval = 10 * time.Millisecond
	// maxRefreshCount bounds the connections whose buffer memory is measured in one such period.
	maxRefreshCount = 256
)
