package server

import (
	"bytes"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// Watches are state of one connection. A library that continues on another after a redirect, a refusal or a close runs its
// transaction unconditionally, so a connection with watches gets none of those (journal/bugs/redirect-drops-watch.md).

// maxWatchCloseDelay bounds the wait for an EXEC, because a program can abandon a watch on a connection that must be replaced.
const maxWatchCloseDelay = 3 * time.Second

// watchPin keeps the requests for the slot of a watch on their connection to a node.
type watchPin struct {
	isActive  bool
	slot      int
	startTime time.Time
}

func isRedirectOrOutage(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-MOVED ")) || bytes.HasPrefix(reply, []byte("-CLUSTERDOWN "))
}

func isRetryableRefusal(reply []byte) bool {
	return isRedirectOrOutage(reply) || bytes.HasPrefix(reply, []byte("-TRYAGAIN "))
}

// failWatchAtRefusal returns a filter for an EXEC with watches that reports a retryable refusal as a failed watch.
func failWatchAtRefusal(filter session.ReplyFilter) session.ReplyFilter {
	return func(output, reply []byte) []byte {
		if isRetryableRefusal(reply) {
			reply = resp.AppendNullArray(nil, resp.Version3)
		}
		return filter(output, reply)
	}
}

// selectReplicaForWatcher follows the queuing of a read. A follower answers the reads behind a successful WATCH. It redirects
// WATCH itself even after READONLY, because no reply to EXEC names the leader.
func (n *nodeSession) selectReplicaForWatcher(request *DataRequest) {
	if watches := &n.connection.transaction.watches; request.command.name == "revision" {
		n.SetLastReadAcceptsFollower(false)
	} else if watches.pin.isActive && watches.pin.slot == request.Slot && watches.pendingCount == 0 {
		n.SetLastReadAcceptsFollower(true)
	}
}

// hideRedirectFromWatcher makes request fail with an error that no library follows to another node. That reply ends the pin,
// so that an abandoned watch cannot keep a client from the leader.
func (n *nodeSession) hideRedirectFromWatcher(request *DataRequest) {
	if request.Slot == NoSlot || request.answerOnNode != nil {
		return
	}
	pin, keySlot, filter := &n.connection.transaction.watches.pin, request.Slot, request.FilterReply
	request.FilterReply = func(output, reply []byte) []byte {
		if pin.isActive && pin.slot == keySlot && isRedirectOrOutage(reply) {
			pin.isActive = false
			reply = n.AppendRefusal(nil, "TRYAGAIN this node no longer serves the watched keys: start again at WATCH")
		}
		if filter == nil {
			return append(output, reply...)
		}
		return filter(output, reply)
	}
}

// waitForWatch reports whether the close after a refused write must wait for the end of a transaction.
func (c *connection) waitForWatch() bool {
	if t := c.transaction; t == nil || !t.watches.pin.isActive || time.Since(t.watches.pin.startTime) >= maxWatchCloseDelay {
		return false
	}
	c.SchedulePoll()
	return true
}

// hideUsersRefusalFromWatcher answers a request that was refused for unconfirmed users. After such an error inside a
// transaction, a library resends that without its WATCH.
func (c *connection) hideUsersRefusalFromWatcher() {
	c.SpendQuota(errorCost)
	switch {
	case c.transaction == nil: // The request was EXEC.
		c.addReply(resp.AppendNullArray(nil, c.version))
	case c.mode == modeTransaction:
		c.transaction.hasRefusedCommand = true
		c.addReply([]byte(queuedReply))
	case c.node != nil:
		c.addReply(c.node.AppendRefusal(nil, errUnconfirmedGatewayUsers.Error()))
	default:
		c.addReply(appendError(nil, errUnconfirmedGatewayUsers))
	}
}
